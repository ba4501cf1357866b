/** BLS signatures in G1 under one key in G2: `BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_`. */
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { equalBytes, randomBytes } from "@noble/curves/utils.js";
import { decompressPoint, G1_CURVE } from "./curve/g1.ts";
import { sumWeightedHashes } from "./curve/hash-to-curve.ts";
import {
  computeMillerLines,
  type G2Point,
  type MillerLines,
  multiplyPairings,
} from "./curve/pairing.ts";
import { IDENTITY, type Point, type Weights } from "./curve/weierstrass.ts";
import { PelagicError } from "./errors.ts";
import type { Steps } from "./scheduling.ts";

const { G2, fields } = bls12_381;
/** An invalid batch passes with probability at most `2^-WEIGHT_BIT_COUNT`. */
const WEIGHT_BIT_COUNT = 128;
/** The most signatures per pairing check; `randomBytes` limits the length of its result. */
const MAX_CHECK_SIZE = 4096;

export interface SignedMessage {
  readonly message: Uint8Array;
  readonly signature: Point;
}

let negatedGeneratorLines: MillerLines | undefined;

/** Returns a normalized point of the subgroup. */
export function decodeSignature(bytes: Uint8Array, name: string): Point {
  return decodePoint(decompressPoint, bytes, name);
}

/** A public key with its Miller loop lines, which every verification reuses. */
export class GroupKey {
  readonly point: G2Point;
  readonly #lines: MillerLines;
  readonly #negatedGeneratorLines: MillerLines;

  constructor(bytes: Uint8Array) {
    this.point = decodePoint(decompressKey, bytes, "group_public_key");
    this.#lines = computeMillerLines(this.point);
    negatedGeneratorLines ??= computeMillerLines(G2.Point.BASE.negate());
    this.#negatedGeneratorLines = negatedGeneratorLines;
  }

  /** Returns whether every signature is valid. */
  *verifySignatures(batch: readonly SignedMessage[]): Steps<boolean> {
    for (let index = 0; index < batch.length; index += MAX_CHECK_SIZE) {
      if (!(yield* this.#checkPairing(batch.slice(index, index + MAX_CHECK_SIZE)))) return false;
    }
    return true;
  }

  /** Checks one weighted sum of the signatures. Random weights prevent cancellation. */
  *#checkPairing(batch: readonly SignedMessage[]): Steps<boolean> {
    const weights = generateWeights(batch.length);
    const signature = yield* G1_CURVE.sumWeightedPoints(
      batch.map(({ signature }) => signature),
      weights,
    );
    const hash = yield* sumWeightedHashes(
      batch.map(({ message }) => message),
      weights,
    );
    if (signature === IDENTITY || hash === IDENTITY) return false;
    const product = yield* multiplyPairings([
      [signature, this.#negatedGeneratorLines],
      [hash, this.#lines],
    ]);
    return fields.Fp12.eql(product, fields.Fp12.ONE);
  }
}

/** Draws uniform digits, in the base that makes a sum of `count` points cheapest. */
export function generateWeights(count: number): Weights {
  const windowSize = Math.min(Math.max(Math.round(Math.log2(count)) - 2, 2), 8);
  const digitRows = Array.from({ length: Math.ceil(WEIGHT_BIT_COUNT / windowSize) }, () =>
    Int8Array.from(randomBytes(count)).map((byte) => byte >> (8 - windowSize)),
  );
  return { windowSize, digitRows };
}

/** Accepts only the canonical compressed encoding of a point of G2 other than the identity. */
function decompressKey(bytes: Uint8Array): G2Point {
  // `fromBytes` checks the curve equation and the subgroup.
  const point = G2.Point.fromBytes(bytes);
  if (point.is0()) throw new Error("it is the identity");
  if (!equalBytes(point.toBytes(true), bytes)) throw new Error("the encoding is not canonical");
  return point;
}

function decodePoint<Result>(
  decompress: (bytes: Uint8Array) => Result,
  bytes: Uint8Array,
  name: string,
): Result {
  try {
    return decompress(bytes);
  } catch (cause) {
    const reason = (cause as Error).message;
    throw new PelagicError("invalid_point", `${name} is not a valid point: ${reason}`, { cause });
  }
}
