/** HTTP requests to an untrusted endpoint, bounded in time and size. */
import { createParser } from "eventsource-parser";
import { getProperty } from "./encoding.ts";
import { PelagicError } from "./errors.ts";
import { MAX_TIMER_DELAY_MS } from "./scheduling.ts";

/** The limit on one certificate's JSON, which has under 2,000 characters at 1,000 validators. */
export const MAX_CERTIFICATE_JSON_LENGTH = 8192;
/** The limit on the comments and other text between two events of a stream. */
const MAX_IDLE_LENGTH = 65_536;
const MAX_QUOTED_LENGTH = 200;
/** The number of characters that restart the timer of a download. A trickle of fewer does not. */
const PROGRESS_LENGTH = 4096;
/** The error codes of the API. Any other text of a server may quote the credentials, in any encoding. */
const API_ERROR_CODES: readonly unknown[] = [
  "behind_min_height",
  "below_first_height",
  "catching_up",
  "history_unavailable",
  "invalid_parameter",
  "method_not_allowed",
  "no_certificate",
  "no_report",
  "not_final",
  "operators_only",
  "rate_limited",
  "report_pending",
  "round_pending",
  "round_skipped",
  "storage_error",
  "tls_required",
  "too_many_connections",
  "unknown_epoch",
  "unknown_evidence",
  "unknown_path",
  "upstream_unavailable",
  "upstreams_lost",
];

export interface RequestContext {
  readonly fetch: typeof fetch;
  readonly endpoint: string;
  readonly authorization: string | undefined;
  readonly timeoutMs: number;
  readonly signal: AbortSignal;
}

/** An error status, with the `error` object of the response body. */
class StatusError extends PelagicError {
  readonly status: number;
  /** Private, so that a log of this error does not show it. */
  readonly #details: unknown;

  constructor(status: number, details: unknown, hasCredentials: boolean) {
    const code = API_ERROR_CODES.find((known) => known === getProperty(details, "code"));
    const message = hasCredentials ? code : getProperty(details, "message");
    // Quoting escapes the control characters of the endpoint's text.
    const quote =
      typeof message === "string" ? ` ${JSON.stringify(message.slice(0, MAX_QUOTED_LENGTH))}` : "";
    const isUnknownPath = code === "unknown_path";
    const advice = isUnknownPath ? "; an endpoint is the server's base URL, without /v1" : "";
    super(isUnknownPath ? "unknown_path" : "http_status", `HTTP status ${status}${quote}${advice}`);
    this.status = status;
    this.#details = details;
  }

  getField(name: string): unknown {
    return getProperty(this.#details, name);
  }
}

/** Returns the field `name` of the API error that caused `error`, or undefined if none did. */
export function getErrorField(error: unknown, name: string): unknown {
  return error instanceof StatusError ? error.getField(name) : undefined;
}

/** Returns whether the endpoint refused the request because of its limits. */
export function isOverload(error: unknown): boolean {
  return (
    error instanceof StatusError &&
    (error.status === 429 || getErrorField(error, "code") === "too_many_connections")
  );
}

/** Returns whether the request reached no server, or only a proxy that has none. */
export function isUnreachable(error: unknown): boolean {
  if (error instanceof StatusError) return error.status >= 500 && !error.getField("code");
  return error instanceof PelagicError && error.code === "request_failed";
}

/** Returns the parsed body of `GET path`. */
export async function fetchJson(
  context: RequestContext,
  path: string,
  maxLength: number,
): Promise<unknown> {
  const exchange = new Exchange(context);
  try {
    const response = await exchange.sendRequest(path, "application/json");
    await exchange.requireSuccess(response);
    return parseJson(await exchange.readText(maxLength));
  } finally {
    exchange.close();
  }
}

/**
 * Yields the parsed data of the server-sent events at `path`, in the groups in which they arrive.
 * `timeoutMs` bounds the wait for each group. Keep-alive comments do not extend it, so an endpoint
 * cannot hold a subscriber without delivering events. Always ends by throwing.
 */
export async function* streamJson(
  context: RequestContext,
  path: string,
): AsyncGenerator<unknown[], never> {
  const exchange = new Exchange(context);
  const events: string[] = [];
  const parser = createParser({
    maxBufferSize: MAX_CERTIFICATE_JSON_LENGTH,
    onEvent: ({ data }) => events.push(data),
    onError: ({ type }) => {
      if (type === "max-buffer-size-exceeded") throw createSizeError(MAX_CERTIFICATE_JSON_LENGTH);
    },
  });
  try {
    const response = await exchange.sendRequest(path, "text/event-stream");
    await exchange.requireSuccess(response);
    if (response.body === undefined)
      throw new PelagicError(
        "request_failed",
        "the responses of fetch have no body stream, so this stream needs a WebSocket",
      );
    let idleLength = 0;
    for await (const text of exchange.readChunks()) {
      parser.feed(text);
      idleLength = events.length === 0 ? idleLength + text.length : 0;
      if (idleLength > MAX_IDLE_LENGTH) throw createSizeError(MAX_IDLE_LENGTH);
      if (events.length === 0) continue;
      // The consumer's processing time is not the endpoint's.
      exchange.stopTimer();
      yield events.splice(0).map(parseJson);
      exchange.startTimer();
    }
    throw new PelagicError("request_failed", "the endpoint closed the stream");
  } finally {
    exchange.close();
  }
}

/** One request with its timer. Network failures become `PelagicError`s. */
class Exchange {
  readonly #context: RequestContext;
  readonly #controller = new AbortController();
  #response: Response | undefined;
  #reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  readonly #abortRequest = (): void => {
    this.#controller.abort();
    // After a garbage collection, Node.js 20 no longer applies the signal to the response body.
    this.#reader?.cancel().catch(() => undefined);
  };

