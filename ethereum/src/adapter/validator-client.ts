/** The requests that a chain node makes to its own validator, whose answers it trusts. */
import { LRUCache } from "lru-cache";
import type { TrustAnchorJson } from "pelagic-client";
import { withTimeout } from "viem";
import type { Endpoint } from "../endpoint.ts";
import { describeError, Problem } from "../problem.ts";

const REQUEST_TIMEOUT_MS = 5000;
/** The validator ends a probe after 10 s. */
const PROBE_TIMEOUT_MS = 10_000 + REQUEST_TIMEOUT_MS;
/** Only a new genesis changes the schedule. */
const SCHEDULE_TTL_MS = 10_000;
/** The request timed out, the backlog is full, or the validator is catching up or stopping. */
const RETRYABLE_STATUSES = [408, 429, 503];

/** Hashes are lower-case hex without a prefix. */
export interface Block {
  readonly height: number;
  readonly round: number;
  readonly block_hash: string;
  readonly parent_hash: string;
}

/** The content of `public-identity.json`. */
export interface PublicIdentity {
  readonly staker?: string | null;
  readonly [field: string]: unknown;
}

export type Verdict = {
  /** Present if the identity is valid and bound to this chain. */
  readonly binding?: { readonly sequence: number };
} & (
  | { readonly valid: true }
  | { readonly valid: false; readonly code: string; readonly message: string }
);

export interface ElectionState {
  /** The sealed members of the preceding epoch that took no part in the last handoff. */
  readonly absent_indices: readonly number[];
  readonly genesis_version: number;
  /** The sizes that this validator accepts. */
  readonly committee_size_range: readonly [minSize: number, maxSize: number];
}

interface CandidateReport extends ElectionState {
  readonly results: readonly Verdict[];
}

export interface Schedule {
  readonly group_public_key?: string;
  readonly first_height: number;
  readonly epoch_length: number;
  readonly round_interval_ms?: number;
}

export interface ValidatorStatus {
  readonly state: string;
  readonly final_height: number | null;
  readonly sealed_epoch: number | null;
  readonly round_interval_ms?: number;
}

export interface HeldBlocks {
  readonly final_height: number | null;
  readonly blocks: readonly Block[];
}

export interface ValidatorAddress {
  readonly clientUrl: Endpoint;
  readonly chainUrl: Endpoint;
  readonly token: string;
}

/** An error response. `code` is `validator_unavailable` if a retry can succeed. */
export class ResponseError extends Problem {
  readonly status: number;

  constructor(request: string, status: number, body: string) {
    super(
      RETRYABLE_STATUSES.includes(status) ? "validator_unavailable" : "validator_refused",
      `${request} returned ${status}: ${body}`,
    );
    this.status = status;
  }
}

/** Returns a rejection handler that turns a response with one of `statuses` into undefined. */
export function ignoreStatuses(...statuses: number[]): (error: unknown) => undefined {
  return (error) => {
    if (error instanceof ResponseError && statuses.includes(error.status)) return undefined;
    throw error;
  };
}

