/**
 * The EIP-1193 provider.
 *
 * Invariant: whatever the RPC server answers, a request gives the result that an honest server
 * would have led to, or fails.
 */
import { type ClientOptions, PelagicClient } from "pelagic-client";
import type { ChainOptions } from "./chain-rules.ts";
import { FormatError, HASH, parseArray, parseObject, QUANTITY, toQuantity } from "./codec.ts";
import { type FinalReceipt, type WaitOptions, waitForFinalReceipt } from "./deposits.ts";
import { ProviderError } from "./errors.ts";
import type { FilterStore, RequestOptions } from "./filters.ts";
import { createFinalChain } from "./final-chain.ts";
import { type LogProof, proveBlockLogs, proveLog } from "./log-proof.ts";
import { LogFilter, listMatchingLogs } from "./logs.ts";
import { createMethods } from "./methods.ts";
import type { RpcOptions } from "./rpc.ts";

/** The options of a `PelagicClient`, or an existing `client`, and those of the chain. */
export type ProviderOptions = (ClientOptions | { readonly client: PelagicClient }) &
  RpcOptions &
  ChainOptions & { readonly filterStore?: FilterStore };

export interface RequestArguments {
  readonly method: string;
  readonly params?: unknown;
}

export interface VerifiedProvider {
  /** Rejects with a `ProviderError`. */
  // biome-ignore lint/suspicious/noExplicitAny: viem and ethers type each method's result themselves.
  request(request: RequestArguments, options?: RequestOptions): Promise<any>;
  /** EIP-1193 requires both. No event occurs: the chain is fixed, and there are no accounts. */
  on(event: string, listener: (...values: never[]) => void): VerifiedProvider;
  removeListener(event: string, listener: (...values: never[]) => void): VerifiedProvider;
  /** Resolves only if the transaction has succeeded in a final block. */
  waitForFinalReceipt(hash: string, options?: WaitOptions): Promise<FinalReceipt>;
  /** `logIndex` is the log's field of that name, which counts through the block. */
  proveLog(hash: string, logIndex: bigint | number | string): Promise<LogProof>;
  /**
   * Proves every log of one final block that matches the filter, as in `eth_getLogs`. With
   * `certifiedHeight`, the certificate is that descendant's, and a verifier needs the headers up to it.
   */
  proveBlockLogs(
    height: bigint | number | string,
    filter?: {
      readonly address?: string | readonly string[];
      readonly topics?: readonly unknown[];
    },
    certifiedHeight?: bigint | number | string,
  ): Promise<LogProof[]>;
}

export function createVerifiedProvider(options: ProviderOptions): VerifiedProvider {
  const client = "client" in options ? options.client : new PelagicClient(options);
  const chain = createFinalChain(client, options);
  const methods = createMethods(chain, options.filterStore);
  const provider: VerifiedProvider = {
    request: (request, requestOptions) =>
      runRequest(() => {
        const runMethod = methods.get(request?.method);
        if (runMethod)
          return runMethod(parseArray(request.params ?? [], "params"), requestOptions ?? {});
        // ethers recognizes this wording as an unsupported operation.
        const message = `the method ${String(request?.method).slice(0, 100)} does not exist in this provider, which serves only what it can verify`;
        throw new ProviderError("unsupported_method", message);
      }),
    on: () => provider,
    removeListener: () => provider,
    waitForFinalReceipt: (hash, waitOptions = {}) =>
      runRequest(() => waitForFinalReceipt(chain, HASH.parse(hash, "hash"), waitOptions)),
    proveLog: (hash, logIndex) =>
      runRequest(() =>
        proveLog(chain, HASH.parse(hash, "hash"), parseInteger(logIndex, "logIndex")),
      ).then(restoreIntegers),
    async proveBlockLogs(height, criteria = {}, certifiedHeight = height) {
      const proofs = await runRequest(async () => {
        const filter = new LogFilter(parseObject(criteria, "filter"));
        const header = await chain.headers.getHeader(parseInteger(height, "height"));
        const logs = await listMatchingLogs(chain.blocks, filter, header);
        return proveBlockLogs(
          chain,
          header,
          logs,
          parseInteger(certifiedHeight, "certifiedHeight"),
        );
      });
      return proofs.map(restoreIntegers);
    },
  };
  return provider;
}

function parseInteger(value: bigint | number | string, name: string): bigint {
  return BigInt(QUANTITY.parse(typeof value === "string" ? value : toQuantity(value ?? -1), name));
}

/** `runRequest` has turned each `bigint` into a quantity. */
function restoreIntegers(proof: LogProof): LogProof {
  return {
    ...proof,
    height: BigInt(proof.height),
    transactionIndex: BigInt(proof.transactionIndex),
    receiptLogIndex: BigInt(proof.receiptLogIndex),
  };
}

/** Returns the result as plain JSON, which shares no object with a cache. */
async function runRequest<Result>(getResult: () => Promise<Result>): Promise<Result> {
  try {
    return copyAsJson(await getResult()) as Result;
  } catch (error) {
    throw error instanceof FormatError ? new ProviderError("invalid_params", error.message) : error;
  }
}

function copyAsJson(value: unknown): unknown {
  if (typeof value === "bigint") return toQuantity(value);
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(copyAsJson);
  const copy: Record<string, unknown> = {};
  for (const [key, item] of Object.entries(value))
    if (item !== undefined) copy[key] = copyAsJson(item);
  return copy;
}