  constructor(context: RequestContext) {
    context.signal.throwIfAborted();
    this.#context = context;
    context.signal.addEventListener("abort", this.#abortRequest);
    this.startTimer();
  }

  /** A timeout that ends while the event loop is blocked is extended once: data may be waiting. */
  startTimer(): void {
    const { timeoutMs } = this.#context;
    const deadlineMs = performance.now() + timeoutMs;
    this.#timer = setTimeout(() => {
      if (performance.now() - deadlineMs <= MAX_TIMER_DELAY_MS) this.#abortRequest();
      else this.#timer = setTimeout(this.#abortRequest, timeoutMs);
    }, timeoutMs);
  }

  stopTimer(): void {
    clearTimeout(this.#timer);
  }

  close(): void {
    this.stopTimer();
    this.#context.signal.removeEventListener("abort", this.#abortRequest);
    this.#abortRequest();
  }

  async sendRequest(path: string, accept: string): Promise<Response> {
    const { fetch, endpoint, authorization } = this.#context;
    const headers = { accept, ...(authorization && { authorization }) };
    // An untrusted endpoint must not direct the client's requests to another host.
    // A browser's cache may hold the immutable responses of an earlier chain at the same URL.
    const options = { headers, redirect: "error", cache: "no-store" } as const;
    const response = await this.#translateFailure(
      fetch(endpoint + path, { ...options, signal: this.#controller.signal }),
    );
    this.#response = response;
    this.#reader = response.body?.getReader();
    return response;
  }

  async requireSuccess(response: Response): Promise<void> {
    if (response.ok) return;
    const body = await this.readText(MAX_CERTIFICATE_JSON_LENGTH)
      .then(parseJson)
      .catch(() => undefined);
    const hasCredentials = this.#context.authorization !== undefined;
    throw new StatusError(response.status, getProperty(body, "error"), hasCredentials);
  }

  async readText(maxLength: number): Promise<string> {
    let body = "";
    let targetLength = PROGRESS_LENGTH;
    for await (const text of this.readChunks()) {
      body += text;
      if (body.length > maxLength) throw createSizeError(maxLength);
      if (body.length < targetLength) continue;
      targetLength = body.length + PROGRESS_LENGTH;
      this.stopTimer();
      this.startTimer();
    }
    return body;
  }

  async *readChunks(): AsyncGenerator<string> {
    // React Native's `fetch` has no streams, so it limits the size only after the download.
    if (this.#response && !this.#reader) {
      yield await this.#translateFailure(this.#response.text());
      return;
    }
    const decoder = new TextDecoder();
    while (this.#reader) {
      const { done, value } = await this.#translateFailure(this.#reader.read());
      if (done) return;
      yield decoder.decode(value, { stream: true });
    }
  }

  async #translateFailure<Result>(operation: Promise<Result>): Promise<Result> {
    try {
      const result = await operation;
      // A cancelled reader reports the end of the body instead of an error.
      this.#controller.signal.throwIfAborted();
      return result;
    } catch (cause) {
      this.#context.signal.throwIfAborted();
      if (this.#controller.signal.aborted) {
        throw new PelagicError("timeout", `no response within ${this.#context.timeoutMs} ms`);
      }
      const reason = getProperty(getProperty(cause, "cause"), "message") || String(cause);
      throw new PelagicError("request_failed", `request failed: ${reason}`, { cause });
    }
  }
}

function parseJson(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    // The parser's error quotes `text`, which may quote the credentials.
    throw new PelagicError("malformed_response", "the response is not complete JSON");
  }
}

function createSizeError(maxLength: number): PelagicError {
  return new PelagicError("response_too_large", `the response exceeds ${maxLength} characters`);
}
