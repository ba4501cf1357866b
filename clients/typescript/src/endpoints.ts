/** The client's endpoints, with their settings and their record of invalid answers. */
import { fetchResponse } from "#fetch";
import { createWebSocket } from "#web-socket";
import { parseBaseUrl } from "./base-url.ts";
import { parseMilliseconds } from "./encoding.ts";
import { type EndpointFailure, EndpointsError, PelagicError } from "./errors.ts";
import type { Socket } from "./socket-stream.ts";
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
  /** Whether streams try a WebSocket. By default they do, unless that would bypass your own `fetch`. */
  readonly usesWebSocket?: boolean;
  /**
   * Whether every endpoint sends every certificate. The failure of one then delays nothing, instead of
   * up to a second. It is off because it multiplies the download by the number of endpoints. Turn it
   * on where that is cheap, as on a server (`journal/design/client-streams.md`).
   */
  readonly racesEndpoints?: boolean;
}

export class EndpointSet {
  /** Without credentials. */
  readonly urls: readonly string[];
  readonly gracePeriodMs: number;
  readonly timeoutMs: number;
  readonly racesEndpoints: boolean;
  /** The endpoints whose last verified answer was invalid. */
  readonly suspects = new Set<string>();
  readonly #options: EndpointOptions;
  /** By URL, the `Authorization` header. */
  readonly #authorizations: ReadonlyMap<string, string | undefined>;
  /** Whether `fetch` has returned a response without a body stream. It cannot read server-sent events then. */
  #lacksBodyStreams = false;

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
    this.racesEndpoints = options.racesEndpoints ?? false;
    this.#options = options;
  }

  createContext(endpoint: string, signal: AbortSignal): RequestContext {
    return {
      endpoint,
      authorization: this.#authorizations.get(endpoint),
      signal,
      fetch: async (url, options) => {
        const response = await (this.#options.fetch ?? fetchResponse)(url, options);
        this.#lacksBodyStreams ||= response.body === undefined;
        return response;
      },
      timeoutMs: this.timeoutMs,
    };
  }

  /** Returns a connecting WebSocket for `path`, unless the options or the platform rule that out. */
  openSocket({ endpoint, authorization }: RequestContext, path: string): Socket | undefined {
    const { fetch, usesWebSocket = !fetch || this.#lacksBodyStreams } = this.#options;
    if (!usesWebSocket) return undefined;
    try {
      return createWebSocket(endpoint.replace(/^http/, "ws") + path, authorization);
    } catch {
      // A browser refuses some URLs at once, such as `ws:` on a secure page. `fetch` reports why.
      return undefined;
    }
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
