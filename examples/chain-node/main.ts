/**
 * A minimal chain for `pelagic devnet --no-chain`: it produces blocks, submits them and the rosters,
 * and follows the certificates. A real chain node does the same for its own validator only.
 *
 * Usage: tsx examples/chain-node/main.ts DEVNET_DIRECTORY [HEIGHT_COUNT]
 */
import { randomBytes } from "node:crypto";
import { setMaxListeners } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { type FinalCertificate, PelagicClient } from "pelagic-client";
import { type Block, CertifierLink } from "./certifier-link.ts";

/** Every this many heights, the validators receive two competing blocks. */
const FORK_INTERVAL = 10;
const STARTUP_RETRY_DELAY_MS = 500;

interface Manifest {
  readonly round_interval_ms: number;
  readonly nodes: { client_url: string; chain_url: string; chain_token: string }[];
}

const [directory, heightCountText = "20"] = process.argv.slice(2);
if (directory === undefined || !/^[1-9]\d*$/.test(heightCountText)) {
  console.error("usage: tsx examples/chain-node/main.ts DEVNET_DIRECTORY [HEIGHT_COUNT]");
  process.exit(2);
}

const manifest: Manifest = JSON.parse(readFileSync(join(directory, "devnet.json"), "utf8"));
const endpoints = manifest.nodes.map((node) => node.client_url);
const links = manifest.nodes.map((node) => new CertifierLink(node.chain_url, node.chain_token));
const client = new PelagicClient({
  anchor: readFileSync(join(directory, "anchor.json"), "utf8"),
  endpoints,
});
const shutdown = new AbortController();
const { signal } = shutdown;
setMaxListeners(0, signal);

/** The certified block and the blocks built on it, lowest first. */
let finalBlock: Block | undefined;
let pendingBlocks: Block[] = [];
let rosterEpoch: bigint | undefined;

function reportFailure(error: unknown): void {
  if (signal.aborted) return;
  console.error(String(error));
  process.exitCode = 1;
}

function createBlock(parent: Block | undefined, round: number): Block {
  return {
    height: parent ? parent.height + 1 : Number(client.anchor.firstHeight),
    round,
    block_hash: randomBytes(32).toString("hex"),
    parent_hash: parent?.block_hash ?? "00".repeat(32),
  };
}

/** Extends the chain without waiting for finality: the validators pipeline the heights. */
function produceBlock(): void {
  const parent = pendingBlocks.at(-1) ?? finalBlock;
  const block = createBlock(parent, (parent?.round ?? 0) + 1);
  pendingBlocks.push(block);
  const candidates = [block];
  if (block.height % FORK_INTERVAL === 0) candidates.push(createBlock(parent, block.round));
  for (const [index, link] of links.entries()) {
    // Every valid block reaches every validator, in the order in which its chain node saw them.
    submitBlocks(link, index % 2 === 0 ? candidates : candidates.toReversed()).catch(reportFailure);
  }
}

async function submitBlocks(link: CertifierLink, blocks: readonly Block[]): Promise<void> {
  for (const block of blocks) await link.submitBlock(block, signal);
}

function convertCertificate({ height, round, blockHash, parentHash }: FinalCertificate): Block {
  return {
    height: Number(height),
    round: Number(round),
    block_hash: blockHash,
    parent_hash: parentHash,
  };
}

/** The certificate is the fork choice: pending blocks on another fork are abandoned. */
function finalizeBlock(certificate: FinalCertificate): void {
  const { height, blockHash } = certificate;
  finalBlock = convertCertificate(certificate);
  const isExpected = pendingBlocks[0]?.block_hash === blockHash;
  pendingBlocks = isExpected ? pendingBlocks.slice(1) : [];
  console.log(`final height ${height} block ${blockHash}${isExpected ? "" : " (switched fork)"}`);
}

/** A real chain computes the roster from its staking state. This one keeps the members. */
async function submitNextRoster(epoch: bigint): Promise<void> {
  const response = await fetch(`${endpoints[0]}/v1/epochs/${epoch}`, { signal });
  if (!response.ok) throw new Error(`GET /v1/epochs/${epoch} returned ${response.status}`);
  const { members } = (await response.json()) as { members: unknown[] };
  await Promise.all(links.map((link) => link.submitRoster(epoch + 1n, members, signal)));
  console.log(`submitted the roster of epoch ${epoch + 1n}`);
}

/** Returns the highest final block, or undefined on a new chain, once the validator is active. */
async function fetchFinalBlock(): Promise<Block | undefined> {
  for (;;) {
    const status = await fetch(`${endpoints[0]}/v1/status`)
      .then((response) => response.json() as Promise<{ state: string; final_height: unknown }>)
      .catch(() => undefined);
    if (status?.state === "active") {
      if (status.final_height === null) return undefined;
      // `watch` starts at the latest certificate, and retries until one is served.
      for await (const certificate of client.watch()) return convertCertificate(certificate);
    }
    console.log(`waiting for ${endpoints[0]}, which is ${status?.state ?? "unreachable"}`);
    await setTimeout(STARTUP_RETRY_DELAY_MS);
  }
}

finalBlock = await fetchFinalBlock();
const from = finalBlock ? BigInt(finalBlock.height + 1) : client.anchor.firstHeight;
const lastHeight = from + BigInt(heightCountText) - 1n;
const timer = setInterval(produceBlock, manifest.round_interval_ms);
for await (const certificate of client.watch({ from })) {
  finalizeBlock(certificate);
  if (certificate.height === lastHeight) break;
  if (certificate.epoch !== rosterEpoch) {
    rosterEpoch = certificate.epoch;
    submitNextRoster(rosterEpoch).catch(reportFailure);
  }
}
clearInterval(timer);
shutdown.abort();
