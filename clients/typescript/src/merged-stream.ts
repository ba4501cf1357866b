/** Connects to all endpoints, downloads from the fastest, and verifies each height once, from whichever has it first. */
import type { TrustAnchor } from "./anchor.ts";
import type { FinalCertificate } from "./certificate.ts";
import type { EndpointSet } from "./endpoints.ts";
import type { EndpointFailure } from "./errors.ts";
import { Condition } from "./scheduling.ts";
import { verifySequence, verifySingle } from "./sequence.ts";
import type { StreamRequest } from "./socket-stream.ts";
import { SourceSelector } from "./source-selector.ts";
import { Subscription } from "./subscription.ts";

export class MergedStream {
  /** A certificate far ahead. It ends the stream: the caller must read up to it in pages. */
  backlogEnd: FinalCertificate | undefined;
  readonly #anchor: TrustAnchor;
  readonly #endpoints: EndpointSet;
  readonly #subscriptions: readonly Subscription[];
  readonly #progress = new Condition();
  readonly #lastFailures = new Map<string, EndpointFailure>();
  readonly #selector: SourceSelector;
  readonly #isGapless: boolean;
  #parent: FinalCertificate | undefined;
  #background: { readonly controller: AbortController; readonly end: Promise<void> } | undefined;

  /** `parent` is the last certificate below `request.from`, if one is known. */
  constructor(
    anchor: TrustAnchor,
    endpoints: EndpointSet,
    request: StreamRequest,
    parent?: FinalCertificate,
  ) {
    this.#anchor = anchor;
    this.#endpoints = endpoints;
    this.#parent = parent;
    this.#isGapless = request.minIntervalMs === undefined;
    const { minIntervalMs = 0 } = request;
    this.#selector = new SourceSelector(endpoints.urls.length, minIntervalMs, performance.now());
    this.#subscriptions = endpoints.urls.map(
      (_, source) => new Subscription(endpoints, source, request, this.#selector, this.#progress),
    );
  }

  /** Returns the next verified heights, or none at `timeoutMs` or a new `backlogEnd`. */
  async readBatch(timeoutMs: number, signal: AbortSignal | undefined): Promise<FinalCertificate[]> {
    const deadlineMs = performance.now() + timeoutMs;
    for (;;) {
      signal?.throwIfAborted();
      const distant = this.#subscriptions.find((subscription) => subscription.peekBacklogEnd());
      if (distant) {
        await this.#verifyBacklog(distant);
        if (this.backlogEnd) return [];
        continue;
      }
      this.#reportFailures();
      const retryDelaysMs = this.#subscriptions.map((subscription) => subscription.fillBuffer());
      const { source, batch } = this.#subscriptions
        .map((source) => ({ source, batch: source.peekBatch() }))
        .reduce((highest, other) =>
          (other.batch.at(-1)?.height ?? -1n) > (highest.batch.at(-1)?.height ?? -1n)
            ? other
            : highest,
        );
      const nowMs = performance.now();
      if (batch.length === 0) {
        // Only a waiting reader starts a check: the delay of a busy one says nothing about the leader.
        if (nowMs >= this.#selector.findCheckTimeMs()) this.#selector.startCheck(nowMs);
        this.#applyRoles();
        if (nowMs > deadlineMs) return [];
        const remainingMs = Math.min(deadlineMs, this.#selector.findCheckTimeMs()) - nowMs;
        await this.#progress.waitForNotification(Math.min(remainingMs, ...retryDelaysMs), signal);
        continue;
      }
      try {
        const parent = this.#isGapless ? this.#parent : undefined;
        const certificates = await verifySequence(this.#anchor, batch, parent);
        const last = certificates.at(-1) as FinalCertificate;
        this.#parent = last;
        for (const subscription of this.#subscriptions) {
          subscription.skipToHeight(last.height + 1n);
          subscription.updateBatchLimit(subscription === source ? batch.length : 0);
        }
        if (!this.#endpoints.racesEndpoints)
          this.#selector.handleDelivery(this.#subscriptions.indexOf(source), last, nowMs);
        this.#applyRoles();
        return certificates;
      } catch (error) {
        source.rejectBatch(error);
      }
    }
  }

  /** Reads a newest-only stream while the caller is busy, so that it leaves a failed or lagging leader. */
  startBackgroundReading(onCertificate: (certificate: FinalCertificate) => void): void {
    const controller = new AbortController();
    const readBatches = async (): Promise<void> => {
      try {
        for (;;) (await this.readBatch(Infinity, controller.signal)).forEach(onCertificate);
      } catch (error) {
        if (error !== controller.signal.reason) throw error;
      }
    };
    this.#background = { controller, end: readBatches() };
    // `stopBackgroundReading` throws the error.
    this.#background.end.catch(() => undefined);
  }

  /** It must resolve before the next `readBatch`. */
  async stopBackgroundReading(): Promise<void> {
    this.#background?.controller.abort();
    await this.#background?.end;
  }

  close(): void {
    this.#background?.controller.abort();
    for (const subscription of this.#subscriptions) subscription.closeConnection();
  }

  #applyRoles(): void {
    for (const subscription of this.#subscriptions) subscription.applyRole();
  }

  async #verifyBacklog(source: Subscription): Promise<void> {
    try {
      const latest = source.peekBacklogEnd();
      this.backlogEnd = latest && (await verifySingle(this.#anchor, latest));
    } catch (error) {
      source.rejectBatch(error);
    }
  }

  #reportFailures(): void {
    for (const subscription of this.#subscriptions) {
      const { endpoint } = subscription;
      for (const error of subscription.takeErrors()) {
        this.#lastFailures.set(endpoint, this.#endpoints.reportFailure(endpoint, error));
      }
    }
    if (this.#parent || this.#lastFailures.size < this.#subscriptions.length) return;
    const failures = [...this.#lastFailures.values()];
    if (isMisconfiguration(failures)) throw this.#endpoints.createError(failures);
  }
}

/** Returns whether every endpoint's URL is wrong, so that a retry cannot succeed. */
export function isMisconfiguration(failures: readonly EndpointFailure[]): boolean {
  return failures.every(({ error }) => error.code === "unknown_path");
}
