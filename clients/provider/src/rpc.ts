/** The client of the untrusted JSON-RPC server. No error names its URL, which may hold a key. */
import pLimit from "p-limit";
import { fetchResponse } from "#fetch";
import { type ErrorReason, hasReason, ProviderError } from "./errors.ts";
import { Backoff } from "./scheduling.ts";

const MAX_CONCURRENT_REQUEST_COUNT = 16;
const MAX_RESPONSE_SIZE = 128 << 20;
/** Bounds the heap of a parsed response. Honest ones have over 16 bytes per value. */
const MAX_RESPONSE_VALUE_COUNT = MAX_RESPONSE_SIZE / 16;
/** The server executes a call for these, so they get connections of their own, and delay no other read. */
const EXECUTING_METHODS = ["eth_call", "eth_createAccessList"];
const STATE_METHODS = ["eth_getProof", "eth_getCode", "eth_call"];
const MAX_QUOTATION_LENGTH = 300;
/** Nodes agree on no code for pruned state. A message that is not listed gives `rpc_failed`. */
const PRUNED_STATE_PATTERN =
  /missing trie node|proof window|pruned|BlockOutOfRange|too old|'latest' block|no state|state.*(not |un)available/i;

export interface RpcOptions {
  /** An untrusted JSON-RPC server of the chain, with `eth_getProof`. */
  readonly rpcUrl: string;
  /** The timeout of one request to it. Default 10,000. */
  readonly rpcTimeoutMs?: number;
  /** How long a read is repeated while the server fails or lags. Default 3,000. */
  readonly retryTimeoutMs?: number;
  /** Sends the requests to `rpcUrl`. */
  readonly rpcFetch?: typeof fetch;
}

/** The server has answered with a JSON-RPC error. */
export class ServerError extends ProviderError {
  readonly #fields: { readonly code?: unknown; readonly data?: unknown };

  constructor(reason: ErrorReason, message: string, fields: object) {
    super(reason, message);
    this.#fields = fields;
  }

  /** A method, because libraries take any `code` and `data` of an error or its causes for the call's. */
  getServerFields(): { readonly code?: unknown; readonly data?: unknown } {
    return this.#fields;
  }
}

export class RpcClient {
  readonly retryTimeoutMs: number;
  readonly #url: string;
  readonly #headers: Record<string, string> = { "content-type": "application/json" };
  readonly #timeoutMs: number;
  readonly #fetch: typeof fetch;
  readonly #limitConcurrency = pLimit(MAX_CONCURRENT_REQUEST_COUNT);
  readonly #limitExecutions = pLimit(MAX_CONCURRENT_REQUEST_COUNT);

  constructor({ rpcUrl, rpcTimeoutMs = 10_000, retryTimeoutMs = 3000, rpcFetch }: RpcOptions) {
    const url = URL.canParse(rpcUrl) ? new URL(rpcUrl) : undefined;
    if (!url || !/^https?:$/.test(url.protocol))
      throw new ProviderError("invalid_params", "rpcUrl is not an http or https URL");
    if (url.username || url.password) {
      // `btoa` takes one character per byte, which is what `unescape` returns.
      this.#headers.authorization = `Basic ${btoa(unescape(`${url.username}:${url.password}`))}`;
    }
    this.#url = url.origin + url.pathname + url.search;
    this.#timeoutMs = parseDuration(rpcTimeoutMs, "rpcTimeoutMs", 1);
    this.retryTimeoutMs = parseDuration(retryTimeoutMs, "retryTimeoutMs", 0);
    this.#fetch = rpcFetch ?? fetchResponse;
  }

  /** Repeats a read that fails. With `nullMessage`, null is a failure too: the server may lag. */
  async fetchResult(method: string, params: unknown[], nullMessage?: string): Promise<unknown> {
    for (const backoff = new Backoff(this.retryTimeoutMs); ;) {
      try {
        const result = await this.sendRequest(method, params);
        if (result !== null || nullMessage === undefined) return result;
        throw new ProviderError("block_unavailable", nullMessage);
      } catch (error) {
        const isTransient = hasReason(error, "rpc_failed", "block_unavailable");
        if (!isTransient || !(await backoff.waitForRetry())) throw error;
      }
    }
  }

