/**
 * The verifying HTTP client.
 *
 * Invariants:
 * - Every returned certificate is final and verified under the pinned anchor.
 * - The high-water mark is stored before the certificate that raised it is returned.
 * - `getLatest` never returns a height below one that the client returned earlier.
 */
import { bytesToHex } from "@noble/hashes/utils.js";
import { TrustAnchor, type TrustAnchorJson } from "./anchor.ts";
import type { FinalCertificate } from "./certificate.ts";
import { parseMilliseconds, parseUint64 } from "./encoding.ts";
import { type EndpointOptions, EndpointSet } from "./endpoints.ts";
import { EndpointsError, PelagicError } from "./errors.ts";
import { Freshness, type FreshnessOptions } from "./freshness.ts";
import type { HighWaterMarkStore } from "./high-water-mark.ts";
import { isMisconfiguration, MergedStream } from "./merged-stream.ts";
import { type Participation, queryParticipation } from "./participation.ts";
import {
  fetchLatest,
  type QueryContext,
  queryHeight,
  queryPage,
  queryRound,
  type RoundOutcome,
  waitForMark,
} from "./queries.ts";
import { Backoff, sleep } from "./scheduling.ts";
import { type Answer, Call, isNotFinal, PreferredSource, Selection } from "./selection.ts";
import { screenCertificate, verifySingle } from "./sequence.ts";
import { isOverload, type RequestContext } from "./transport.ts";

/** Certificates per range request, and per batch verification. */
const PAGE_SIZE = 100;
const PROBE_DELAY_MS = 200;
/** How often an endpoint is asked for `latest` if each answer expires during its request. */
const MAX_LATEST_ATTEMPT_COUNT = 3;
/** The longest interval that a server accepts. */
const MAX_MIN_INTERVAL_MS = 3_600_000;
/** By how much of its interval a newest-only result may be early, which allows for the network's jitter. */
const INTERVAL_TOLERANCE = 0.1;

export interface ClientOptions extends EndpointOptions {
  /** The pinned trust anchor. Obtain it out of band, never from an endpoint. */
  readonly anchor: TrustAnchor | TrustAnchorJson | string;
  /** Persists the high-water mark. Without a store, the mark lasts as long as the client. */
  readonly store?: HighWaterMarkStore;
  /**
   * Makes each result that depends on the chain's latest height fail with `too_old` if that is. It is
   * off because it needs a correct clock and the chain's schedule, which the anchor lacks. Set it if
   * an old `latest` can do harm (`journal/design/endpoint-redundancy.md`).
   */
  readonly freshness?: FreshnessOptions;
}

export interface RequestOptions {
  readonly signal?: AbortSignal;
}

export interface WatchOptions extends RequestOptions {
  /** The first height to yield. Default: the latest final height. */
  readonly from?: bigint | number;
}

export interface WatchLatestOptions extends RequestOptions {
  /** The least time between two downloads, up to an hour. Default 0. */
  readonly minIntervalMs?: number;
}

interface WatchState {
  readonly signal: AbortSignal | undefined;
  /** When the caller last asked for another height, or undefined until it has received one. */
  resumedAtMs: number | undefined;
}

export class PelagicClient {
  readonly anchor: TrustAnchor;
  readonly #endpoints: EndpointSet;
  readonly #store: HighWaterMarkStore | undefined;
  readonly #freshness: Freshness | undefined;
  readonly #pageSource = new PreferredSource();
  #highWaterMark = -1n;
  /** The highest height that this client has stored. One that it has only loaded may not be durable. */
  #durableHeight = -1n;
  #highestVerified: FinalCertificate | undefined;
  /** The highest verified certificate whose height is durable. */
  #highestStored: FinalCertificate | undefined;

  constructor(options: ClientOptions) {
    const { anchor, store, freshness } = options;
    this.anchor = anchor instanceof TrustAnchor ? anchor : new TrustAnchor(anchor);
    this.#endpoints = new EndpointSet(options);
    this.#store = store;
    this.#freshness = freshness && new Freshness(freshness);
  }

  /** Returns the highest height that this client has verified or read from its store, if any. */
  getHighWaterMark(): bigint | undefined {
    return this.#highWaterMark < 0n ? undefined : this.#highWaterMark;
  }

