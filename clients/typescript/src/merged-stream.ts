/** Subscribes to all endpoints, and verifies each height once, from whichever has it first. */
import type { TrustAnchor } from "./anchor.ts";
import type { FinalCertificate } from "./certificate.ts";
import type { EndpointSet } from "./endpoints.ts";
import type { EndpointFailure } from "./errors.ts";
import { Condition } from "./scheduling.ts";
import { verifySequence, verifySingle } from "./sequence.ts";
import { Subscription } from "./subscription.ts";

export class MergedStream {
  /** A certificate far ahead. It ends the stream: the caller must read up to it in pages. */
  backlogEnd: FinalCertificate | undefined;
  readonly #anchor: TrustAnchor;
  readonly #endpoints: EndpointSet;
  readonly #subscriptions: readonly Subscription[];
  readonly #progress = new Condition();
  readonly #lastFailures = new Map<string, EndpointFailure>();
  #parent: FinalCertificate | undefined;

  /** `parent` is the certificate before height `from`, if it is known. */
  constructor(
    anchor: TrustAnchor,
    endpoints: EndpointSet,
    from: bigint,
    parent?: FinalCertificate,
  ) {
    this.#anchor = anchor;
    this.#endpoints = endpoints;
    this.#parent = parent;
    this.#subscriptions = endpoints.urls.map(
      (endpoint) => new Subscription(endpoints, endpoint, from, this.#progress),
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
        .reduce((longest, other) => (other.batch.length > longest.batch.length ? other : longest));
      if (batch.length === 0) {
        const remainingMs = deadlineMs - performance.now();
        if (remainingMs < 0) return [];
        await this.#progress.waitForNotification(Math.min(remainingMs, ...retryDelaysMs), signal);
        continue;
      }
      try {
        const certificates = await verifySequence(this.#anchor, batch, this.#parent);
        const last = certificates.at(-1) as FinalCertificate;
        this.#parent = last;
        for (const subscription of this.#subscriptions) {
          subscription.skipToHeight(last.height + 1n);
          subscription.updateBatchLimit(subscription === source ? batch.length : 0);
        }
        return certificates;
      } catch (error) {
        source.rejectBatch(error);
      }
    }
  }

  close(): void {
    for (const subscription of this.#subscriptions) subscription.closeConnection();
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
