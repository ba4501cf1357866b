/** One endpoint's stream, read into a bounded buffer of unverified certificates. */
import { Connection, type ConnectionListener } from "./connection.ts";
import type { EndpointSet } from "./endpoints.ts";
import { applyJitter, Backoff, type Condition } from "./scheduling.ts";
import type { UnverifiedCertificate } from "./sequence.ts";
import type { StreamRequest } from "./socket-stream.ts";
import type { Role, SourceSelector } from "./source-selector.ts";
import { isOverload } from "./transport.ts";

const MIN_BATCH_SIZE = 8;
const MAX_BATCH_SIZE = 256;
const BATCH_GROWTH_FACTOR = 4;
/** A connection that lasted this long resets the backoff. */
const STABLE_DURATION_MS = 2000;
const INVALID_BATCH_RETRY_DELAY_MS = 5000;

export class Subscription {
  readonly endpoint: string;
  readonly #endpoints: EndpointSet;
  readonly #progress: Condition;
  readonly #selector: SourceSelector;
  /** The index of `endpoint`, and so its source in `#selector`. */
  readonly #source: number;
  readonly #minIntervalMs: number | undefined;
  /** The role that `#connection` has been told, once it is open. */
  #role: Role | undefined;
  /** Consecutive heights from `#firstHeight`, or only the newest. */
  #buffer: UnverifiedCertificate[] = [];
  #firstHeight: bigint;
  /** Grows only while this endpoint supplies valid batches, to bound the cost of a forged one. */
  #batchLimit = MIN_BATCH_SIZE;
  #connection: Connection | undefined;
  #hasHandshakeFailed = false;
  #errors: unknown[] = [];
  #backoff = new Backoff();
  #retryAtMs = 0;

  /** Notifies `progress` of each new certificate or error. */
  constructor(
    endpoints: EndpointSet,
    source: number,
    { from, minIntervalMs }: StreamRequest,
    selector: SourceSelector,
    progress: Condition,
  ) {
    this.endpoint = endpoints.urls[source] as string;
    this.#endpoints = endpoints;
    this.#source = source;
    this.#firstHeight = from;
    this.#minIntervalMs = minIntervalMs;
    this.#selector = selector;
    this.#progress = progress;
  }

  /** Connects or resumes reading. Returns the time until a retry is due, which may be infinite. */
  fillBuffer(): number {
    if (this.#isFull()) return Infinity;
    if (!this.#connection) {
      const remainingMs = this.#retryAtMs - performance.now();
      if (remainingMs > 0) return remainingMs;
      const [request, listener] = [this.#buildRequest(), this.#createListener()];
      this.#connection = new Connection(
        this.#endpoints,
        this.endpoint,
        request,
        listener,
        this.#hasHandshakeFailed,
      );
    }
    if (!this.#connection.isReading) void this.#readUntilFull(this.#connection);
    return Infinity;
  }

  /** Tells the endpoint its role, if the selector has a new one. */
  applyRole(): void {
    const role = this.#selector.getRole(this.#source);
    if (!this.#role || role === this.#role) return;
    this.#role = role;
    this.#connection?.replaceRequest(role.isActive ? this.#buildRequest() : undefined);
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
    this.#buffer = this.#buffer.filter((certificate) => certificate.height >= height);
    this.#firstHeight = height;
  }

  takeErrors(): unknown[] {
    return this.#errors.splice(0);
  }

  closeConnection(): void {
    this.#hasHandshakeFailed = this.#connection?.hasHandshakeFailed ?? this.#hasHandshakeFailed;
    this.#connection?.close();
    [this.#connection, this.#role] = [undefined, undefined];
  }

  /** The second batch arrives while the first is verified. */
  #isFull(): boolean {
    return this.#buffer.length >= 2 * MAX_BATCH_SIZE;
  }

  #buildRequest(): StreamRequest {
    const last = this.#buffer.at(-1);
    return {
      from: last ? last.height + 1n : this.#firstHeight,
      minIntervalMs: this.#minIntervalMs,
    };
  }

  #createListener(): ConnectionListener {
    return {
      onOpen: () => {
        this.#selector.activateSource(this.#source, performance.now());
        this.#role = this.#selector.getRole(this.#source);
      },
      onClaim: (height) => {
        if (height < this.#buildRequest().from) return;
        this.#selector.handleClaim(this.#source, height, performance.now());
        this.applyRole();
      },
      onBacklog: () => this.#progress.notifyWaiter(),
    };
  }

  async #readUntilFull(connection: Connection): Promise<void> {
    connection.isReading = true;
    try {
      while (!this.#isFull() && !connection.backlogEnd) {
        const certificates = await connection.readCertificates();
        if (connection !== this.#connection) return;
        if (!certificates) {
          this.closeConnection();
          return this.#progress.notifyWaiter();
        }
        for (const certificate of certificates)
          if (certificate.height >= this.#buildRequest().from) this.#buffer.push(certificate);
        if (this.#minIntervalMs !== undefined) this.#buffer = this.#buffer.slice(-1);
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
    this.#selector.handleFailure(this.#source, performance.now());
    this.#errors.push(error);
    this.#retryAtMs = performance.now() + delayMs;
    this.#progress.notifyWaiter();
  }
}
