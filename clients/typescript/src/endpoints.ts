/**
 * Sends each request to all endpoints at once, and selects the best valid answer.
 *
 * A *conclusive* answer, such as the requested certificate, cannot be improved on, and ends the
 * request. Any other, such as "not final" or "this is the latest", may come from a stale or
 * dishonest endpoint, so the remaining endpoints get a grace period to provide a better one.
 * Answers are verified one at a time, best first, so agreeing endpoints cost one verification.
 */
import { parseBaseUrl } from "./base-url.ts";
import { parseMilliseconds } from "./encoding.ts";
import { type EndpointFailure, EndpointsError, PelagicError } from "./errors.ts";
import { applyJitter, Condition, MAX_RETRY_DELAY_MS, sleep } from "./scheduling.ts";
import type { RequestContext } from "./transport.ts";

const DEFAULT_TIMEOUT_MS = 10_000;
/** Allows for the TCP and TLS handshakes and one request, at a round trip of 250 ms. */
const DEFAULT_GRACE_PERIOD_MS = 750;

export interface EndpointOptions {
  /** Base URLs of nodes or relays, without `/v1`. `USER:PASSWORD@` is Basic authentication. */
  readonly endpoints: readonly string[];
  /** The limit on one request, and on the wait for a stream's next certificate. Default 10,000. */
  readonly timeoutMs?: number;
  /** How long other endpoints may take to improve on an answer that may be stale. Default 750. */
  readonly gracePeriodMs?: number;
  /** Receives each rejected response, including those that another endpoint compensates for. */
  readonly onEndpointFailure?: (failure: EndpointFailure) => void;
  readonly fetch?: typeof fetch;
}

/** One endpoint's unverified answer. */
export interface Answer<Result> {
  /** Orders the answers to one request; the highest is the best. */
  readonly rank: bigint;
  readonly isConclusive: boolean;
  /** Returns the result, or throws a `PelagicError`. `isSuspect` tells that this is likely. */
  verifyResult(isSuspect: boolean): Promise<Result>;
}

/** The state that the requests of one client method share. */
export class Call {
  readonly signal: AbortSignal | undefined;
  /** The endpoints that are behind or have missed a grace period, and get no further one. */
  readonly lateEndpoints = new Set<string>();
  /** Whether to ask an unavailable endpoint again, without waiting for the others to fail too. */
  readonly retriesUnavailable: boolean;

  constructor(signal: AbortSignal | undefined, { retriesUnavailable = false } = {}) {
    this.retriesUnavailable = retriesUnavailable;
    this.signal = signal;
  }
}

export class EndpointSet {
  /** Without credentials. */
  readonly urls: readonly string[];
  readonly gracePeriodMs: number;
  readonly #options: EndpointOptions;
  readonly #timeoutMs: number;
  /** By URL, the `Authorization` header. */
  readonly #authorizations: ReadonlyMap<string, string | undefined>;
  /** The endpoints whose last verified answer was invalid. Their answers are never conclusive. */
  readonly #suspects = new Set<string>();

