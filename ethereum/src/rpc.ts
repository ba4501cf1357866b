/** The JSON-RPC client. It sends no batches, since providers limit or refuse them. */
import { isDeepStrictEqual } from "node:util";
import {
  BaseError,
  createPublicClient,
  custom,
  type Hash,
  http,
  type PublicClient,
  TimeoutError,
  withRetry,
} from "viem";
import type { Endpoint } from "./endpoint.ts";
import { isValidResult, type RpcRequest } from "./rpc-results.ts";

export const DEFAULT_RPC_TIMEOUT_MS = 10_000;
/** Their sum exceeds the one-second window of a rate limit. */
const RETRY_DELAYS_MS = [50, 250, 800];

/** Names the state of one block. A number can name another block in each request. */
export interface BlockSelector {
  readonly blockHash: Hash;
  readonly requireCanonical: true;
}

/** The client caches nothing, and never fetches a URL that a contract names. */
export function createRpcClient(
  endpoint: Endpoint,
  timeoutMs = DEFAULT_RPC_TIMEOUT_MS,
): PublicClient {
  const httpTransport = http(endpoint.origin, {
    fetchFn: (_url, init) => endpoint.sendRequest("", init),
    retryCount: 0,
    timeout: timeoutMs,
  })({});
  const sendRequest = async (request: RpcRequest): Promise<unknown> => {
    const result = await httpTransport.request(request);
    if (isValidResult(request, result)) return result;
    // That includes null: a backend that lags returns it for a block or receipt that exists.
    const isEmptyCall = request.method === "eth_call" && result === "0x";
    const details = isEmptyCall
      ? "The address has no contract, or the endpoint lacks the block."
      : undefined;
    throw new BaseError(`${request.method} returned ${JSON.stringify(result)}.`, { details });
  };
  const sendWithRetries = (request: RpcRequest): Promise<unknown> =>
    withRetry(() => sendRequest(request), {
      retryCount: RETRY_DELAYS_MS.length,
      delay: ({ count }) => RETRY_DELAYS_MS[count] as number,
      // Providers agree on no error codes, so every error but a slow one is retried.
      shouldRetry: ({ error }) => !(error instanceof TimeoutError),
    });
  const transport = custom({ request: sendWithRetries }, { retryCount: 0 });
  return createPublicClient({ transport, cacheTime: 0, ccipRead: false });
}

/** Runs `read` twice, for a value that is kept or decides an irreversible step. Its result must be constant. */
export async function readConfirmed<Value>(
  description: string,
  read: () => Promise<Value>,
): Promise<Value> {
  const [first, second] = [await read(), await read()];
  if (isDeepStrictEqual(first, second)) return first;
  throw new BaseError(`Two reads of ${description} returned different results.`);
}
