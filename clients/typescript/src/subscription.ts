/** One endpoint's stream, read into a bounded buffer of unverified certificates. */
import type { EndpointSet } from "./endpoints.ts";
import { fetchCertificate } from "./queries.ts";
import { applyJitter, Backoff, type Condition, sleep } from "./scheduling.ts";
import { parseCertificateJson, type UnverifiedCertificate } from "./sequence.ts";
import { isOverload, type RequestContext, streamJson } from "./transport.ts";

/** Every stream carries every height, so a longer backlog is read in pages instead. */
const MAX_STREAM_BACKLOG = 32n;
const MIN_BATCH_SIZE = 8;
const MAX_BATCH_SIZE = 256;
const BATCH_GROWTH_FACTOR = 4;
/** A slower request for the latest height continues beside the stream. */
const MAX_OPEN_DELAY_MS = 750;
/** A connection that lasted this long resets the backoff. */
const STABLE_DURATION_MS = 2000;
const INVALID_BATCH_RETRY_DELAY_MS = 5000;

export class Subscription {
  readonly endpoint: string;
  readonly #endpoints: EndpointSet;
  readonly #progress: Condition;
  /** Consecutive heights from `#firstHeight`. */
  #buffer: UnverifiedCertificate[] = [];
  #firstHeight: bigint;
  /** Grows only while this endpoint supplies valid batches, to bound the cost of a forged one. */
  #batchLimit = MIN_BATCH_SIZE;
  #connection: Connection | undefined;
  #errors: unknown[] = [];
  #backoff = new Backoff();
  #retryAtMs = 0;

  /** Notifies `progress` of each new certificate or error. */
  constructor(endpoints: EndpointSet, endpoint: string, from: bigint, progress: Condition) {
    this.endpoint = endpoint;
    this.#endpoints = endpoints;
    this.#firstHeight = from;
    this.#progress = progress;
  }

  /** Connects or resumes reading. Returns the time until a retry is due, which may be infinite. */
  fillBuffer(): number {
    if (!this.#connection) {
      const remainingMs = this.#retryAtMs - performance.now();
      if (remainingMs > 0) return remainingMs;
      const from = this.#firstHeight + BigInt(this.#buffer.length);
      this.#connection = new Connection(this.#endpoints, this.endpoint, from, this.#progress);
    }
    if (!this.#connection.isReading) void this.#readUntilFull(this.#connection);
    return Infinity;
  }

  /** Returns the endpoint's latest certificate, if that is too far ahead for a stream. */
  peekBacklogEnd(): UnverifiedCertificate | undefined {
    return this.#connection?.backlogEnd;
  }

  peekBatch(): UnverifiedCertificate[] {
    return this.#buffer.slice(0, this.#batchLimit);
  }

  /** `batchSize` is the number of heights that this endpoint supplied for the last valid batch. */
  updateBatchLimit(batchSize: number): void {
    this.#batchLimit = Math.min(
      Math.max(BATCH_GROWTH_FACTOR * batchSize, MIN_BATCH_SIZE),
      MAX_BATCH_SIZE,
    );
  }

  rejectBatch(error: unknown): void {
    this.#buffer = [];
    this.#batchLimit = MIN_BATCH_SIZE;
    this.#scheduleRetry(error, applyJitter(INVALID_BATCH_RETRY_DELAY_MS));
  }

  /** Discards the heights below `height`, including those that have yet to arrive. */
  skipToHeight(height: bigint): void {
    this.#buffer.splice(0, Number(height - this.#firstHeight));
    this.#firstHeight = height;
  }

  takeErrors(): unknown[] {
    return this.#errors.splice(0);
  }

  closeConnection(): void {
    this.#connection?.close();
    this.#connection = undefined;
  }

  async #readUntilFull(connection: Connection): Promise<void> {
    connection.isReading = true;
    try {
      // The second batch arrives while the first is verified.
      while (this.#buffer.length < 2 * MAX_BATCH_SIZE && !connection.backlogEnd) {
        const certificates = await connection.readCertificates();
        if (connection !== this.#connection) return;
        this.#buffer.push(...certificates.filter(({ height }) => height >= this.#firstHeight));
        this.#progress.notifyWaiter();
      }
    } catch (error) {
      if (connection !== this.#connection) return;
      const durationMs = performance.now() - connection.openedAtMs;
      if (durationMs > STABLE_DURATION_MS) this.#backoff = new Backoff();
      this.#scheduleRetry(error, this.#backoff.takeDelayMs(isOverload(error)));
    }
    connection.isReading = false;
  }

  #scheduleRetry(error: unknown, delayMs: number): void {
    this.closeConnection();
    this.#errors.push(error);
    this.#retryAtMs = performance.now() + delayMs;
    this.#progress.notifyWaiter();
  }
}

/** One stream request, whose heights must be consecutive. */
class Connection {
  readonly openedAtMs = performance.now();
  isReading = false;
  backlogEnd: UnverifiedCertificate | undefined;
  readonly #controller = new AbortController();
  readonly #events: AsyncGenerator<unknown[], never>;
  readonly #preparation: Promise<void> | undefined;
  #nextHeight: bigint;

  constructor(endpoints: EndpointSet, endpoint: string, from: bigint, progress: Condition) {
    const context = endpoints.createContext(endpoint, this.#controller.signal);
    this.#events = streamJson(context, `/v1/certificates/stream?from=${from}`);
    this.#nextHeight = from;
    // A single stream carries each height once, however long the backlog is.
    if (endpoints.urls.length === 1) return;
    this.#preparation = Promise.race([
      this.#fetchLatest(context, progress),
      sleep(MAX_OPEN_DELAY_MS, context.signal),
    ]);
  }

  async readCertificates(): Promise<UnverifiedCertificate[]> {
    await this.#preparation;
    if (this.backlogEnd) return [];
    const { value: events } = await this.#events.next();
    return events.map((json) => parseCertificateJson(json, this.#nextHeight++));
  }

  close(): void {
    this.#controller.abort();
  }

  /** Fails only for an overload: an endpoint that is catching up has no latest height, but streams. */
  async #fetchLatest(context: RequestContext, progress: Condition): Promise<void> {
    try {
      const latest = await fetchCertificate(context, "/v1/certificates/latest");
      if (latest.height <= this.#nextHeight + MAX_STREAM_BACKLOG) return;
      this.backlogEnd = latest;
      progress.notifyWaiter();
    } catch (error) {
      if (isOverload(error)) throw error;
    }
  }
}