  constructor(options: EndpointOptions) {
    const { endpoints, timeoutMs, gracePeriodMs } = options;
    if (!Array.isArray(endpoints) || endpoints.length === 0) {
      throw new PelagicError("invalid_argument", "endpoints must be an array of at least one URL");
    }
    this.#authorizations = new Map(endpoints.map(parseBaseUrl));
    this.urls = [...this.#authorizations.keys()];
    this.gracePeriodMs = parseMilliseconds(
      gracePeriodMs ?? DEFAULT_GRACE_PERIOD_MS,
      "gracePeriodMs",
      0,
    );
    this.#timeoutMs = parseMilliseconds(timeoutMs ?? DEFAULT_TIMEOUT_MS, "timeoutMs");
    this.#options = options;
  }

  createContext(endpoint: string, signal: AbortSignal): RequestContext {
    return {
      endpoint,
      authorization: this.#authorizations.get(endpoint),
      signal,
      fetch: this.#options.fetch ?? fetch,
      timeoutMs: this.#timeoutMs,
    };
  }

  /** Passes `error` to `onEndpointFailure`. Rethrows an error that the endpoint did not cause. */
  reportFailure(endpoint: string, error: unknown): EndpointFailure {
    if (!(error instanceof PelagicError)) throw error;
    this.#options.onEndpointFailure?.({ endpoint, error });
    return { endpoint, error };
  }

  /**
   * Returns the result of the best valid answer. `fetchAnswer` throws `not_final` for an endpoint
   * that has no result yet, which is an inconclusive answer below all others.
   */
  async selectAnswer<Result>(
    call: Call,
    fetchAnswer: (context: RequestContext) => Promise<Answer<Result>>,
  ): Promise<Result> {
    call.signal?.throwIfAborted();
    const requests = new ConcurrentRequests(this.urls, (endpoint, signal) =>
      this.#sendRequest(call, this.createContext(endpoint, signal), fetchAnswer),
    );
    const failures: EndpointFailure[] = [];
    let graceDeadlineMs = Infinity;
    try {
      for (;;) {
        call.signal?.throwIfAborted();
        for (const [endpoint, error] of requests.errors.splice(0)) {
          failures.push(
            isNotFinal(error) ? { endpoint, error } : this.reportFailure(endpoint, error),
          );
        }
        const answers = this.#sortAnswers(requests.responses);
        const hasAnswer = answers.length > 0 || failures.some(({ error }) => isNotFinal(error));
        const nowMs = performance.now();
        graceDeadlineMs = hasAnswer
          ? Math.min(graceDeadlineMs, nowMs + this.gracePeriodMs)
          : Infinity;

        const conclusive = answers.find(
          ([endpoint, { isConclusive }]) => isConclusive && !this.#suspects.has(endpoint),
        );
        if (!conclusive) {
          const awaited = requests
            .listPending()
            .filter((endpoint) => !(hasAnswer && call.lateEndpoints.has(endpoint)));
          if (awaited.length > 0 && nowMs < graceDeadlineMs) {
            await requests.completion.waitForNotification(graceDeadlineMs - nowMs, call.signal);
            continue;
          }
          failures.push(...awaited.map((endpoint) => this.#reportLateEndpoint(call, endpoint)));
        }

        const selected = conclusive ?? answers[0];
        if (!selected) throw this.createError(failures);
        const [endpoint, answer] = selected;
        requests.responses.delete(endpoint);
        try {
          const result = await answer.verifyResult(this.#suspects.has(endpoint));
          this.#suspects.delete(endpoint);
          return result;
        } catch (error) {
          this.#suspects.add(endpoint);
          failures.push(this.reportFailure(endpoint, error));
        }
      }
    } finally {
      requests.abortPending();
    }
  }

  /** Returns an error that lists `failures` in the order of the endpoints. */
  createError(failures: readonly EndpointFailure[]): EndpointsError {
    return new EndpointsError(
      this.urls.flatMap((url) => failures.filter(({ endpoint }) => endpoint === url).slice(-1)),
    );
  }

  async #sendRequest<Response>(
    call: Call,
    context: RequestContext,
    fetchAnswer: (context: RequestContext) => Promise<Response>,
  ): Promise<Response> {
    const deadlineMs = performance.now() + this.#timeoutMs;
    for (;;) {
      try {
        return await fetchAnswer(context);
      } catch (error) {
        const isUnavailable =
          error instanceof PelagicError && ["request_failed", "http_status"].includes(error.code);
        if (!call.retriesUnavailable || !isUnavailable || performance.now() > deadlineMs)
          throw error;
        this.reportFailure(context.endpoint, error);
        call.lateEndpoints.add(context.endpoint);
      }
      await sleep(applyJitter(MAX_RETRY_DELAY_MS), context.signal);
    }
  }

  #sortAnswers<Result>(answers: Map<string, Answer<Result>>): [string, Answer<Result>][] {
    const getPenalty = (endpoint: string): number => Number(this.#suspects.has(endpoint));
    return [...answers].sort(
      ([leftEndpoint, left], [rightEndpoint, right]) =>
        Number(right.rank - left.rank) || getPenalty(leftEndpoint) - getPenalty(rightEndpoint),
    );
  }

  #reportLateEndpoint(call: Call, endpoint: string): EndpointFailure {
    call.lateEndpoints.add(endpoint);
    const message = `no response within ${this.gracePeriodMs} ms of another endpoint's`;
    return this.reportFailure(endpoint, new PelagicError("timeout", message));
  }
}

/** One request per endpoint, with the outcomes that have arrived. */
class ConcurrentRequests<Response> {
  readonly responses = new Map<string, Response>();
  readonly errors: [endpoint: string, error: unknown][] = [];
  readonly completion = new Condition();
  readonly #pending = new Map<string, AbortController>();

  constructor(
    endpoints: readonly string[],
    sendRequest: (endpoint: string, signal: AbortSignal) => Promise<Response>,
  ) {
    for (const endpoint of endpoints) {
      const controller = new AbortController();
      this.#pending.set(endpoint, controller);
      void this.#recordOutcome(endpoint, sendRequest(endpoint, controller.signal));
    }
  }

  listPending(): string[] {
    return [...this.#pending.keys()];
  }

  abortPending(): void {
    for (const controller of this.#pending.values()) controller.abort();
  }

  async #recordOutcome(endpoint: string, response: Promise<Response>): Promise<void> {
    try {
      this.responses.set(endpoint, await response);
    } catch (error) {
      this.errors.push([endpoint, error]);
    }
    this.#pending.delete(endpoint);
    this.completion.notifyWaiter();
  }
}

export function isNotFinal(error: unknown): error is PelagicError {
  return error instanceof PelagicError && error.code === "not_final";
}
