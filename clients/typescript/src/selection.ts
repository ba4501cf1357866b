/**
 * Sends one request to the endpoints, and selects the best valid answer.
 *
 * A *conclusive* answer, such as the requested certificate, cannot be improved on, and ends the
 * request. Any other, such as "not final" or "this is the latest", may come from a stale or
 * dishonest endpoint, so the remaining endpoints get a grace period to provide a better one.
 * Answers are verified during that wait, best first, so agreeing endpoints cost one verification.
 * An endpoint whose answer ends below the high-water mark is asked again when it has caught up.
 */
import type { EndpointSet } from "./endpoints.ts";
import { type EndpointFailure, PelagicError } from "./errors.ts";
import { Backoff, Condition, RunningClock, sleep } from "./scheduling.ts";
import { getErrorField, isOverload, type RequestContext } from "./transport.ts";

const MIN_HEDGE_DELAY_MS = 100;
/** For how long a stale answer is requested again, unless `timeoutMs` is shorter. */
const MAX_STALE_RETRY_DURATION_MS = 5000;
const STALE_RETRY_DELAYS_MS = { minimum: 10, maximum: 160 };

/** One endpoint's unverified answer. */
export interface Answer<Result> {
  /** Orders the answers to one request; the highest is the best. */
  readonly rank: bigint;
  readonly isConclusive: boolean;
  /** Whether a better answer is known to exist. This one then starts no grace period. */
  readonly isIncomplete?: boolean;
  /** Returns the result, or throws a `PelagicError`. `isSuspect` tells that this is likely. */
  verifyResult(isSuspect: boolean): Promise<Result>;
}

/** Throws `not_final` for an endpoint without a result, which is an answer below all others. */
type AnswerFetcher<Result> = (context: RequestContext) => Promise<Answer<Result>>;

/** Returns whether the endpoint has reached the high-water mark, after waiting for that. */
type CatchUpWaiter = (context: RequestContext) => Promise<boolean>;

interface Response<Result> {
  readonly endpoint: string;
  readonly answer: Answer<Result>;
  readonly receivedAtMs: number;
}

/** The state that the requests of one client method share. */
export class Call {
  readonly signal: AbortSignal | undefined;
  /** The endpoints that are behind or have missed a grace period, and get no further one. */
  readonly lateEndpoints = new Set<string>();
  /** Until then, an unavailable endpoint is asked again, without waiting for the others to fail too. */
  readonly retryDeadlineMs: number;

  constructor(signal: AbortSignal | undefined, { retryDeadlineMs = -Infinity } = {}) {
    this.retryDeadlineMs = retryDeadlineMs;
    this.signal = signal;
  }
}

/**
 * The winner of the last race for a large answer. It is the only endpoint asked for twice the time
 * that it needed then, so that a slow local link carries one copy.
 */
export class PreferredSource {
  endpoint: string | undefined;
  hedgeDelayMs = 0;

  recordRace(endpoint: string, durationMs: number): void {
    this.endpoint = endpoint;
    this.hedgeDelayMs = 2 * (MIN_HEDGE_DELAY_MS + Math.max(durationMs, 0));
  }
}

export class Selection<Result> {
  readonly #endpoints: EndpointSet;
  readonly #call: Call;
  readonly #fetchAnswer: AnswerFetcher<Result>;
  readonly #waitForCatchUp: CatchUpWaiter | undefined;
  /** All times of the selection are on this clock. */
  readonly #clock = new RunningClock();
  readonly #completion = new Condition();
  readonly #pending = new Map<string, AbortController>();
  readonly #unverified = new Set<Response<Result>>();
  readonly #errors: [endpoint: string, error: unknown][] = [];
  readonly #failures: EndpointFailure[] = [];
  /** The endpoints that were asked again after a failure. Nothing waits for them. */
  readonly #recheckedEndpoints = new Set<string>();
  /** The endpoints that have answered from behind the mark. They get no grace period. */
  readonly #trailingEndpoints = new Set<string>();
  #best: { rank: bigint; result: Result } | undefined;
  /** When every endpoint had been asked. */
  #raceStartMs = Infinity;
  #firstAnswerMs = Infinity;

  constructor(
    endpoints: EndpointSet,
    call: Call,
    fetchAnswer: AnswerFetcher<Result>,
    waitForCatchUp?: CatchUpWaiter,
  ) {
    this.#waitForCatchUp = waitForCatchUp;
    this.#endpoints = endpoints;
    this.#call = call;
    this.#fetchAnswer = fetchAnswer;
  }

