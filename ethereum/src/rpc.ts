/** The JSON-RPC client. It sends no batches, since providers limit or refuse them. */
import {
  BaseError,
  createPublicClient,
  custom,
  http,
  isHex,
  type PublicClient,
  TimeoutError,
  withRetry,
} from "viem";
import type { Endpoint } from "./endpoint.ts";

export const DEFAULT_RPC_TIMEOUT_MS = 10_000;
/** Their sum exceeds the one-second window of a rate limit. */
const RETRY_DELAYS_MS = [50, 250, 800];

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
  const sendRequest = async (request: { method: string }): Promise<unknown> => {
    const result = await httpTransport.request(request);
    const isBlockOrReceipt =
      result instanceof Object && ("hash" in result || "blockHash" in result);
    if (isBlockOrReceipt || isHex(result)) return result;
    // That includes null: a backend that lags returns it for a block or receipt that exists.
    throw new BaseError(`${request.method} returned ${JSON.stringify(result)}.`);
  };
  const sendWithRetries = (request: { method: string }): Promise<unknown> =>
    withRetry(() => sendRequest(request), {
      retryCount: RETRY_DELAYS_MS.length,
      delay: ({ count }) => RETRY_DELAYS_MS[count] as number,
      // Providers agree on no error codes, so every error but a slow one is retried.
      shouldRetry: ({ error }) => !(error instanceof TimeoutError),
    });
  const transport = custom({ request: sendWithRetries }, { retryCount: 0 });
  return createPublicClient({ transport, cacheTime: 0, ccipRead: false });
}
