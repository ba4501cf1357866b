/** The binary stream of one untrusted endpoint, bounded in time and size. */
import { PelagicError } from "./errors.ts";
import { Condition, MAX_TIMER_DELAY_MS } from "./scheduling.ts";
import { parseCertificate, type UnverifiedCertificate } from "./sequence.ts";
import type { RequestContext } from "./transport.ts";

/** Ten times the largest certificate. */
export const MAX_MESSAGE_SIZE = 4096;
/** The first byte of a heartbeat. A certificate has a lower one. */
const HEARTBEAT = 128;
/** The first byte of the message with which a subscription begins. */
const BEGINNING = 129;
/** The longest that a server allows. */
const STANDBY_HEARTBEAT_INTERVAL_MS = 60_000;
/** With this many unread certificates, a socket is paused if the platform can do that. */
const PAUSE_QUEUE_LENGTH = 256;
/** With this many, it is closed, and opened again once they are read. */
const MAX_QUEUE_LENGTH = 2048;
/** Bounds the requests that are buffered for an endpoint that does not read them. */
const MAX_UNSENT_SIZE = 4096;

/** The part of the standard WebSocket that is used, and what the package `ws` adds. */
export type Socket = Pick<
  WebSocket,
  "binaryType" | "bufferedAmount" | "onmessage" | "onerror" | "onclose" | "send" | "close"
> & { pause?(): void; resume?(): void; terminate?(): void };

/** Returns undefined if the platform cannot open such a socket. */
export type SocketFactory = (url: string, authorization: string | undefined) => Socket | undefined;

/** The certificates that an endpoint is asked for. */
export interface StreamRequest {
  readonly from: bigint;
  /** With it, only the newest certificate, at most once per interval. Without it, every height. */
  readonly minIntervalMs: number | undefined;
}

/** Returns the query of `request`, or that of standby. */
export function formatQuery(request: StreamRequest | undefined): string {
  if (!request) return `standby=1&heartbeat_ms=${STANDBY_HEARTBEAT_INTERVAL_MS}`;
  const { from, minIntervalMs } = request;
  return minIntervalMs === undefined
    ? `from=${from}`
    : `min_interval_ms=${minIntervalMs}&min_height=${from}`;
}

/** Returns how long a stream of `request` may carry no certificate. */
export function computeStallTimeoutMs(
  timeoutMs: number,
  { minIntervalMs = 0 }: StreamRequest,
): number {
  return timeoutMs + 2 * minIntervalMs;
}

export class SocketStream {
  readonly #context: RequestContext;
  readonly #socket: Socket;
  readonly #onClaim: (height: bigint) => void;
  readonly #change = new Condition();
  /** `from` is the next height. It is undefined on standby. */
  #request: StreamRequest | undefined;
  /** How many subscriptions have yet to begin. Until then, certificates belong to an earlier one. */
  #pendingCount = 1;
  #hasBegun = false;
  #queue: UnverifiedCertificate[] = [];
  /** When the subscription last changed, or was answered on standby. */
  #renewedAtMs = 0;
  #isClosed = false;
  /** Follows the queued certificates. */
  #error: unknown;

  /** `onClaim` receives the endpoint's unsigned height, in its answer to each request for standby. */
  constructor(
    context: RequestContext,
    socket: Socket,
    request: StreamRequest,
    onClaim: (height: bigint) => void,
  ) {
    this.#context = context;
    this.#socket = socket;
    this.#request = request;
    this.#onClaim = onClaim;
    socket.binaryType = "arraybuffer";
    socket.onmessage = ({ data }) => {
      try {
        if (!this.#isClosed) this.#handleMessage(data);
      } catch (error) {
        this.#closeSocket(error);
      }
    };
    // The reason of a close or an error may quote the credentials.
    socket.onerror = () =>
      this.#closeSocket(new PelagicError("request_failed", "the WebSocket failed"));
    socket.onclose = ({ code }) =>
      this.#closeSocket(
        new PelagicError("request_failed", `the endpoint closed the stream with code ${code}`),
      );
    context.signal.addEventListener("abort", () => this.#closeSocket(context.signal.reason));
  }

  /** Returns whether the endpoint has accepted the WebSocket. A browser does not tell why not. */
  async waitForBeginning(): Promise<boolean> {
    await this.#waitUntil(
      () => this.#hasBegun,
      () => this.#context.timeoutMs,
    );
    return this.#hasBegun;
  }

