/** The client's endpoints, with their settings and their record of invalid answers. */
import { fetchResponse } from "#fetch";
import { parseBaseUrl } from "./base-url.ts";
import { parseMilliseconds } from "./encoding.ts";
import { type EndpointFailure, EndpointsError, PelagicError } from "./errors.ts";
import type { RequestContext } from "./transport.ts";

const DEFAULT_TIMEOUT_MS = 10_000;
/** Allows for the TCP and TLS handshakes and one request, at a round trip of 250 ms. */
const DEFAULT_GRACE_PERIOD_MS = 750;

export interface EndpointOptions {
  /** Base URLs of nodes or relays, without `/v1`. `USER:PASSWORD@` is Basic authentication. */
  readonly endpoints: readonly string[];
  /** The limit on each 4 KiB of a response, and on a stream's next certificate. Default 10,000. */
  readonly timeoutMs?: number;
  /** How long after a request other endpoints may improve on a possibly stale answer. Default 750. */
  readonly gracePeriodMs?: number;
  /** Receives each rejected response, including those that another endpoint compensates for. */
  readonly onEndpointFailure?: (failure: EndpointFailure) => void;
  readonly fetch?: typeof fetch;
}

export class EndpointSet {
  /** Without credentials. */
  readonly urls: readonly string[];
  readonly gracePeriodMs: number;
  readonly timeoutMs: number;
  /** The endpoints whose last verified answer was invalid. */
  readonly suspects = new Set<string>();
  readonly #options: EndpointOptions;
  /** By URL, the `Authorization` header. */
  readonly #authorizations: ReadonlyMap<string, string | undefined>;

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
    this.timeoutMs = parseMilliseconds(timeoutMs ?? DEFAULT_TIMEOUT_MS, "timeoutMs");
    this.#options = options;
  }

  createContext(endpoint: string, signal: AbortSignal): RequestContext {
    return {
      endpoint,
      authorization: this.#authorizations.get(endpoint),
      signal,
      fetch: this.#options.fetch ?? fetchResponse,
      timeoutMs: this.timeoutMs,
    };
  }

  /** Passes `error` to `onEndpointFailure`. Rethrows an error that the endpoint did not cause. */
  reportFailure(endpoint: string, error: unknown): EndpointFailure {
    if (!(error instanceof PelagicError)) throw error;
    this.#options.onEndpointFailure?.({ endpoint, error });
    return { endpoint, error };
  }

  /** Returns an error that lists `failures` in the order of the endpoints. */
  createError(failures: readonly EndpointFailure[]): EndpointsError {
    return new EndpointsError(
      this.urls.flatMap((url) => failures.filter(({ endpoint }) => endpoint === url).slice(-1)),
    );
  }
}
