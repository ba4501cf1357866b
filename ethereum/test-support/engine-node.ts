/**
 * Runs EthereumJS, a chain node with the Engine API, and plays its consensus client.
 * `npm run install:engine-node` installs it.
 */
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import {
  createPublicClient,
  type Hash,
  http,
  numberToHex,
  toHex,
  zeroAddress,
  zeroHash,
} from "viem";
import {
  createTemporaryDirectory,
  type Scope,
  waitUntil,
} from "../../clients/test-support/helpers.ts";
import { findFreePorts } from "../../clients/test-support/ports.ts";
import { Endpoint } from "../src/endpoint.ts";
import { EngineClient, type ForkChoice } from "../src/engine/engine-client.ts";
import { TestProcess } from "./process.ts";
import { formatOptions, type Options } from "./service.ts";

const CLIENT_FILE = fileURLToPath(
  new URL(
    "../../testing/engine-node/node_modules/@ethereumjs/client/dist/esm/bin/cli.js",
    import.meta.url,
  ),
);
const FORKS =
  "homestead eip150 eip155 eip158 byzantium constantinople petersburg istanbul berlin london mergeFork";
const GENESIS = {
  config: {
    chainId: 777,
    ...Object.fromEntries(FORKS.split(" ").map((fork) => [`${fork}Block`, 0])),
    shanghaiTime: 0,
    terminalTotalDifficulty: 0,
    terminalTotalDifficultyPassed: true,
  },
  nonce: "0x0",
  timestamp: "0x0",
  extraData: "0x",
  gasLimit: "0x1c9c380",
  difficulty: "0x0",
  mixHash: zeroHash,
  coinbase: zeroAddress,
  baseFeePerGas: "0x7",
  alloc: { [zeroAddress]: { balance: "0x1" } },
};

export type EngineNode = Awaited<ReturnType<typeof startEngineNode>>;

/** It listens only on loopback, and has no peers. */
export async function startEngineNode(
  scope: Scope,
  ports?: readonly [rpc: number, engine: number],
) {
  const directory = createTemporaryDirectory(scope);
  const [genesisFile, secretFile] = [join(directory, "genesis.json"), join(directory, "jwt.hex")];
  const secret = randomBytes(32);
  writeFileSync(genesisFile, JSON.stringify(GENESIS));
  writeFileSync(secretFile, `${toHex(secret)}\n`);
  const rpcPort = ports?.[0] ?? (await findFreePorts());
  const enginePort = ports?.[1] ?? rpcPort + 1;
  const options: Options = {
    gethGenesis: genesisFile,
    dataDir: join(directory, "data"),
    // With any other mode, it listens for peers on every interface.
    sync: "none",
    discDns: "false",
    discV4: "false",
    maxPeers: 0,
    rpc: "true",
    rpcAddr: "127.0.0.1",
    rpcPort,
    rpcEngine: "true",
    rpcEngineAddr: "127.0.0.1",
    rpcEnginePort: enginePort,
    jwtSecret: secretFile,
  };
  const child = new TestProcess(scope, [process.execPath, CLIENT_FILE, ...formatOptions(options)]);
  scope.after(() => child.stopProcess("SIGKILL"));
  const [rpcUrl, engineUrl] = [`http://127.0.0.1:${rpcPort}`, `http://127.0.0.1:${enginePort}`];
  const rpc = createPublicClient({ transport: http(rpcUrl, { retryCount: 0 }), cacheTime: 0 });
  const engine = new EngineClient(new Endpoint(engineUrl), secret);
  await child.waitForOutput(/(Started JSON RPC server.*engine)/);
  const genesis = await waitUntil("EthereumJS", () =>
    engine.chain.getHead(0).catch(() => undefined),
  );
  const getTagHash = (blockTag: "latest" | "safe" | "finalized"): Promise<Hash | undefined> =>
    rpc.getBlock({ blockTag }).then(
      ({ hash }) => hash,
      () => undefined,
    );
  const genesisHash: Hash = `0x${genesis.block_hash}`;
  return { rpcUrl, engineUrl, engine, secret, secretFile, genesisHash, getTagHash };
}

export interface Payload {
  readonly blockHash: Hash;
}

/** A block producer that knows nothing of finality. */
export class ConsensusClient {
  readonly #engine: EngineClient;
  static #timestamp = 1;

  constructor(url: string, secret: Uint8Array) {
    this.#engine = new EngineClient(new Endpoint(url), secret);
  }

  /** Builds and imports a child of `parentHash`, without making it the head. */
  async buildBlock(parentHash: Hash): Promise<Payload> {
    const { payloadId } = await this.setHead(
      parentHash,
      {},
      {
        timestamp: numberToHex(ConsensusClient.#timestamp++),
        prevRandao: zeroHash,
        suggestedFeeRecipient: zeroAddress,
        withdrawals: [],
      },
    );
    const { executionPayload } = await this.#callMethod("engine_getPayloadV2", [payloadId]);
    await this.importBlock(executionPayload as Payload);
    return executionPayload as Payload;
  }

  async importBlock(payload: Payload): Promise<void> {
    assert.equal((await this.#callMethod("engine_newPayloadV2", [payload])).status, "VALID");
  }

  /** Appends `count` blocks to `parentHash`, and returns their hashes. */
  async produceBlocks(parentHash: Hash, count: number): Promise<Hash[]> {
    const hashes: Hash[] = [];
    while (hashes.length < count) {
      const { blockHash } = await this.buildBlock(hashes.at(-1) ?? parentHash);
      await this.setHead(blockHash);
      hashes.push(blockHash);
    }
    return hashes;
  }

  setHead(
    headBlockHash: Hash,
    tags: Partial<ForkChoice> = {},
    attributes: object | null = null,
  ): Promise<Record<string, unknown>> {
    const choice = {
      headBlockHash,
      safeBlockHash: zeroHash,
      finalizedBlockHash: zeroHash,
      ...tags,
    };
    return this.#callMethod("engine_forkchoiceUpdatedV2", [choice, attributes]);
  }

  /** Throws the JSON-RPC error object. */
  async #callMethod(method: string, params: readonly unknown[]): Promise<Record<string, unknown>> {
    const response = await this.#engine.sendRequest(
      JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    );
    const { result, error } = await response.json();
    if (error) throw Object.assign(new Error(), error);
    return result;
  }
}
