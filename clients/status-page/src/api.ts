/** The server's unsigned reports. A relay omits the fields that no upstream has supplied. */
import type { ErrorCode } from "pelagic-client";

/** Omits the credentials of the page's own URL, which `fetch` refuses and the page must not show. */
export const BASE_URL = new URL(".", location.origin + location.pathname).href;
export const REQUEST_TIMEOUT_MS = 4000;

/** By the client's error code, the failures that show no invalid certificate. */
export const FAILURE_TEXTS: Partial<Record<ErrorCode, string>> = {
  request_failed: "The connection to the server failed.",
  timeout: `The server sent no answer within ${REQUEST_TIMEOUT_MS / 1000} s.`,
  malformed_response: "The answer is not in the format of a Pelagic server.",
  http_status: "The server cannot serve that height now. Try again, or use another server.",
  stale_response: "That height is final, but the server does not have it yet.",
};

export interface Status {
  readonly state: string;
  readonly role?: string;
  readonly version?: string;
  readonly final_height?: number | null;
  readonly final_age_ms?: number | null;
  readonly server_time_ms?: number;
  readonly genesis_time_ms?: number | null;
  readonly round_interval_ms?: number | null;
  readonly max_block_interval_ms?: number | null;
  readonly epoch?: number | null;
  readonly sealed_epoch?: number | null;
  readonly member_index?: number | null;
  readonly has_share?: boolean;
  readonly connected_peers?: number;
  readonly reachable_members?: number;
  readonly committee_size?: number;
  readonly collector_index?: number;
  readonly collector_indices?: readonly number[];
  readonly share_holder_margin?: number | null;
  readonly carried_over?: boolean | null;
  readonly missing_height_count?: number;
  readonly problems?: readonly Problem[];
  readonly ceremony?: Ceremony | null;
  readonly recent_ceremonies?: readonly Ceremony[];
}

export interface Problem {
  readonly code: string;
  readonly message: string;
}

export interface Ceremony {
  readonly kind: string;
  readonly phase: string;
  readonly epoch?: number | null;
  readonly duration_ms?: number | null;
  readonly receiver_count: number;
  readonly dealers: readonly number[];
  readonly disqualifications: readonly { dealer: number; complainer: number; reason: string }[];
  readonly transcript_root: string | null;
}

/** `/v1/members`, or an epoch document, whose members have only an address and keys. */
export interface MemberList {
  readonly epoch: number;
  readonly members: readonly Member[];
}

export interface Member {
  readonly address: string;
  readonly transport_key: string;
  readonly version?: string | null;
  readonly reachable?: boolean;
  readonly round_trip_ms?: number | null;
  readonly last_vote_height?: number | null;
  readonly has_share?: boolean | null;
  readonly dealing?: string | null;
  readonly participation?: number | null;
}

/** Bypasses the browser's cache, which may hold immutable certificates of an earlier chain. */
export const fetchUncached: typeof fetch = (url, options) =>
  fetch(url, { ...options, cache: "no-store" });

/** A failed request. Its message is a sentence for the user. */
export class RequestError extends Error {}

export async function fetchText(path: string, timeoutMs = REQUEST_TIMEOUT_MS): Promise<string> {
  const signal = AbortSignal.timeout(timeoutMs);
  const throwRequestError = (): never => {
    throw new RequestError(signal.aborted ? FAILURE_TEXTS.timeout : FAILURE_TEXTS.request_failed);
  };
  const response = await fetchUncached(BASE_URL + path, { signal }).catch(throwRequestError);
  const text = await response.text().catch(throwRequestError);
  if (!response.ok)
    throw new RequestError(`The server or its proxy answered with HTTP status ${response.status}.`);
  return text;
}

/** Returns the JSON object at `path`, which must have the field `requiredField`. */
export async function fetchDocument<Document>(
  path: string,
  requiredField: keyof Document,
  timeoutMs?: number,
): Promise<Document> {
  const text = await fetchText(path, timeoutMs);
  try {
    const document = JSON.parse(text);
    if (requiredField in document) return document;
  } catch {
    // The text is not a JSON object, such as a proxy's login page.
  }
  throw new RequestError(FAILURE_TEXTS.malformed_response);
}

/** Returns when `round` was due by the server's clock, if the server reports the schedule. */
export function computeDueTimeMs(status: Status, round: bigint): number | undefined {
  const { genesis_time_ms: genesisTimeMs, round_interval_ms: roundIntervalMs } = status;
  if (genesisTimeMs == null || roundIntervalMs == null) return undefined;
  return genesisTimeMs + Number(round) * roundIntervalMs;
}
