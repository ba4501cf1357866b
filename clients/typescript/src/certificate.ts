/** Decodes and verifies certificates. */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { TrustAnchor } from "./anchor.ts";
import { decodeSignature, type SignedMessage } from "./bls.ts";
import { decodeHex } from "./encoding.ts";
import { PelagicError } from "./errors.ts";
import { runBlocking, type Steps } from "./scheduling.ts";

const VERSION = 1;
const HEADER_SIZE = 159;
export const SIGNATURE_SIZE = 48;
const MIN_COMMITTEE_SIZE = 4;
const MAX_COMMITTEE_SIZE = 1000;
const CERTIFICATE_TAG = utf8ToBytes("PELAGIC-CERTIFICATE-V1");
const RECEIPT_TAG = utf8ToBytes("PELAGIC-RECEIPT-V1");

/** A verified certificate. Byte strings are lower-case hex without a prefix. */
export interface Certificate {
  readonly epoch: bigint;
  readonly height: bigint;
  readonly round: bigint;
  readonly view: number;
  readonly blockHash: string;
  readonly parentHash: string;
  readonly committeeRoot: string;
  readonly transcriptRoot: string;
  readonly committeeSize: number;
  readonly signerBitmap: string;
  /** The indices of the set bits of `signerBitmap`, ascending. */
  readonly signers: readonly number[];
  readonly signature: string;
  readonly receipt: string | undefined;
  readonly digest: string;
  readonly encoded: string;
}

/** A verified certificate with its receipt. */
export interface FinalCertificate extends Certificate {
  readonly receipt: string;
}

/** A certificate that satisfies every rule but the pairing checks. */
interface Candidate {
  readonly certificate: Certificate;
  /** The signature, then the receipt if there is one. */
  readonly signedMessages: readonly SignedMessage[];
}

/** Returns the number of signers that a committee of `committeeSize` requires. */
export function computeQuorum(committeeSize: number): number {
  return committeeSize - Math.floor((committeeSize - 1) / 3);
}

/** Returns `committeeSize`, if it is in the supported range. */
export function checkCommitteeSize(committeeSize: number): number {
  if (committeeSize < MIN_COMMITTEE_SIZE || committeeSize > MAX_COMMITTEE_SIZE) {
    throw new PelagicError(
      "invalid_committee_size",
      `committee_size is ${committeeSize}, expected ${MIN_COMMITTEE_SIZE} to ${MAX_COMMITTEE_SIZE}`,
    );
  }
  return committeeSize;
}

/** Verifies a certificate given as bytes or hex, and its receipt if it has one. */
export function verifyCertificate(anchor: TrustAnchor, encoded: Uint8Array | string): Certificate {
  const candidate = decodeCandidate(anchor, encoded);
  runBlocking(verifyCandidates(anchor, [candidate], true));
  return candidate.certificate;
}

/** Verifies a certificate given as bytes or hex, and requires its receipt. */
export function verifyFinalCertificate(
  anchor: TrustAnchor,
  encoded: Uint8Array | string,
): FinalCertificate {
  return verifyFinalCertificates(anchor, [encoded])[0] as FinalCertificate;
}

/** Verifies any number of final certificates with one pairing check. */
export function verifyFinalCertificates(
  anchor: TrustAnchor,
  encodings: readonly (Uint8Array | string)[],
): FinalCertificate[] {
  return runBlocking(verifyFinalBatch(anchor, encodings, { locatesError: true }));
}

/** With `locatesError`, an invalid batch costs up to two more pairing checks per certificate. */
export function* verifyFinalBatch(
  anchor: TrustAnchor,
  encodings: readonly (Uint8Array | string)[],
  { locatesError = encodings.length === 1 }: { locatesError?: boolean } = {},
): Steps<FinalCertificate[]> {
  const candidates: Candidate[] = [];
  for (const encoded of encodings) {
    const candidate = decodeCandidate(anchor, encoded);
    const { receipt, height } = candidate.certificate;
    if (receipt === undefined) {
      throw new PelagicError("missing_receipt", `certificate at height ${height} has no receipt`);
    }
    candidates.push(candidate);
    yield;
  }
  yield* verifyCandidates(anchor, candidates, locatesError);
  return candidates.map(({ certificate }) => certificate as FinalCertificate);
}

/** Splits an encoded certificate after checking its version, committee size and length. */
export function splitCertificate(encoded: Uint8Array | string): {
  bytes: Uint8Array;
  body: Uint8Array;
  signature: Uint8Array;
  receipt: Uint8Array | undefined;
} {
  const bytes = typeof encoded === "string" ? decodeHex(encoded, "certificate") : encoded;
  if (bytes.length < HEADER_SIZE) {
    throw new PelagicError(
      "invalid_length",
      `certificate has ${bytes.length} bytes, fewer than its ${HEADER_SIZE}-byte header`,
    );
  }
  if (bytes[0] !== VERSION) {
    throw new PelagicError("unsupported_version", `version is ${bytes[0]}, expected ${VERSION}`);
  }
  const committeeSize = checkCommitteeSize(readCommitteeSize(bytes));
  const bodySize = HEADER_SIZE + Math.ceil(committeeSize / 8);
  const size = bodySize + SIGNATURE_SIZE;
  if (bytes.length !== size && bytes.length !== size + SIGNATURE_SIZE) {
    throw new PelagicError(
      "invalid_length",
      `certificate has ${bytes.length} bytes, expected ${size}, or ${size + SIGNATURE_SIZE} with a receipt`,
    );
  }
  return {
    bytes,
    body: bytes.subarray(0, bodySize),
    signature: bytes.subarray(bodySize, size),
    receipt: bytes.length > size ? bytes.subarray(size) : undefined,
  };
}