  /** Returns the certificate of `height`. The error code is `not_final` if there is none yet. */
  async getCertificate(
    height: bigint | number,
    { signal }: RequestOptions = {},
  ): Promise<FinalCertificate> {
    const expectedHeight = this.#parseHeight(height, "height");
    const certificate = await this.#runLookup(
      new Call(signal),
      (context) => queryHeight(context, expectedHeight),
      (latest) => latest.height >= expectedHeight,
    );
    await this.#raiseHighWaterMark(certificate);
    return certificate;
  }

  /** Returns the highest final certificate that any endpoint has, never one below the mark. */
  getLatest({ signal }: RequestOptions = {}): Promise<FinalCertificate> {
    return this.#fetchLatest(new Call(signal));
  }

  /**
   * Returns up to `limit` parent-linked certificates, contiguous from `from`. The result is shorter
   * only if it ends at or above the high-water mark and no endpoint has the next height.
   */
  async getRange(
    from: bigint | number,
    limit: number,
    { signal }: RequestOptions = {},
  ): Promise<FinalCertificate[]> {
    const firstHeight = this.#parseHeight(from, "from");
    if (!Number.isSafeInteger(limit) || limit < 0) {
      throw new PelagicError("invalid_argument", `limit ${limit} is not a non-negative integer`);
    }
    const call = new Call(signal);
    const range: FinalCertificate[] = [];
    let shortPageCount = 0;
    let end: FinalCertificate | undefined;
    let isEndFresh = false;
    try {
      while (range.length < limit) {
        const height = firstHeight + BigInt(range.length);
        const pageSize = Math.min(limit - range.length, PAGE_SIZE);
        const page = await this.#runLookup(
          call,
          (context) =>
            this.#probeIfSlow(
              context,
              height + BigInt(pageSize - 1),
              queryPage(context, height, pageSize, range.at(-1)),
            ),
          (latest) => latest.height >= height,
          this.#pageSource,
        );
        range.push(...page);
        // A short page may be truncated, so it does not end the range. But a chain that grows during
        // each request never gives an empty page, so after two short ones the latest height ends it.
        if (page.length < pageSize) shortPageCount++;
        if (shortPageCount < 2 || range.length === limit) continue;
        end ??= await this.#selectLatest(call, undefined).catch((error) => {
          if (!(error instanceof EndpointsError)) throw error;
          return undefined;
        });
        const nextHeight = height + BigInt(page.length);
        // Only a range that would end short needs a fresh certificate, which may be higher.
        if (end && nextHeight > end.height && !isEndFresh) {
          if (this.#computeFreshDurationMs() < 0) await this.#fetchLatest(call);
          [end, isEndFresh] = [this.#highestVerified, true];
        }
        if (end && nextHeight > end.height) break;
      }
    } catch (error) {
      if (!isNotFinal(error)) throw error;
    }
    await this.#raiseHighWaterMark(range.at(-1));
    return range;
  }

  /** Returns the certificate of `round`, or the proof that it was skipped, or that it is pending. */
  async getRound(round: bigint | number, { signal }: RequestOptions = {}): Promise<RoundOutcome> {
    const expectedRound = parseUint64(round, "round");
    try {
      const outcome = await this.#runLookup(
        new Call(signal),
        (context) => queryRound(context, expectedRound, this.#highestVerified?.round ?? -1n),
        (latest) => latest.round >= expectedRound,
      );
      if (outcome.status === "certified") await this.#raiseHighWaterMark(outcome.certificate);
      if (outcome.status === "skipped") await this.#raiseHighWaterMark(outcome.next);
      return outcome;
    } catch (error) {
      if (isNotFinal(error)) return { status: "pending" };
      throw error;
    }
  }

  /** Returns a participation report of `epoch`, or undefined if no endpoint has one. */
  async getParticipation(
    epoch: bigint | number,
    { signal }: RequestOptions = {},
  ): Promise<Participation | undefined> {
    const expectedEpoch = parseUint64(epoch, "epoch");
    try {
      return await this.#runQuery(new Call(signal), (context) =>
        queryParticipation(context, expectedEpoch),
      );
    } catch (error) {
      if (isNotFinal(error)) return undefined;
      throw error;
    }
  }

  /**
   * Yields every height in order, without a gap or repeat, as soon as any endpoint delivers it. It
   * retries indefinitely, and throws only if the store fails, `signal` aborts, every endpoint's URL
   * is wrong, or no endpoint has a certificate that satisfies `freshness`.
   */
  async *watch({ from, signal }: WatchOptions = {}): AsyncGenerator<FinalCertificate, never> {
    const state: WatchState = { signal, resumedAtMs: undefined };
    let parent = from === undefined ? await this.#waitForLatest(state) : undefined;
    let nextHeight = parent
      ? parent.height + 1n
      : this.#parseHeight(from as bigint | number, "from");
    let backlogEndHeight = -1n;
    let stream: MergedStream | undefined;
    if (parent) {
      yield parent;
      state.resumedAtMs = performance.now();
    }
    // A generator that is suspended at `yield` does not reach `finally`.
    const closeStream = (): void => stream?.close();
    signal?.addEventListener("abort", closeStream);
    try {
      for (;;) {
        if (nextHeight > backlogEndHeight)
          stream ??= new MergedStream(
            this.anchor,
            this.#endpoints,
            { from: nextHeight, minIntervalMs: undefined },
            parent,
          );
        const certificates = await (stream?.readBatch(this.#computeFreshDurationMs(), signal) ??
          this.#waitForPage(nextHeight, backlogEndHeight, parent, state));
        const backlogEnd = stream?.backlogEnd;
        if (backlogEnd) {
          stream?.close();
          [stream, backlogEndHeight] = [undefined, backlogEnd.height];
        }
        await this.#raiseHighWaterMark(backlogEnd ?? certificates.at(-1));
        if (this.#computeFreshDurationMs() < 0) await this.#waitForLatest(state);
        for (const certificate of certificates) {
          signal?.throwIfAborted();
          [parent, nextHeight] = [certificate, certificate.height + 1n];
          yield certificate;
          state.resumedAtMs = performance.now();
        }
      }
    } finally {
      signal?.removeEventListener("abort", closeStream);
      closeStream();
    }
  }

  /**
   * Yields the latest certificate, and then each newer one, but downloads at most one per
   * `minIntervalMs`. It skips heights, and never goes below an earlier result or the stored mark.
   * It retries and throws like `watch`.
   */
  async *watchLatest({
    minIntervalMs: givenIntervalMs = 0,
    signal,
  }: WatchLatestOptions = {}): AsyncGenerator<FinalCertificate, never> {
    const minIntervalMs = Math.ceil(
      parseMilliseconds(givenIntervalMs, "minIntervalMs", 0, MAX_MIN_INTERVAL_MS),
    );
    const state: WatchState = { signal, resumedAtMs: undefined };
    let latest = await this.#waitForLatest(state);
    const request = { from: latest.height + 1n, minIntervalMs };
    const stream = new MergedStream(this.anchor, this.#endpoints, request, latest);
    // Other calls of this client may have verified a higher certificate than the stream has.
    const hasNewer = (): boolean => this.#getVerifiedHeight() > latest.height;
    const closeStream = (): void => stream.close();
    signal?.addEventListener("abort", closeStream);
    try {
      for (;;) {
        const resumeAtMs = performance.now() + minIntervalMs * (1 - INTERVAL_TOLERANCE);
        signal?.throwIfAborted();
        yield latest;
        if (performance.now() < resumeAtMs) await sleep(resumeAtMs - performance.now(), signal);
        state.resumedAtMs = performance.now();
        await stream.stopBackgroundReading();
        do {
          const timeoutMs = hasNewer() ? -1 : this.#computeFreshDurationMs();
          this.#recordVerified((await stream.readBatch(timeoutMs, signal)).at(-1));
          if (this.#computeFreshDurationMs() < 0) await this.#waitForLatest(state);
        } while (!hasNewer());
        // Another process may have raised the mark. The stream's next certificate could be below it again.
        if ((await this.#loadHighWaterMark()) > this.#getVerifiedHeight())
          await this.#waitForLatest(state);
        await this.#raiseHighWaterMark(this.#highestVerified);
        latest = this.#highestStored as FinalCertificate;
        signal?.throwIfAborted();
        stream.startBackgroundReading((certificate) => this.#recordVerified(certificate));
      }
    } finally {
      signal?.removeEventListener("abort", closeStream);
      closeStream();
    }
  }

  /** A slow caller lets the client's certificate expire, so a short outage is not yet `too_old`. */
  #computeOutageDeadlineMs({ resumedAtMs = -Infinity }: WatchState): number {
    if (!this.#freshness) return Infinity;
    return resumedAtMs + Math.min(this.#freshness.maxAgeMs, this.#endpoints.timeoutMs);
  }

  #waitForLatest(state: WatchState): Promise<FinalCertificate> {
    const deadlineMs = this.#computeOutageDeadlineMs(state);
    return this.#retryCall(
      state,
      (call) => this.#fetchLatest(call),
      ({ failures }) => {
        if (
          performance.now() >= deadlineMs ||
          failures.every(({ error }) => error.code === "too_old")
        )
          throw new EndpointsError(failures, "too_old");
      },
    );
  }

  /** Returns the next page of the final heights `from` to `lastHeight`. */
  #waitForPage(
    from: bigint,
    lastHeight: bigint,
    parent: FinalCertificate | undefined,
    state: WatchState,
  ): Promise<FinalCertificate[]> {
    const pageSize = Math.min(Number(lastHeight - from) + 1, PAGE_SIZE);
    return this.#retryCall(
      state,
      (call) =>
        this.#runQuery(
          call,
          (context) => queryPage(context, from, pageSize, parent),
          this.#pageSource,
        ),
      () => this.#waitForLatest(state),
    );
  }

  /** Repeats `runCall` until it succeeds. Without a fresh certificate, `onExpiry` runs first. */
  async #retryCall<Result>(
    state: WatchState,
    runCall: (call: Call) => Promise<Result>,
    onExpiry: (error: EndpointsError) => unknown,
  ): Promise<Result> {
    const { signal, resumedAtMs } = state;
    const retryDeadlineMs = this.#computeOutageDeadlineMs(state);
    const backoff = new Backoff();
    for (;;) {
      try {
        return await runCall(new Call(signal, { retryDeadlineMs }));
      } catch (error) {
        if (!(error instanceof EndpointsError)) throw error;
        if (resumedAtMs === undefined && isMisconfiguration(error.failures)) throw error;
        this.#freshness?.requirePlausibleClock(this.#highestVerified);
        if (this.#computeFreshDurationMs() < 0) await onExpiry(error);
        await sleep(
          backoff.takeDelayMs(error.failures.every(({ error }) => isOverload(error))),
          signal,
        );
      }
    }
  }

  #fetchLatest(call: Call): Promise<FinalCertificate> {
    return this.#selectLatest(call, this.#freshness);
  }

  async #selectLatest(
    call: Call,
    freshness: Freshness | undefined,
    selectionCount = 1,
  ): Promise<FinalCertificate> {
    const fetchAnswer = async (
      context: QueryContext,
      attempt = 1,
    ): Promise<Answer<FinalCertificate>> => {
      const requestedAtMs = Date.now();
      const latest = await fetchLatest(context, () => call.lateEndpoints.add(context.endpoint));
      const receivedAtMs = Date.now();
      // After a suspension of this process, the endpoint may have a fresh certificate.
      const hasExpired =
        freshness?.isTooOld(latest.round, receivedAtMs) &&
        !freshness.isTooOld(latest.round, requestedAtMs);
      if (hasExpired && attempt < MAX_LATEST_ATTEMPT_COUNT)
        return fetchAnswer(context, attempt + 1);
      const { gracePeriodMs } = this.#endpoints;
      return {
        rank: latest.height,
        // A second grace period could let the answer expire again.
        isConclusive:
          selectionCount > 1 || (freshness?.isCurrentRound(latest.round, gracePeriodMs) ?? false),
        verifyResult: async (isSuspect) => {
          const highest = this.#highestVerified;
          const known = highest?.encoded === bytesToHex(latest.bytes) ? highest : undefined;
          if (isSuspect && !known) await screenCertificate(this.anchor, latest);
          const verified = known ?? (await verifySingle(this.anchor, latest));
          freshness?.requireFresh(verified, receivedAtMs);
          return verified;
        },
      };
    };
    const certificate = await this.#runQuery(call, fetchAnswer, undefined, { waitsForMark: true });
    const selectedAtMs = Date.now();
    await this.#raiseHighWaterMark(certificate);
    // This fails the call and not the endpoint: by a slow clock, a stale endpoint looks fresh.
    freshness?.requirePlausibleClock(this.#highestVerified);
    // A concurrent call may have returned a higher certificate in the meantime.
    const highest = this.#highestStored ?? certificate;
    if (
      freshness?.isTooOld(highest.round, selectedAtMs) &&
      selectionCount < MAX_LATEST_ATTEMPT_COUNT
    )
      return this.#selectLatest(call, freshness, selectionCount + 1);
    freshness?.requireFresh(highest, selectedAtMs);
    return highest;
  }

  /**
   * Runs a query that may end in `not_final`. That stands only if the client holds a fresh
   * certificate, at or above the mark, that does not contradict it.
   */
  async #runLookup<Result>(
    call: Call,
    fetchAnswer: (context: QueryContext) => Promise<Answer<Result>>,
    provesFinal: (latest: FinalCertificate) => boolean,
    source?: PreferredSource,
  ): Promise<Result> {
    try {
      return await this.#runQuery(call, fetchAnswer, source);
    } catch (error) {
      if (!isNotFinal(error)) throw error;
      const isBelowMark = this.#getVerifiedHeight() < this.#highWaterMark;
      if (isBelowMark || this.#computeFreshDurationMs() < 0) await this.#fetchLatest(call);
      if (!this.#highestVerified || !provesFinal(this.#highestVerified)) throw error;
      return this.#runQuery(call, fetchAnswer, source);
    }
  }

  /**
   * A page may take longer than the grace period to download. The endpoint's latest certificate
   * does not, and raises the mark so that a stale endpoint's empty page cannot end the range.
   */
  async #probeIfSlow<Page>(
    context: QueryContext,
    lastHeight: bigint,
    page: Promise<Page>,
  ): Promise<Page> {
    if (context.mark >= lastHeight || this.#endpoints.urls.length === 1) return page;
    // A failure of the endpoint or the store also affects the page, which reports it.
    const response = fetchLatest(context).catch(() => undefined);
    const verifyLatest = async (): Promise<void> => {
      const latest = await response;
      if (!latest || latest.height <= this.#highWaterMark) return;
      await this.#raiseHighWaterMark(await verifySingle(this.anchor, latest));
    };
    const timer = setTimeout(() => verifyLatest().catch(() => undefined), PROBE_DELAY_MS);
    return page.finally(() => clearTimeout(timer));
  }

  /** `waitsForMark` tells that `fetchAnswer` itself waits for an endpoint that is behind. */
  async #runQuery<Result>(
    call: Call,
    fetchAnswer: (context: QueryContext) => Promise<Answer<Result>>,
    source?: PreferredSource,
    { waitsForMark = false } = {},
  ): Promise<Result> {
    const mark = await this.#loadHighWaterMark();
    const addMark = (context: RequestContext): QueryContext => ({
      ...context,
      anchor: this.anchor,
      mark,
    });
    const waitForCatchUp = (context: RequestContext): Promise<boolean> =>
      waitForMark(addMark(context)).then(
        () => true,
        () => false,
      );
    return new Selection(
      this.#endpoints,
      call,
      (context) => fetchAnswer(addMark(context)),
      waitsForMark ? undefined : waitForCatchUp,
    ).selectResult(source);
  }

  /** Returns how long the client still holds a fresh certificate; negative if it holds none. */
  #computeFreshDurationMs(): number {
    if (!this.#freshness) return Infinity;
    return this.#highestVerified ? this.#freshness.computeRemainingMs(this.#highestVerified) : -1;
  }

  #parseHeight(value: bigint | number, name: string): bigint {
    const height = parseUint64(value, name);
    if (height < this.anchor.firstHeight) {
      throw new PelagicError(
        "invalid_argument",
        `${name} ${height} is below first_height ${this.anchor.firstHeight}`,
      );
    }
    return height;
  }

  /** Returns the mark, or -1 if there is none. Another process may have raised the stored one. */
  async #loadHighWaterMark(): Promise<bigint> {
    const stored = (await this.#store?.loadHeight(this.anchor.fingerprint)) ?? -1n;
    if (stored > this.#highWaterMark) this.#highWaterMark = stored;
    return this.#highWaterMark;
  }

  #getVerifiedHeight(): bigint {
    return this.#highestVerified?.height ?? -1n;
  }

  /** Raises the mark in memory only. */
  #recordVerified(certificate: FinalCertificate | undefined): void {
    if (!certificate) return;
    if (certificate.height > this.#highWaterMark) this.#highWaterMark = certificate.height;
    if (certificate.height > this.#getVerifiedHeight()) this.#highestVerified = certificate;
  }

  async #raiseHighWaterMark(certificate: FinalCertificate | undefined): Promise<void> {
    if (!certificate) return;
    const { height } = certificate;
    // Concurrent queries must reject stale answers however long the store takes.
    this.#recordVerified(certificate);
    if (height > this.#durableHeight) {
      const mark = this.#highWaterMark;
      await this.#store?.raiseHeight(this.anchor.fingerprint, mark);
      if (mark > this.#durableHeight) this.#durableHeight = mark;
    }
    if (height > (this.#highestStored?.height ?? -1n)) this.#highestStored = certificate;
  }
}
