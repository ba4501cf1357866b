/** The shared certificate vectors, with the reason for which each invalid one must be rejected. */
import { readFileSync } from "node:fs";
import type { ErrorCode, TrustAnchorJson } from "pelagic-client";

export interface Vector {
  readonly name: string;
  readonly valid: boolean;
  readonly encoded: string;
  readonly digest?: string;
}

export const vectors: { anchor: TrustAnchorJson; cases: Vector[] } = JSON.parse(
  readFileSync(new URL("../../vectors/certificates.json", import.meta.url), "utf8"),
);

export interface ParticipationVector extends Vector {
  readonly error?: ErrorCode;
  readonly epoch?: string;
  readonly witness_count?: number;
  /** One byte per member, as hex. */
  readonly scores?: string;
}

export const participationVectors: { anchor: TrustAnchorJson; cases: ParticipationVector[] } =
  JSON.parse(readFileSync(new URL("../../vectors/participation.json", import.meta.url), "utf8"));

const ERROR_CODES: Record<string, ErrorCode> = {
  "correctly signed, epoch 0 past its handoff height": "epoch_mismatch",
  "correctly signed, epoch 1 at the handoff height of epoch 0": "epoch_mismatch",
  "correctly signed, height below first_height": "height_below_first",
  "correctly signed, 266 signers": "below_quorum",
  "correctly signed, padding bit set": "padding_bit_set",
  "correctly signed, version 2": "unsupported_version",
  "correctly signed, committee of 3": "invalid_committee_size",
  "correctly signed, committee of 1001": "invalid_committee_size",
  "identity signature": "invalid_point",
  "signature off the curve": "invalid_point",
  "signature plus a torsion point": "invalid_point",
  "compression flag clear": "invalid_point",
  "x coordinate not reduced": "invalid_point",
  truncated: "invalid_length",
  "trailing byte": "invalid_length",
  "signature reused as receipt": "invalid_receipt",
};

export function getExpectedErrorCode(vector: Vector): ErrorCode {
  return ERROR_CODES[vector.name] ?? "invalid_signature";
}

export function getVector(name: string): Vector {
  const vector = vectors.cases.find((candidate) => candidate.name === name);
  if (!vector) throw new Error(`no vector is named ${name}`);
  return vector;
}