  /** Returns the result of the best valid answer. By default, it asks all endpoints at once. */
  async selectResult(source = new PreferredSource()): Promise<Result> {
    const { signal } = this.#call;
    const { endpoint: preferredEndpoint } = source;
    // Only a download that keeps progressing lasts this long.
    const recheckIntervalMs = 2 * this.#endpoints.timeoutMs;
    let recheckAtMs = this.#clock.measureTimeMs() + recheckIntervalMs;
    let hedgeAtMs = this.#clock.measureTimeMs() + source.hedgeDelayMs;
    try {
      signal?.throwIfAborted();
      if (preferredEndpoint) void this.#runRequest(preferredEndpoint);
      for (;;) {
        signal?.throwIfAborted();
        this.#reportErrors();
        const nowMs = this.#clock.measureTimeMs();
        const hasConclusive = [...this.#unverified].some(({ answer }) => answer.isConclusive);
        const isPreferredPending = this.#pending.size > 0 && this.#trailingEndpoints.size === 0;
        if (hedgeAtMs < Infinity && (isPreferredPending ? nowMs >= hedgeAtMs : !hasConclusive)) {
          hedgeAtMs = Infinity;
          this.#raceStartMs = nowMs;
          for (const url of this.#endpoints.urls)
            if (url !== preferredEndpoint) void this.#runRequest(url);
        }
        const response = this.#selectUnverified(nowMs);
        if (response) {
          const best = await this.#verifyResponse(response);
          if (!best || !response.answer.isConclusive) continue;
          if (hedgeAtMs === Infinity)
            source.recordRace(response.endpoint, response.receivedAtMs - this.#raceStartMs);
          return best.result;
        }
        const graceEndMs = this.#computeGraceEndMs();
        if (nowMs >= graceEndMs || this.#listAwaited().length === 0) return this.#finishSelection();
        if (nowMs >= recheckAtMs) {
          recheckAtMs = nowMs + recheckIntervalMs;
          this.#recheckFailedEndpoints();
        }
        const timesMs = [hedgeAtMs, graceEndMs, recheckAtMs, this.#computeSuspectTimeMs()];
        const wakeAtMs = Math.min(...timesMs.filter((timeMs) => timeMs > nowMs));
        await this.#completion.waitForNotification(wakeAtMs - this.#clock.measureTimeMs(), signal);
      }
    } finally {
      this.#clock.stopTimer();
      for (const controller of this.#pending.values()) controller.abort();
    }
  }

  /** Returns the response to verify now, if any can improve on the best valid one. */
  #selectUnverified(nowMs: number): Response<Result> | undefined {
    const best = this.#best;
    const candidates = [...this.#unverified]
      .filter(({ answer }) => !best || answer.rank > best.rank)
      .sort((left, right) => Number(right.answer.rank - left.answer.rank));
    // A suspect waits for the others' first answer, and cannot delay a valid one.
    const admitsSuspects = best
      ? nowMs < this.#computeGraceEndMs()
      : nowMs >= this.#computeSuspectTimeMs() || this.#listAwaited().length === 0;
    return (
      candidates.find(({ endpoint }) => !this.#endpoints.suspects.has(endpoint)) ??
      (admitsSuspects ? candidates[0] : undefined)
    );
  }

  async #verifyResponse(response: Response<Result>): Promise<{ result: Result } | undefined> {
    const { endpoint, answer, receivedAtMs } = response;
    const { suspects } = this.#endpoints;
    // After one forgery, the next response by rank is likely another.
    const isSuspect =
      suspects.has(endpoint) || this.#failures.some((failure) => suspects.has(failure.endpoint));
    this.#unverified.delete(response);
    try {
      this.#best = {
        rank: answer.rank,
        result: await answer.verifyResult(isSuspect),
      };
      suspects.delete(endpoint);
      if (!answer.isIncomplete) this.#firstAnswerMs = Math.min(this.#firstAnswerMs, receivedAtMs);
      return this.#best;
    } catch (error) {
      const failure = this.#endpoints.reportFailure(endpoint, error);
      if (failure.error.code !== "too_old") suspects.add(endpoint);
      this.#failures.push(failure);
      return undefined;
    }
  }

  /**
   * The grace period runs from the request, but a slow first answer suggests a slow local link, so
   * the others get as long again.
   */
  #computeGraceEndMs(): number {
    if (this.#firstAnswerMs === Infinity) return Infinity;
    const { gracePeriodMs } = this.#endpoints;
    const answerMs = Math.max(this.#firstAnswerMs - this.#raceStartMs, 0);
    return (
      this.#raceStartMs + Math.max(gracePeriodMs, answerMs + Math.min(answerMs, gracePeriodMs))
    );
  }

  #computeSuspectTimeMs(): number {
    return Math.min(this.#firstAnswerMs, this.#raceStartMs + this.#endpoints.gracePeriodMs);
  }

  #listAwaited(): string[] {
    const hasAnswer = this.#firstAnswerMs < Infinity;
    return [...this.#pending.keys()].filter(
      (endpoint) =>
        !this.#recheckedEndpoints.has(endpoint) &&
        !(
          hasAnswer &&
          (this.#call.lateEndpoints.has(endpoint) || this.#trailingEndpoints.has(endpoint))
        ),
    );
  }

  #reportErrors(): void {
    for (const [endpoint, error] of this.#errors.splice(0)) {
      this.#failures.push(
        isNotFinal(error) ? { endpoint, error } : this.#endpoints.reportFailure(endpoint, error),
      );
    }
  }

  #recheckFailedEndpoints(): void {
    for (const { endpoint } of this.#failures) {
      if (this.#pending.has(endpoint)) continue;
      this.#recheckedEndpoints.add(endpoint);
      void this.#runRequest(endpoint);
    }
  }

  #finishSelection(): Result {
    for (const endpoint of this.#listAwaited()) {
      this.#call.lateEndpoints.add(endpoint);
      const message = `no response within gracePeriodMs ${this.#endpoints.gracePeriodMs}`;
      this.#failures.push(
        this.#endpoints.reportFailure(endpoint, new PelagicError("timeout", message)),
      );
    }
    if (!this.#best) throw this.#endpoints.createError(this.#failures);
    return this.#best.result;
  }

  async #runRequest(endpoint: string): Promise<void> {
    const controller = new AbortController();
    this.#pending.set(endpoint, controller);
    const context = this.#endpoints.createContext(endpoint, controller.signal);
    const outcome = await this.#recordAnswer(context);
    if (outcome !== "finished") {
      this.#trailingEndpoints.add(endpoint);
      this.#completion.notifyWaiter();
      await this.#retryRequest(context, outcome === "stale");
    }
    this.#pending.delete(endpoint);
    this.#completion.notifyWaiter();
  }

  /**
   * A balancer can pass the wait to one server and the request to another, which is still stale. Each
   * further request may reach a current server, and a lagging one catches up meanwhile.
   */
  async #retryRequest(context: RequestContext, isStale: boolean): Promise<void> {
    const deadlineMs = performance.now() + Math.min(context.timeoutMs, MAX_STALE_RETRY_DURATION_MS);
    if (!(await this.#waitForCatchUp?.(context)) && !isStale) return;
    let delayMs = STALE_RETRY_DELAYS_MS.minimum;
    while (
      !context.signal.aborted &&
      (await this.#recordAnswer(context)) === "stale" &&
      performance.now() < deadlineMs
    ) {
      await sleep(delayMs, context.signal).catch(() => undefined);
      delayMs = Math.min(2 * delayMs, STALE_RETRY_DELAYS_MS.maximum);
    }
  }

  /** Records the endpoint's answer or error, and returns how that shows it to be behind the mark. */
  async #recordAnswer(context: RequestContext): Promise<"finished" | "incomplete" | "stale"> {
    const { endpoint } = context;
    try {
      const answer = await this.#fetchWithRetries(context);
      this.#unverified.add({ endpoint, answer, receivedAtMs: this.#clock.measureTimeMs() });
      return answer.isIncomplete ? "incomplete" : "finished";
    } catch (error) {
      if (isNotFinal(error))
        this.#firstAnswerMs = Math.min(this.#firstAnswerMs, this.#clock.measureTimeMs());
      const isStale =
        (error instanceof PelagicError && error.code === "stale_response") ||
        getErrorField(error, "code") === "behind_min_height";
      if (!isStale || !this.#trailingEndpoints.has(endpoint)) this.#errors.push([endpoint, error]);
      return isStale ? "stale" : "finished";
    }
  }

  async #fetchWithRetries(context: RequestContext): Promise<Answer<Result>> {
    const deadlineMs = Math.min(performance.now() + context.timeoutMs, this.#call.retryDeadlineMs);
    const backoff = new Backoff();
    for (;;) {
      try {
        return await this.#fetchAnswer(context);
      } catch (error) {
        const isUnavailable =
          error instanceof PelagicError && ["request_failed", "http_status"].includes(error.code);
        if (!isUnavailable || performance.now() > deadlineMs) throw error;
        this.#endpoints.reportFailure(context.endpoint, error);
        this.#call.lateEndpoints.add(context.endpoint);
        await sleep(backoff.takeDelayMs(isOverload(error)), context.signal);
      }
    }
  }
}

export function isNotFinal(error: unknown): error is PelagicError {
  return error instanceof PelagicError && error.code === "not_final";
}
