/**
 * The verifying HTTP client.
 *
 * Invariants:
 * - Every returned certificate is final and verified under the pinned anchor. Only the `encoded`
 *   field of a response is read, so no unsigned field reaches the caller.
 * - The high-water mark is stored before the certificate that raised it is returned.
 * - `getLatest` never returns a height below one that the client returned earlier.
 */
import { TrustAnchor, type TrustAnchorJson } from "./anchor.ts";
import { type FinalCertificate, verifyFinalCertificates } from "./certificate.ts";
import { getProperty, parseUint64 } from "./encoding.ts";
import { type EndpointFailure, EndpointsError, PelagicError } from "./errors.ts";
import type { HighWaterMarkStore } from "./high-water-mark.ts";
import {
  fetchJson,
  MAX_CERTIFICATE_JSON_LENGTH,
  type RequestContext,
  streamJson,
} from "./transport.ts";

const DEFAULT_TIMEOUT_MS = 10_000;
const MAX_TIMEOUT_MS = 2 ** 31 - 1;
/** Certificates per range request. It also bounds how long verification blocks the event loop. */
const PAGE_SIZE = 100;
const MIN_RETRY_DELAY_MS = 100;
const MAX_RETRY_DELAY_MS = 5000;

export interface ClientOptions {
  /** The pinned trust anchor. Obtain it out of band, never from an endpoint. */
  readonly anchor: TrustAnchor | TrustAnchorJson | string;
  /** Base URLs of nodes or relays, in order of preference. */
  readonly endpoints: readonly string[];
  /** Persists the high-water mark. Without a store, the mark lasts as long as the client. */
  readonly store?: HighWaterMarkStore;
  /** The limit on one request, and on the wait for a stream's next certificate. Default 10,000. */
  readonly timeoutMs?: number;
  /** Receives each rejected response, including those that failover or `watch` recovers from. */
  readonly onEndpointFailure?: (failure: EndpointFailure) => void;
  readonly fetch?: typeof fetch;
}

export interface RequestOptions {
  readonly signal?: AbortSignal;
}

export interface WatchOptions extends RequestOptions {
  /** The first height to yield. Default: the latest final height. */
  readonly from?: bigint | number;
}

export class PelagicClient {
  readonly anchor: TrustAnchor;
  readonly #options: ClientOptions;
  readonly #endpoints: readonly string[];
  readonly #timeoutMs: number;
  #preferredIndex = 0;
  #highWaterMark = -1n;
  #highestReturned: FinalCertificate | undefined;

  constructor(options: ClientOptions) {
    const { anchor, endpoints, timeoutMs = DEFAULT_TIMEOUT_MS } = options;
    this.anchor = anchor instanceof TrustAnchor ? anchor : new TrustAnchor(anchor);
    if (!Array.isArray(endpoints) || endpoints.length === 0) {
      throw new PelagicError("invalid_argument", "endpoints must be an array of at least one URL");
    }
    if (!(timeoutMs >= 1 && timeoutMs <= MAX_TIMEOUT_MS)) {
      throw new PelagicError(
        "invalid_argument",
        `timeoutMs is ${timeoutMs}, expected 1 to ${MAX_TIMEOUT_MS}`,
      );
    }
    this.#endpoints = endpoints.map(normalizeEndpoint);
    this.#timeoutMs = timeoutMs;
    this.#options = options;
  }