/** Every request is idempotent, so the caller repeats one whose outcome is unknown. */
export class ValidatorClient {
  readonly #address: ValidatorAddress;
  readonly #schedules = new LRUCache<0, Schedule>({
    max: 1,
    ttl: SCHEDULE_TTL_MS,
    fetchMethod: () => this.#fetchSchedule(),
  });

  constructor(address: ValidatorAddress) {
    this.#address = address;
  }

  getSchedule(): Promise<Schedule> {
    return this.#schedules.forceFetch(0);
  }

  async #fetchSchedule(): Promise<Schedule> {
    const anchor = await this.#callClientApi<Schedule>("/v1/info");
    return { ...anchor, round_interval_ms: (await this.getStatus()).round_interval_ms };
  }

  getAnchor(): Promise<TrustAnchorJson> {
    return this.#callClientApi("/v1/info");
  }

  getStatus(): Promise<ValidatorStatus> {
    return this.#callClientApi("/v1/status");
  }

  /** Returns the sealed committee of `epoch`, in index order. */
  async getMembers(epoch: number): Promise<PublicIdentity[]> {
    const path = `/v1/epochs/${epoch}`;
    return (await this.#callClientApi<{ members: PublicIdentity[] }>(path)).members;
  }

  /** Returns undefined if the validator has not stored the certificate of `height` yet. */
  getCertifiedBlock(height: number): Promise<Block | undefined> {
    return this.#callClientApi<Block>(`/v1/certificates/${height}`).catch(ignoreStatuses(404, 503));
  }

  /** Returns the highest final block. The validator waits briefly for it to reach `minHeight`. */
  getLatestBlock(minHeight: number): Promise<Block> {
    return this.#callClientApi(`/v1/certificates/latest?min_height=${minHeight}`);
  }

  listBlocks(): Promise<HeldBlocks> {
    return this.#callChainApi("GET", "/v1/blocks");
  }

  /** Submits a block that the chain node has validated. */
  async submitBlock(block: Block): Promise<void> {
    await this.#callChainApi("POST", "/v1/blocks", block);
  }

  /** Returns whether each of `identities` can be in the roster of `epoch`. All validators agree on it. */
  async checkCandidates(
    epoch: number,
    identities: readonly PublicIdentity[],
  ): Promise<readonly Verdict[]> {
    const report = await this.#checkCandidates(epoch, identities).catch(ignoreStatuses(400));
    if (report) return report.results;
    // JSON that only one of the two parsers accepts fails a whole request, so a bisection finds it.
    if (identities.length <= 1)
      return [{ valid: false, code: "malformed", message: "the validator cannot parse the JSON" }];
    const middleIndex = identities.length >> 1;
    return [
      ...(await this.checkCandidates(epoch, identities.slice(0, middleIndex))),
      ...(await this.checkCandidates(epoch, identities.slice(middleIndex))),
    ];
  }

  getElectionState(epoch: number): Promise<ElectionState> {
    return this.#checkCandidates(epoch, []);
  }

  /** Returns why the validator cannot complete a handshake with `identity`, or undefined if it can. */
  async probeIdentity(identity: PublicIdentity): Promise<string | undefined> {
    const request = this.#callChainApi<{ cause?: string }>(
      "POST",
      "/v1/probes",
      identity,
      PROBE_TIMEOUT_MS,
    );
    return (await request).cause;
  }

  /** Returns the last roster that anyone has submitted for `epoch`, if the validator has one. */
  async getRoster(epoch: number): Promise<PublicIdentity[] | undefined> {
    const request = this.#callChainApi<{ members: PublicIdentity[] }>(
      "GET",
      `/v1/rosters/${epoch}`,
    );
    return (await request.catch(ignoreStatuses(404)))?.members;
  }

  /** Submits the committee of `epoch`, in index order. */
  async submitRoster(epoch: number, members: readonly PublicIdentity[]): Promise<void> {
    await this.#callChainApi("PUT", `/v1/rosters/${epoch}`, { members });
  }

  #checkCandidates(epoch: number, candidates: readonly PublicIdentity[]): Promise<CandidateReport> {
    return this.#callChainApi("POST", `/v1/rosters/${epoch}/candidates`, { candidates });
  }

  #callClientApi<Body>(path: string): Promise<Body> {
    return sendRequest(this.#address.clientUrl, path, { method: "GET" });
  }

  #callChainApi<Body>(
    method: string,
    path: string,
    body?: unknown,
    timeoutMs?: number,
  ): Promise<Body> {
    const { chainUrl, token } = this.#address;
    const headers = {
      authorization: `Bearer ${token}`,
      "content-type": "application/json",
    };
    return sendRequest(chainUrl, path, { method, headers, body: JSON.stringify(body) }, timeoutMs);
  }
}

async function sendRequest<Body>(
  endpoint: Endpoint,
  path: string,
  init: RequestInit,
  timeoutMs = REQUEST_TIMEOUT_MS,
): Promise<Body> {
  const request = `${init.method} ${path} at ${endpoint.origin}`;
  try {
    return await withTimeout(
      async ({ signal }) => {
        const response = await endpoint.sendRequest(path, { ...init, signal });
        if (response.ok) return (await response.json()) as Body;
        throw new ResponseError(request, response.status, await response.text());
      },
      { timeout: timeoutMs, signal: true },
    );
  } catch (error) {
    if (error instanceof ResponseError) throw error;
    throw new Problem("validator_unavailable", `${request} failed: ${describeError(error)}`);
  }
}
