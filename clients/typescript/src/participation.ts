/** Verifies and fetches the group-signed participation report of an epoch. */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { TrustAnchor } from "./anchor.ts";
import { decodeSignature } from "./bls.ts";
import { checkCommitteeSize, computeQuorum, SIGNATURE_SIZE } from "./certificate.ts";
import { decodeHex, getProperty } from "./encoding.ts";
import { PelagicError } from "./errors.ts";
import type { QueryContext } from "./queries.ts";
import { runBlocking } from "./scheduling.ts";
import type { Answer } from "./selection.ts";
import { fetchJson, getErrorField } from "./transport.ts";

const VERSION = 1;
const HEADER_SIZE = 77;
const MAX_SCORE = 100;
/** The JSON of 1,000 members has under 7,000 characters, and a proxy may indent it. */
const MAX_JSON_LENGTH = 32_768;
const PARTICIPATION_TAG = utf8ToBytes("PELAGIC-PARTICIPATION-V1");

/** A verified participation report. Byte strings are lower-case hex without a prefix. */
export interface Participation {
  readonly epoch: bigint;
  /** That of the epoch's certificates. It determines the member indices. */
  readonly committeeRoot: string;
  readonly manifestDigest: string;
  /** Of how many members' tallies each score is the median. */
  readonly witnessCount: number;
  /** By member index, the percentage of the sampled heights at which the member voted in time. */
  readonly scores: readonly number[];
  readonly signature: string;
  readonly digest: string;
  readonly encoded: string;
}

/** Verifies a participation report given as bytes or hex. */
export function verifyParticipation(
  anchor: TrustAnchor,
  encoded: Uint8Array | string,
): Participation {
  const { bytes, header, body, signature } = splitReport(encoded);
  const [witnessCount, scores] = [header.getUint16(73), [...body.subarray(HEADER_SIZE)]];
  const minWitnessCount = 2 * (scores.length - computeQuorum(scores.length)) + 1;
  if (witnessCount < minWitnessCount || witnessCount > scores.length) {
    throw new PelagicError(
      "invalid_witness_count",
      `witness_count is ${witnessCount}, expected ${minWitnessCount} to ${scores.length}`,
    );
  }
  const index = scores.findIndex((score) => score > MAX_SCORE);
  if (index >= 0) {
    throw new PelagicError(
      "invalid_score",
      `score ${scores[index]} of member ${index} exceeds ${MAX_SCORE}`,
    );
  }
  const epoch = header.getBigUint64(1);
  const digest = sha256(concatBytes(PARTICIPATION_TAG, anchor.chainIdHash, body));
  const signed = { message: digest, signature: decodeSignature(signature, "signature") };
  if (!runBlocking(anchor.groupKey.verifySignatures([signed]))) {
    throw new PelagicError(
      "invalid_signature",
      `the report of epoch ${epoch} is invalid under the group public key`,
    );
  }
  return Object.freeze({
    epoch,
    committeeRoot: bytesToHex(body.subarray(9, 41)),
    manifestDigest: bytesToHex(body.subarray(41, 73)),
    witnessCount,
    scores: Object.freeze(scores),
    signature: bytesToHex(signature),
    digest: bytesToHex(digest),
    encoded: bytesToHex(bytes),
  });
}

/** Splits an encoded report after checking its version, committee size and length. */
export function splitReport(encoded: Uint8Array | string): {
  bytes: Uint8Array;
  header: DataView;
  body: Uint8Array;
  signature: Uint8Array;
} {
  const bytes = typeof encoded === "string" ? decodeHex(encoded, "report") : encoded;
  if (bytes.length < HEADER_SIZE) {
    throw new PelagicError(
      "invalid_length",
      `report has ${bytes.length} bytes, fewer than its ${HEADER_SIZE}-byte header`,
    );
  }
  if (bytes[0] !== VERSION) {
    throw new PelagicError("unsupported_version", `version is ${bytes[0]}, expected ${VERSION}`);
  }
  const header = new DataView(bytes.buffer, bytes.byteOffset);
  const bodySize = HEADER_SIZE + checkCommitteeSize(header.getUint16(75));
  if (bytes.length !== bodySize + SIGNATURE_SIZE) {
    throw new PelagicError(
      "invalid_length",
      `report has ${bytes.length} bytes, expected ${bodySize + SIGNATURE_SIZE}`,
    );
  }
  return { bytes, header, body: bytes.subarray(0, bodySize), signature: bytes.subarray(bodySize) };
}

/** Throws `not_final` if the endpoint has no report, which it cannot prove. */
export async function queryParticipation(
  context: QueryContext,
  epoch: bigint,
): Promise<Answer<Participation>> {
  const path = `/v1/epochs/${epoch}/participation`;
  const json = await fetchJson(context, path, MAX_JSON_LENGTH).catch((error: unknown) => {
    const code = getErrorField(error, "code");
    if (code !== "report_pending" && code !== "no_report") throw error;
    throw new PelagicError("not_final", `epoch ${epoch} has no participation report`);
  });
  const encoded = getProperty(json, "encoded");
  if (typeof encoded !== "string") {
    throw new PelagicError("malformed_response", "encoded is missing or not a string");
  }
  const verifyResult = async (): Promise<Participation> => {
    const report = verifyParticipation(context.anchor, encoded);
    if (report.epoch !== epoch) {
      throw new PelagicError("epoch_mismatch", `epoch is ${report.epoch}, expected ${epoch}`);
    }
    return report;
  };
  return { rank: 0n, isConclusive: true, verifyResult };
}