  /** Changes the subscription, to standby if `request` is undefined. */
  replaceRequest(request: StreamRequest | undefined): void {
    if (this.#socket.bufferedAmount > MAX_UNSENT_SIZE)
      this.#closeSocket(
        new PelagicError("request_failed", "the endpoint does not read its WebSocket"),
      );
    if (this.#isClosed) return;
    this.#request = request;
    this.#pendingCount++;
    this.#queue = [];
    this.#socket.resume?.();
    this.#socket.send(formatQuery(request));
    this.#renewedAtMs = performance.now();
    this.#change.notifyWaiter();
  }

  /** Returns the next certificates, or undefined if the caller was too slow, and must reconnect. */
  async readCertificates(): Promise<UnverifiedCertificate[] | undefined> {
    const { timeoutMs } = this.#context;
    await this.#waitUntil(
      () => this.#queue.length > 0,
      () =>
        this.#request
          ? computeStallTimeoutMs(timeoutMs, this.#request)
          : timeoutMs + STANDBY_HEARTBEAT_INTERVAL_MS,
    );
    if (this.#queue.length === 0 && this.#error) throw this.#error;
    this.#socket.resume?.();
    return this.#queue.length > 0 ? this.#queue.splice(0) : undefined;
  }

  /** A timeout that ends while the event loop is blocked is extended once: data may be waiting. */
  async #waitUntil(isMet: () => boolean, getTimeoutMs: () => number): Promise<void> {
    let [startMs, isExtended] = [performance.now(), false];
    while (!isMet() && !this.#isClosed) {
      const remainingMs = Math.max(startMs, this.#renewedAtMs) + getTimeoutMs() - performance.now();
      if (remainingMs > 0) await this.#change.waitForNotification(remainingMs, undefined);
      else if (-remainingMs > MAX_TIMER_DELAY_MS && !isExtended)
        [startMs, isExtended] = [performance.now(), true];
      else throw new PelagicError("timeout", `no response within ${getTimeoutMs()} ms`);
    }
  }

  #handleMessage(data: unknown): void {
    if (typeof data === "string") throw new PelagicError("malformed_response", "a message is text");
    const bytes = new Uint8Array(data as ArrayBuffer);
    const [kind = 0] = bytes;
    if (kind === BEGINNING) {
      this.#pendingCount = Math.max(this.#pendingCount - 1, 0);
      this.#hasBegun = true;
      this.#change.notifyWaiter();
    }
    if (!this.#request) {
      this.#renewedAtMs = performance.now();
      if (kind === BEGINNING && bytes.length === 9)
        this.#onClaim(new DataView(bytes.buffer).getBigUint64(1));
    } else if (kind < HEARTBEAT && this.#pendingCount === 0) {
      this.#addCertificate(bytes, this.#request);
    }
  }

  #addCertificate(bytes: Uint8Array, { from, minIntervalMs }: StreamRequest): void {
    const isGapless = minIntervalMs === undefined;
    const certificate = parseCertificate(bytes, isGapless ? from : undefined);
    if (certificate.height < from) return;
    this.#request = { from: certificate.height + 1n, minIntervalMs };
    if (!isGapless) this.#queue = [];
    this.#queue.push(certificate);
    if (this.#queue.length >= PAUSE_QUEUE_LENGTH) this.#socket.pause?.();
    if (this.#queue.length >= MAX_QUEUE_LENGTH) this.#closeSocket(undefined);
    this.#change.notifyWaiter();
  }

  #closeSocket(error: unknown): void {
    if (this.#isClosed) return;
    [this.#isClosed, this.#error] = [true, error];
    // A closing handshake with a silent endpoint would keep a Node.js process alive.
    if (this.#socket.terminate) this.#socket.terminate();
    else this.#socket.close();
    this.#change.notifyWaiter();
  }
}
