/** Reads certificates from responses, and verifies that they form a chain. */
import type { TrustAnchor } from "./anchor.ts";
import {
  type FinalCertificate,
  readPosition,
  splitCertificate,
  verifyFinalBatch,
  verifyWithoutReceipt,
} from "./certificate.ts";
import { getProperty } from "./encoding.ts";
import { PelagicError } from "./errors.ts";
import { runInTimeSlices } from "./scheduling.ts";

/** An encoded certificate, with the height and round that it claims. */
export interface UnverifiedCertificate {
  readonly bytes: Uint8Array;
  readonly height: bigint;
  readonly round: bigint;
}

/** Reads only the `encoded` field of `json`, so that no unsigned field reaches the application. */
export function parseCertificateJson(
  json: unknown,
  expectedHeight?: bigint,
): UnverifiedCertificate {
  const encoded = getProperty(json, "encoded");
  if (typeof encoded !== "string") {
    throw new PelagicError("malformed_response", "encoded is missing or not a string");
  }
  return parseCertificate(encoded, expectedHeight);
}

export function parseCertificate(
  encoded: Uint8Array | string,
  expectedHeight?: bigint,
): UnverifiedCertificate {
  const { bytes } = splitCertificate(encoded);
  const { height, round } = readPosition(bytes);
  if (height !== (expectedHeight ?? height)) {
    throw new PelagicError("unexpected_height", `height is ${height}, expected ${expectedHeight}`);
  }
  return { bytes, height, round };
}

/** Verifies that the certificates of consecutive heights are final and descend from `parent`. */
export async function verifySequence(
  anchor: TrustAnchor,
  sequence: readonly UnverifiedCertificate[],
  parent?: FinalCertificate,
): Promise<FinalCertificate[]> {
  const encodings = sequence.map(({ bytes }) => bytes);
  const certificates = await runInTimeSlices(verifyFinalBatch(anchor, encodings));
  for (const [index, { height, parentHash }] of certificates.entries()) {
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

/** Rejects a forged signature at less than half the cost of `verifySingle`. It proves no finality. */
export function screenCertificate(
  anchor: TrustAnchor,
  { bytes }: UnverifiedCertificate,
): Promise<void> {
  return runInTimeSlices(verifyWithoutReceipt(anchor, bytes));
}

export async function verifySingle(
  anchor: TrustAnchor,
  certificate: UnverifiedCertificate,
): Promise<FinalCertificate> {
  return (await verifySequence(anchor, [certificate]))[0] as FinalCertificate;
}
