/** anvil, and an endpoint that certifies its blocks with a known key when the test says so. */
import assert from "node:assert/strict";
import { text as readText } from "node:stream/consumers";
import {
  createVerifiedProvider,
  type ErrorReason,
  ProviderError,
  type ProviderOptions,
} from "pelagic-provider";
import {
  type Address,
  commitmentsToVersionedHashes,
  encodeFunctionData,
  type Hex,
  pad,
  parseGwei,
  type TransactionSerializable,
  toHex,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { FUNDED_KEY, startAnvil } from "../../../ethereum/test-support/anvil.ts";
import type { Options } from "../../../ethereum/test-support/service.ts";
import type { Scope } from "../../test-support/helpers.ts";
import { sendError, sendJson, startServer } from "../../test-support/mock-server.ts";
import { TestChain } from "../../test-support/test-chain.ts";
import { compileContract } from "./contracts.ts";

export const CHAIN_ID = 31_337;
export const RECIPIENT: Address = "0x00000000000000000000000000000000000a11ce";
export const SENDER = privateKeyToAccount(FUNDED_KEY);
export const Sample = compileContract("Sample", "paris");

// biome-ignore lint/suspicious/noExplicitAny: The tests read and change arbitrary JSON.
export type Json = any;
export interface Call {
  readonly method: string;
  readonly params: Json[];
}
export type CertifiedChain = Awaited<ReturnType<typeof startCertifiedChain>>;

export function encodeSampleCall(functionName: string, ...args: unknown[]): Hex {
  return encodeFunctionData({ abi: Sample.abi, functionName, args });
}

export async function assertRejects(
  promise: Promise<unknown>,
  reason: ErrorReason,
  message = /./,
): Promise<void> {
  await assert.rejects(promise, (error) => {
    assert.ok(error instanceof ProviderError, String(error));
    assert.equal(error.reason, reason, error.message);
    assert.match(error.message, message);
    return true;
  });
}

/** Block 1 deploys `Sample`, and is final. */
export async function startCertifiedChain(scope: Scope, anvilOptions: Options = {}) {
  const anvil = await startAnvil(scope, { "prune-history": 64, ...anvilOptions });
  const certifier = new TestChain();
  const certificates = new Map<number, string>();
  let [finalHeight, nextNonce] = [0, 0];

  async function forwardCall(call: Call): Promise<Json> {
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, ...call });
    const headers = { "content-type": "application/json" };
    return (await fetch(anvil.url, { method: "POST", headers, body })).json();
  }

  async function askAnvil(method: string, ...params: unknown[]): Promise<Json> {
    const { result, error } = await forwardCall({ method, params });
    if (error) throw new Error(`${method}: ${JSON.stringify(error)}`);
    return result;
  }

  async function getCertificate(height: number): Promise<string> {
    if (!certificates.has(height)) {
      const block = await askAnvil("eth_getBlockByNumber", toHex(height), false);
      replaceCertificate(block, block.hash);
    }
    return certificates.get(height) as string;
  }

  const endpoint = await startServer(scope, async ({ pathname }, response) => {
    const resource = pathname.split("/").at(-1);
    const height = resource === "latest" ? finalHeight : Number(resource);
    if (height <= finalHeight) sendJson(response, { encoded: await getCertificate(height) });
    else sendError(response, 404, "not_final");
  });

  /** Certifies `blockHash` instead of anvil's hash of the final `block`. */
  function replaceCertificate({ number, parentHash }: Json, blockHash: Hex): void {
    const fields = { blockHash: toBuffer(blockHash), parentHash: toBuffer(parentHash) };
    certificates.set(Number(number), certifier.signCertificate(Number(number), fields));
  }

  async function mineBlocks(count = 1): Promise<void> {
    await askAnvil("anvil_mine", toHex(count));
  }

  /** Signs the blocks that are not final yet, so that a benchmark does not time the signing. */
  async function signCertificates(): Promise<void> {
    const latest = Number(await askAnvil("eth_blockNumber"));
    for (let height = finalHeight + 1; height <= latest; height++) await getCertificate(height);
  }

  /** Mines `count` blocks, and makes the whole chain final. */
  async function finalizeBlocks(count = 1): Promise<Hex> {
    if (count > 0) await mineBlocks(count);
    const number = await askAnvil("eth_blockNumber");
    await getCertificate(Number(number));
    finalHeight = Number(number);
    return number;
  }

  function signTransaction(fields: object): Promise<Hex> {
    const fees =
      "gasPrice" in fields ? {} : { maxFeePerGas: parseGwei("90"), maxPriorityFeePerGas: 1000n };
    const nonce = "nonce" in fields ? undefined : nextNonce++;
    const transaction = { chainId: CHAIN_ID, gas: 300_000n, nonce, ...fees, ...fields };
    return SENDER.signTransaction(transaction as TransactionSerializable);
  }

  async function sendTransaction(fields: object): Promise<Hex> {
    return askAnvil("eth_sendRawTransaction", await signTransaction(fields));
  }

  /** Sends one transaction of each type but 3, a creation and one that reverts. Returns their hashes. */
  async function sendEachType(): Promise<Hex[]> {
    const gasPrice = parseGwei("3");
    const storeValues = (first: number) => ({
      to: sample,
      data: encodeSampleCall("storeValues", first, 2),
    });
    const authorization = await privateKeyToAccount(pad("0x07")).signAuthorization({
      chainId: CHAIN_ID,
      address: sample,
      nonce: 0,
    });
    const hashes: Hex[] = [];
    for (const fields of [
      { to: RECIPIENT, value: 5n, gasPrice, chainId: undefined },
      { ...storeValues(0), gasPrice },
      { to: RECIPIENT, gasPrice, accessList: [{ address: sample, storageKeys: [pad("0x01")] }] },
      storeValues(2),
      { to: RECIPIENT, authorizationList: [authorization] },
      { data: "0x00" },
      { to: sample, data: encodeSampleCall("refuseCall", 1) },
    ])
      hashes.push(await sendTransaction(fields));
    return hashes;
  }

  /** Serves `answerCall`, which returns the `result` or `error` member, and returns the URL. */
  function startRpcServer(answerCall: (call: Call) => Json): Promise<string> {
    return startServer(scope, async (_url, response) => {
      const { method, params } = JSON.parse(await readText(response.req));
      sendJson(response, { jsonrpc: "2.0", id: 1, ...(await answerCall({ method, params })) });
    });
  }

  function createProvider(options: Partial<ProviderOptions> = {}) {
    const { anchor } = certifier;
    // anvil loads its KZG setup at the first blob transaction, which takes seconds of processor time.
    const timeouts = { retryTimeoutMs: 0, rpcTimeoutMs: 120_000 };
    const defaults = { anchor, endpoints: [endpoint], rpcUrl: anvil.url, ...timeouts };
    const provider = createVerifiedProvider({ ...defaults, ...options });
    const sendCall = (method: string, ...params: unknown[]) => provider.request({ method, params });
    return { ...provider, sendCall };
  }

  await askAnvil("evm_setAutomine", false);
  const deployment = await sendTransaction({ data: Sample.bytecode, gas: 2_000_000n });
  await finalizeBlocks();
  const sample: Address = (await askAnvil("eth_getTransactionReceipt", deployment)).contractAddress;
  return {
    anchor: certifier.anchor,
    endpoint,
    anvil,
    sample,
    askAnvil,
    forwardCall,
    mineBlocks,
    replaceCertificate,
    signCertificates,
    finalizeBlocks,
    signTransaction,
    sendTransaction,
    sendEachType,
    startRpcServer,
    createProvider,
  };
}

function toBuffer(hex: Hex): Buffer {
  return Buffer.from(hex.slice(2), "hex");
}

/** The commitment and the proof of the zero blob are the point at infinity. */
export function createBlobFields() {
  const infinity = pad("0xc0", { dir: "right", size: 48 });
  return {
    maxFeePerBlobGas: 1000n,
    blobVersionedHashes: commitmentsToVersionedHashes({ commitments: [infinity] }),
    sidecars: [{ blob: pad("0x", { size: 131_072 }), commitment: infinity, proof: infinity }],
  };
}