  /** Sends one request, once. */
  async sendRequest(method: string, params: unknown[]): Promise<unknown> {
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
    const limitConcurrency = EXECUTING_METHODS.includes(method)
      ? this.#limitExecutions
      : this.#limitConcurrency;
    const [status, text] = await limitConcurrency(() => this.#postBody(method, body));
    const { result, error } = parseResponse(text);
    if (error) throw convertServerError(method, params, error);
    if (status === 200 && result !== undefined) return result;
    const message = `the RPC server answered ${method} with HTTP status ${status} and no result`;
    throw new ProviderError("rpc_failed", message);
  }

  async #postBody(method: string, body: string): Promise<[status: number, text: string]> {
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(), this.#timeoutMs);
    const { signal } = controller;
    // A browser's `fetch` throws if its receiver is another object.
    const sendHttpRequest = this.#fetch;
    try {
      const init = { method: "POST", headers: this.#headers, body, signal };
      const response = await sendHttpRequest(this.#url, { ...init, redirect: "error" });
      return [response.status, requireBoundedValues(await readText(response))];
    } catch (error) {
      const cause = signal.aborted
        ? `no answer within rpcTimeoutMs ${this.#timeoutMs}`
        : (error as Error).message;
      throw new ProviderError("rpc_failed", `${method} failed at the RPC server: ${cause}`);
    } finally {
      clearTimeout(timer);
    }
  }
}

export function parseDuration(value: number, name: string, minimum: number): number {
  if (Number.isInteger(value) && value >= minimum && value < 2 ** 31) return value;
  const message = `${name} is ${value}, expected an integer from ${minimum} to ${2 ** 31 - 1}`;
  throw new ProviderError("invalid_params", message);
}

async function readText(response: Response): Promise<string> {
  // React Native's `fetch` has no streams.
  if (!response.body) return response.text();
  const [reader, decoder] = [response.body.getReader(), new TextDecoder()];
  for (let [text, size] = ["", 0]; ;) {
    const { done, value } = await reader.read();
    if (done) return text;
    size += value.length;
    if (size > MAX_RESPONSE_SIZE) {
      await reader.cancel();
      throw new Error(`the response exceeds ${MAX_RESPONSE_SIZE} bytes`);
    }
    text += decoder.decode(value, { stream: true });
  }
}

function requireBoundedValues(text: string): string {
  if (text.length <= MAX_RESPONSE_VALUE_COUNT) return text;
  const separatorPattern = /[,[{]/g;
  for (let count = 0; separatorPattern.test(text); count++) {
    if (count === MAX_RESPONSE_VALUE_COUNT)
      throw new Error(`the response has more than ${MAX_RESPONSE_VALUE_COUNT} values`);
  }
  return text;
}

function parseResponse(text: string): { result?: unknown; error?: object } {
  try {
    return JSON.parse(text) ?? {};
  } catch {
    return {};
  }
}

function convertServerError(
  method: string,
  params: unknown[],
  fields: { code?: unknown; message?: unknown },
): ProviderError {
  const { code, message } = fields;
  // Libraries take these words in any message for the verified outcome of a call.
  const quotation = (typeof message === "string" ? message : "")
    .slice(0, MAX_QUOTATION_LENGTH)
    .replace(/revert|exceeds allowance/gi, "[...]");
  const createError = (reason: ErrorReason, summary: string): ProviderError =>
    new ServerError(
      reason,
      `${summary} (its unverified message: ${JSON.stringify(quotation)})`,
      fields,
    );
  if (code === -32601)
    return createError("rpc_method_missing", `the RPC server does not offer ${method}`);
  if (method === "eth_sendRawTransaction")
    return createError("transaction_rejected", "the RPC server rejected the transaction");
  // A revert's message has the contract's own text.
  if (/revert/i.test(String(message)) || !PRUNED_STATE_PATTERN.test(quotation))
    return createError("rpc_failed", `the RPC server refused ${method}`);
  if (!STATE_METHODS.includes(method))
    return createError("block_unavailable", `the RPC server has pruned the data of ${method}`);
  return createError(
    "state_unavailable",
    `the state of block ${Number(params.at(-1))} is pruned or outside the RPC server's proof window; use an archive node, or raise reth's --rpc.eth-proof-window`,
  );
}