  /** Returns the certificate of `height`. The error code is `not_final` if there is none yet. */
  async getCertificate(
    height: bigint | number,
    { signal }: RequestOptions = {},
  ): Promise<FinalCertificate> {
    const expectedHeight = this.#parseHeight(height, "height");
    const mark = await this.#loadHighWaterMark();
    const certificate = await this.#tryEndpoints(signal, async (context) => {
      const path = `/v1/certificates/${expectedHeight}`;
      const json = await fetchJson(context, path, MAX_CERTIFICATE_JSON_LENGTH);
      if (json === undefined) throw createMissingError(expectedHeight, mark);
      return this.#verifySequence([json], expectedHeight)[0] as FinalCertificate;
    });
    await this.#raiseHighWaterMark(certificate);
    return certificate;
  }

  /** Returns the highest final certificate that an endpoint has, never one below the mark. */
  async getLatest({ signal }: RequestOptions = {}): Promise<FinalCertificate> {
    const mark = await this.#loadHighWaterMark();
    const certificate = await this.#tryEndpoints(signal, async (context) => {
      const path = `/v1/certificates/latest${mark < 0n ? "" : `?min_height=${mark}`}`;
      const json = await fetchJson(context, path, MAX_CERTIFICATE_JSON_LENGTH);
      if (json === undefined) throw createMissingError(this.anchor.firstHeight, mark);
      const latest = this.#verifySequence([json], undefined)[0] as FinalCertificate;
      if (latest.height < mark) {
        throw new PelagicError(
          "stale_response",
          `latest height ${latest.height} is below high-water mark ${mark}`,
        );
      }
      return latest;
    });
    await this.#raiseHighWaterMark(certificate);
    // A concurrent call may have returned a higher certificate in the meantime.
    return this.#highestReturned ?? certificate;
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
    const mark = await this.#loadHighWaterMark();
    const range: FinalCertificate[] = [];
    try {
      while (range.length < limit) {
        const height = firstHeight + BigInt(range.length);
        const pageSize = Math.min(limit - range.length, PAGE_SIZE);
        const page = await this.#tryEndpoints(signal, async (context) => {
          const entries = await fetchPage(context, height, pageSize);
          if (entries.length === 0) throw createMissingError(height, mark);
          return this.#verifySequence(entries, height, range.at(-1));
        });
        range.push(...page);
      }
    } catch (error) {
      if (!(error instanceof EndpointsError && error.code === "not_final")) throw error;
    }
    const last = range.at(-1);
    if (last) await this.#raiseHighWaterMark(last);
    return range;
  }

  /**
   * Yields every height in order, without a gap or repeat. After a failure it resumes on the next
   * endpoint, indefinitely. It throws only if the store fails or `signal` aborts.
   */
  async *watch({ from, signal }: WatchOptions = {}): AsyncGenerator<FinalCertificate, never> {
    let nextHeight = from === undefined ? undefined : this.#parseHeight(from, "from");
    let parent: FinalCertificate | undefined;
    let retryDelayMs = MIN_RETRY_DELAY_MS;
    for (;;) {
      const index = this.#preferredIndex;
      try {
        if (nextHeight === undefined) {
          parent = await this.getLatest({ signal });
          nextHeight = parent.height + 1n;
          yield parent;
          continue;
        }
        const path = `/v1/certificates/stream?from=${nextHeight}`;
        for await (const events of streamJson(this.#createContext(index, signal), path)) {
          const certificates = this.#verifySequence(events, nextHeight, parent);
          parent = certificates.at(-1) as FinalCertificate;
          nextHeight = parent.height + 1n;
          retryDelayMs = MIN_RETRY_DELAY_MS;
          await this.#raiseHighWaterMark(parent);
          for (const certificate of certificates) {
            signal?.throwIfAborted();
            yield certificate;
          }
        }
      } catch (error) {
        // `getLatest` has already recorded the failures in an `EndpointsError`.
        if (!(error instanceof EndpointsError)) this.#recordFailure(index, error);
      }
      // Jitter spreads out the subscribers of an endpoint that has failed.
      await sleep(retryDelayMs * (0.5 + Math.random() / 2), signal);
      retryDelayMs = Math.min(retryDelayMs * 2, MAX_RETRY_DELAY_MS);
    }
  }

  /** Runs `request` on each endpoint in turn, from the preferred one, until it succeeds. */
  async #tryEndpoints<Result>(
    signal: AbortSignal | undefined,
    request: (context: RequestContext) => Promise<Result>,
  ): Promise<Result> {
    const failures: EndpointFailure[] = [];
    const firstIndex = this.#preferredIndex;
    for (let offset = 0; offset < this.#endpoints.length; offset++) {
      const index = (firstIndex + offset) % this.#endpoints.length;
      try {
        return await request(this.#createContext(index, signal));
      } catch (error) {
        failures.push(this.#recordFailure(index, error));
      }
    }
    throw new EndpointsError(failures);
  }

  /** Prefers the endpoint after `index`. Rethrows an error that the endpoint did not cause. */
  #recordFailure(index: number, error: unknown): EndpointFailure {
    if (!(error instanceof PelagicError)) throw error;
    const failure = { endpoint: this.#endpoints[index] as string, error };
    this.#preferredIndex = (index + 1) % this.#endpoints.length;
    if (error.code !== "not_final") this.#options.onEndpointFailure?.(failure);
    return failure;
  }

  #createContext(index: number, signal: AbortSignal | undefined): RequestContext {
    const endpoint = this.#endpoints[index] as string;
    return { endpoint, signal, fetch: this.#options.fetch ?? fetch, timeoutMs: this.#timeoutMs };
  }

  /** Verifies that `entries` are final, contiguous from `firstHeight` and descend from `parent`. */
  #verifySequence(
    entries: readonly unknown[],
    firstHeight: bigint | undefined,
    parent?: FinalCertificate,
  ): FinalCertificate[] {
    const certificates = verifyFinalCertificates(this.anchor, entries.map(getEncodedField));
    for (const [index, { height, parentHash }] of certificates.entries()) {
      const expectedHeight = (firstHeight ?? height) + BigInt(index);
      if (height !== expectedHeight) {
        throw new PelagicError(
          "unexpected_height",
          `height is ${height}, expected ${expectedHeight}`,
        );
      }
      const expectedHash = (certificates[index - 1] ?? parent)?.blockHash ?? parentHash;
      if (parentHash !== expectedHash) {
        throw new PelagicError(
          "parent_mismatch",
          `parent_hash at height ${height} is ${parentHash}, expected ${expectedHash}`,
        );
      }
    }
    return certificates;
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
    const stored = (await this.#options.store?.loadHeight(this.anchor.fingerprint)) ?? -1n;
    if (stored > this.#highWaterMark) this.#highWaterMark = stored;
    return this.#highWaterMark;
  }

  async #raiseHighWaterMark(certificate: FinalCertificate): Promise<void> {
    const { height } = certificate;
    if (height > this.#highWaterMark) {
      await this.#options.store?.raiseHeight(this.anchor.fingerprint, height);
    }
    if (height > this.#highWaterMark) this.#highWaterMark = height;
    if (height > (this.#highestReturned?.height ?? -1n)) this.#highestReturned = certificate;
  }
}

async function fetchPage(context: RequestContext, from: bigint, limit: number): Promise<unknown[]> {
  const path = `/v1/certificates?from=${from}&limit=${limit}`;
  const json = await fetchJson(context, path, limit * MAX_CERTIFICATE_JSON_LENGTH);
  const entries = json === undefined ? [] : getProperty(json, "certificates");
  if (!Array.isArray(entries) || entries.length > limit) {
    throw new PelagicError(
      "malformed_response",
      `certificates is not an array of at most ${limit} entries`,
    );
  }
  return entries;
}

function getEncodedField(json: unknown): string {
  const encoded = getProperty(json, "encoded");
  if (typeof encoded !== "string") {
    throw new PelagicError("malformed_response", "encoded is missing or not a string");
  }
  return encoded;
}

/** An endpoint may lack only heights above the high-water mark. */
function createMissingError(height: bigint, mark: bigint): PelagicError {
  return height > mark
    ? new PelagicError("not_final", `height ${height} is not final yet`)
    : new PelagicError(
        "stale_response",
        `height ${height} is missing, but the high-water mark is ${mark}`,
      );
}

function normalizeEndpoint(endpoint: string): string {
  if (!/^https?:\/\/[^?#]+$/i.test(endpoint) || !URL.canParse(endpoint)) {
    throw new PelagicError(
      "invalid_argument",
      `endpoint ${JSON.stringify(endpoint)} is not an http or https URL without a query`,
    );
  }
  return new URL(endpoint).href.replace(/\/+$/, "");
}

function sleep(durationMs: number, signal: AbortSignal | undefined): Promise<void> {
  signal?.throwIfAborted();
  // The request that follows an interrupted sleep throws the abort reason.
  return new Promise((resolve) => {
    const finishSleep = (): void => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finishSleep);
      resolve();
    };
    const timer = setTimeout(finishSleep, durationMs);
    signal?.addEventListener("abort", finishSleep);
  });
}