/** Reads the height and round of a certificate that `splitCertificate` accepts. */
export function readPosition(bytes: Uint8Array): { height: bigint; round: bigint } {
  const header = new DataView(bytes.buffer, bytes.byteOffset);
  return { height: header.getBigUint64(9), round: header.getBigUint64(17) };
}

function readCommitteeSize(bytes: Uint8Array): number {
  return new DataView(bytes.buffer, bytes.byteOffset).getUint16(HEADER_SIZE - 2);
}

function decodeCandidate(anchor: TrustAnchor, encoded: Uint8Array | string): Candidate {
  const { bytes, body, signature, receipt } = splitCertificate(encoded);
  const header = new DataView(body.buffer, body.byteOffset);
  const readHash = (offset: number): string => bytesToHex(body.subarray(offset, offset + 32));
  const bitmap = body.subarray(HEADER_SIZE);
  const digest = sha256(concatBytes(CERTIFICATE_TAG, anchor.chainIdHash, body));
  const certificate: Certificate = Object.freeze({
    epoch: header.getBigUint64(1),
    ...readPosition(body),
    view: header.getUint32(25),
    blockHash: readHash(29),
    parentHash: readHash(61),
    committeeRoot: readHash(93),
    transcriptRoot: readHash(125),
    committeeSize: readCommitteeSize(body),
    signerBitmap: bytesToHex(bitmap),
    signers: Object.freeze(listSetBits(bitmap)),
    signature: bytesToHex(signature),
    receipt: receipt && bytesToHex(receipt),
    digest: bytesToHex(digest),
    encoded: bytesToHex(bytes),
  });
  validateFields(anchor, certificate);
  const signedMessages = [{ message: digest, signature: decodeSignature(signature, "signature") }];
  if (receipt) {
    const message = sha256(concatBytes(RECEIPT_TAG, digest));
    signedMessages.push({ message, signature: decodeSignature(receipt, "receipt") });
  }
  return { certificate, signedMessages };
}

/** Throws unless the signature of the final certificate `bytes` is valid. It skips the receipt. */
export function* verifyWithoutReceipt(anchor: TrustAnchor, bytes: Uint8Array): Steps<void> {
  const { body, signature } = splitCertificate(bytes);
  yield* verifyCandidates(anchor, [decodeCandidate(anchor, concatBytes(body, signature))], true);
}

function listSetBits(bitmap: Uint8Array): number[] {
  const indices: number[] = [];
  for (const [byteIndex, byte] of bitmap.entries()) {
    for (let bit = 0; bit < 8; bit++) {
      if ((byte >> bit) & 1) indices.push(byteIndex * 8 + bit);
    }
  }
  return indices;
}

function validateFields(anchor: TrustAnchor, certificate: Certificate): void {
  const { signers, committeeSize, height, epoch } = certificate;
  const lastSigner = signers.at(-1) ?? 0;
  if (lastSigner >= committeeSize) {
    throw new PelagicError(
      "padding_bit_set",
      `signer_bitmap sets bit ${lastSigner}, but committee_size is ${committeeSize}`,
    );
  }
  const quorum = computeQuorum(committeeSize);
  if (signers.length < quorum) {
    throw new PelagicError(
      "below_quorum",
      `signer_count ${signers.length} is below quorum ${quorum}`,
    );
  }
  const expectedEpoch = anchor.computeEpoch(height);
  if (expectedEpoch === undefined) {
    throw new PelagicError(
      "height_below_first",
      `height ${height} is below first_height ${anchor.firstHeight}`,
    );
  }
  if (epoch !== expectedEpoch) {
    throw new PelagicError(
      "epoch_mismatch",
      `epoch is ${epoch}, but height ${height} belongs to epoch ${expectedEpoch}`,
    );
  }
}

function* verifyCandidates(
  anchor: TrustAnchor,
  candidates: readonly Candidate[],
  locatesError: boolean,
): Steps<void> {
  const { groupKey } = anchor;
  const batch = candidates.flatMap(({ signedMessages }) => signedMessages);
  if (yield* groupKey.verifySignatures(batch)) return;
  for (const { certificate, signedMessages } of locatesError ? candidates : []) {
    for (const [index, signedMessage] of signedMessages.entries()) {
      if (batch.length > 1 && (yield* groupKey.verifySignatures([signedMessage]))) continue;
      const name = index === 0 ? "signature" : "receipt";
      throw new PelagicError(
        `invalid_${name}`,
        `${name} at height ${certificate.height} is invalid under the group public key`,
      );
    }
  }
  const heights = `${candidates[0]?.certificate.height} to ${candidates.at(-1)?.certificate.height}`;
  throw new PelagicError(
    "invalid_signature",
    `a signature or receipt at heights ${heights} is invalid under the group public key`,
  );
}
