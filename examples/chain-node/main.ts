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
import { type Block, ValidatorClient } from "../../ethereum/src/adapter/validator-client.ts";
import { Endpoint } from "../../ethereum/src/endpoint.ts";
import { Problem } from "../../ethereum/src/problem.ts";

/** Every this many heights, the validators receive two competing blocks. */
const FORK_INTERVAL = 10;
const RETRY_DELAY_MS = 200;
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
const validators = manifest.nodes.map(
  (node) =>
    new ValidatorClient({
      clientUrl: new Endpoint(node.client_url),
      chainUrl: new Endpoint(node.chain_url),
      token: node.chain_token,
    }),
);
const firstValidator = validators[0] as ValidatorClient;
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
  for (const [index, validator] of validators.entries()) {
    // Every valid block reaches every validator, in the order in which its chain node saw them.
    submitBlocks(validator, index % 2 === 0 ? candidates : candidates.toReversed()).catch(
      reportFailure,
    );
  }
}

async function submitBlocks(validator: ValidatorClient, blocks: readonly Block[]): Promise<void> {
  for (const block of blocks) await sendUntilAccepted(() => validator.submitBlock(block));
}

/** Submissions are idempotent, so one with an unknown outcome is repeated. */
async function sendUntilAccepted(sendRequest: () => Promise<void>): Promise<void> {
  for (;;) {
    try {
      return await sendRequest();
    } catch (error) {
      if (Problem.fromError(error).code !== "validator_unavailable") throw error;
    }
    await setTimeout(RETRY_DELAY_MS, undefined, { signal });
  }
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
  const members = await firstValidator.getMembers(Number(epoch));
  await Promise.all(
    validators.map((validator) =>
      sendUntilAccepted(() => validator.submitRoster(Number(epoch) + 1, members)),
    ),
  );
  console.log(`submitted the roster of epoch ${epoch + 1n}`);
}

/** Returns the highest final block, or undefined on a new chain, once the validator is active. */
async function fetchFinalBlock(): Promise<Block | undefined> {
  for (;;) {
    const status = await firstValidator.getStatus().catch(() => undefined);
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
