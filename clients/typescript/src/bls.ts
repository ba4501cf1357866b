/** BLS signatures in G1 under one key in G2: `BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_`. */
import { mulAddUnsafe } from "@noble/curves/abstract/curve.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE, equalBytes, randomBytes } from "@noble/curves/utils.js";
import { PelagicError } from "./errors.ts";

const { G1, G2, fields, shortSignatures, utils } = bls12_381;
const CIPHERSUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const WEIGHT_SIZE = 16;

export type G1Point = typeof G1.Point.BASE;
export type G2Point = typeof G2.Point.BASE;
type MillerLines = ReturnType<typeof utils.calcPairingPrecomputes>;

export interface SignedMessage {
  readonly message: Uint8Array;
  readonly signature: G1Point;
}

let negatedGeneratorLines: MillerLines | undefined;

export function decodeSignature(bytes: Uint8Array, name: string): G1Point {
  return decodePoint(G1.Point, bytes, name);
}

/** A public key with its Miller loop lines, which every verification reuses. */
export class GroupKey {
  readonly point: G2Point;
  readonly #lines: MillerLines;

  constructor(bytes: Uint8Array) {
    this.point = decodePoint(G2.Point, bytes, "group_public_key");
    this.#lines = utils.calcPairingPrecomputes(this.point);
  }

  /** Verifies a non-empty batch with one pairing check. Random weights prevent cancellation. */
  verifySignatures(batch: readonly SignedMessage[]): boolean {
    const weights = batch.map((_, index) =>
      index === 0 ? 1n : bytesToNumberBE(randomBytes(WEIGHT_SIZE)),
    );
    const signatures = batch.map(({ signature }) => signature);
    const hashes = batch.map(({ message }) => shortSignatures.hash(message, CIPHERSUITE));
    const signatureSum = mulAddUnsafe(G1.Point, signatures, weights);
    if (signatureSum.is0()) return false;
    const signature = signatureSum.toAffine();
    const hash = mulAddUnsafe(G1.Point, hashes, weights).toAffine();
    negatedGeneratorLines ??= utils.calcPairingPrecomputes(G2.Point.BASE.negate());
    const product = bls12_381.millerLoopBatch([
      [negatedGeneratorLines, signature.x, signature.y],
      [this.#lines, hash.x, hash.y],
    ]);
    return fields.Fp12.eql(fields.Fp12.finalExponentiate(product), fields.Fp12.ONE);
  }
}

/** Accepts only the canonical compressed encoding of a non-identity point of the subgroup. */
function decodePoint<Point extends G1Point | G2Point>(
  group: { fromBytes(bytes: Uint8Array): Point },
  bytes: Uint8Array,
  name: string,
): Point {
  try {
    // `fromBytes` checks the curve equation and the subgroup.
    const point = group.fromBytes(bytes);
    if (point.is0()) throw new Error("it is the identity");
    if (!equalBytes(point.toBytes(true), bytes)) throw new Error("the encoding is not canonical");
    return point;
  } catch (cause) {
    const reason = (cause as Error).message;
    throw new PelagicError("invalid_point", `${name} is not a valid point: ${reason}`, { cause });
  }
}
