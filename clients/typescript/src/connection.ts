/** One stream request: a WebSocket if the endpoint and the platform offer one, or else server-sent events. */
import type { EndpointSet } from "./endpoints.ts";
import { fetchCertificate } from "./queries.ts";
import { sleep } from "./scheduling.ts";
import { parseCertificateJson, type UnverifiedCertificate } from "./sequence.ts";
import {
  computeStallTimeoutMs,
  formatQuery,
  SocketStream,
  type StreamRequest,
} from "./socket-stream.ts";
import { isOverload, isUnreachable, type RequestContext, streamJson } from "./transport.ts";

/** Every new stream carries every height, so a longer backlog is read in pages. It bounds bytes, and not time. */
const MAX_STREAM_BACKLOG = 32n;
/** A slower request for the latest height continues beside the stream. */
const MAX_OPEN_DELAY_MS = 750;

export interface ConnectionListener {
  /** The endpoint has begun to send the first request. */
  onOpen(): void;
  /** The endpoint, on standby, claims to have `height`. */
  onClaim(height: bigint): void;
  /** `backlogEnd` is set. */
  onBacklog(): void;
}

export class Connection {
  readonly openedAtMs = performance.now();
  isReading = false;
  /**
   * Whether the endpoint's last WebSocket handshake has failed. It then gets another only after it has
   * answered a request: Chromium delays every WebSocket of a page in which many have failed.
   */
  hasHandshakeFailed: boolean;
  /** The endpoint's latest certificate, if that is too far ahead for a stream. */
  backlogEnd: UnverifiedCertificate | undefined;
  readonly #controller = new AbortController();
  readonly #endpoints: EndpointSet;
  readonly #context: RequestContext;
  readonly #request: StreamRequest;
  readonly #listener: ConnectionListener;
  readonly #batches = this.#readBatches();
  #socket: SocketStream | undefined;

  constructor(
    endpoints: EndpointSet,
    endpoint: string,
    request: StreamRequest,
    listener: ConnectionListener,
    hasHandshakeFailed: boolean,
  ) {
    this.hasHandshakeFailed = hasHandshakeFailed;
    this.#endpoints = endpoints;
    this.#context = endpoints.createContext(endpoint, this.#controller.signal);
    this.#request = request;
    this.#listener = listener;
  }

  /**
   * Returns certificates in ascending order, which are consecutive unless the request is
   * newest-only. Undefined means that the caller must reconnect, although nothing has failed.
   */
  async readCertificates(): Promise<UnverifiedCertificate[] | undefined> {
    return (await this.#batches.next()).value;
  }

  /** Changes the subscription, to standby if `request` is undefined. Server-sent events continue unchanged. */
  replaceRequest(request: StreamRequest | undefined): void {
    this.#socket?.replaceRequest(request);
  }

  close(): void {
    this.#controller.abort();
  }

  async *#readBatches(): AsyncGenerator<UnverifiedCertificate[] | undefined, undefined> {
    const [context, request] = [this.#context, this.#request];
    const isGapless = request.minIntervalMs === undefined;
    // A single stream carries each height once, however long the backlog is.
    const checksBacklog = isGapless && this.#endpoints.urls.length > 1;
    if (checksBacklog || this.hasHandshakeFailed)
      await Promise.race([
        this.#fetchLatest(checksBacklog),
        sleep(MAX_OPEN_DELAY_MS, context.signal),
      ]);
    if (this.backlogEnd) yield [];
    context.signal.throwIfAborted();
    const path = `/v1/certificates/stream?${formatQuery(request)}`;
    const socket = this.#endpoints.openSocket(context, path);
    const stream = socket && new SocketStream(context, socket, request, this.#listener.onClaim);
    this.hasHandshakeFailed = stream !== undefined;
    if (stream && (await stream.waitForBeginning())) {
      this.hasHandshakeFailed = false;
      this.#socket = stream;
      this.#listener.onOpen();
      for (;;) yield await stream.readCertificates();
    }
    // If the endpoint has refused the WebSocket, this request tells why.
    this.#listener.onOpen();
    const timeoutMs = computeStallTimeoutMs(context.timeoutMs, request);
    let nextHeight = request.from;
    for await (const events of streamJson({ ...context, timeoutMs }, path))
      yield events.map((json) => parseCertificateJson(json, isGapless ? nextHeight++ : undefined));
  }

  /** Ignores most errors: an endpoint that is catching up has no latest height, but streams. */
  async #fetchLatest(checksBacklog: boolean): Promise<void> {
    try {
      const latest = await fetchCertificate(this.#context, "/v1/certificates/latest");
      if (!checksBacklog || latest.height <= this.#request.from + MAX_STREAM_BACKLOG) return;
      this.backlogEnd = latest;
      this.#listener.onBacklog();
    } catch (error) {
      if (isOverload(error) || (this.hasHandshakeFailed && isUnreachable(error))) throw error;
    }
  }
}
