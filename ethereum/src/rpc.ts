/** The JSON-RPC client. It sends no batches, since providers limit or refuse them. */
import { isDeepStrictEqual } from "node:util";
import {
  BaseError,
  BlockNotFoundError,
  createPublicClient,
  custom,
  type Hash,
  http,
  type PublicClient,
  RpcRequestError,
  TimeoutError,
  withRetry,
} from "viem";
import type { Endpoint } from "./endpoint.ts";
import { isValidResult, type RpcRequest } from "./rpc-results.ts";

export const DEFAULT_RPC_TIMEOUT_MS = 10_000;
/** Their sum exceeds the one-second window of a rate limit. */
const RETRY_DELAYS_MS = [50, 250, 800];

/** The Engine API's error for a tag without a block. Geth uses its default code, with these texts. */
const UNKNOWN_BLOCK_CODE = -39001;
const ABSENCE_PATTERN = /(block|header) not found|unknown block|tag not supported on pre-merge/i;

/** Names the state of one block. A number can name another block in each request. */
export interface BlockSelector {
  readonly blockHash: Hash;
  readonly requireCanonical: true;
}

class NullResultError extends BaseError {}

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
    const message = `${request.method} returned ${JSON.stringify(result)}.`;
    throw result === null ? new NullResultError(message) : new BaseError(message, { details });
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

/** Returns whether `error` says that the node lacks a block. */
export function isAbsence(error: unknown): boolean {
  const isAbsenceCause = (cause: unknown): boolean =>
    cause instanceof BlockNotFoundError ||
    cause instanceof NullResultError ||
    (cause instanceof RpcRequestError &&
      (cause.code === UNKNOWN_BLOCK_CODE || ABSENCE_PATTERN.test(cause.details)));
  return error instanceof BaseError && error.walk(isAbsenceCause) !== null;
}

/** Throws `error` unless it says that the node lacks a block. */
export function ignoreAbsence(error: unknown): undefined {
  if (isAbsence(error)) return undefined;
  throw error;
}
