/**
 * The optimal ate pairing with fixed points of G2. The loops run on floating-point limbs, and the
 * library computes what is needed only once per key or a few times per pairing.
 */
import { bls12_381 } from "@noble/curves/bls12-381.js";
import type { Steps } from "../scheduling.ts";
import { convertFromBigInt, convertToBigInt, Fp, multiply, square } from "./field.ts";
import { PARAMETER } from "./g1.ts";
import {
  conjugateFp12,
  FP12_ONE,
  type Fp2,
  type Fp6,
  type Fp12,
  multiplyByLine,
  multiplyFp12,
  scaleFp2,
  squareCyclotomic,
  squareFp12,
} from "./tower.ts";
import type { Point } from "./weierstrass.ts";

const { fields, utils } = bls12_381;
export type G2Point = typeof bls12_381.G2.Point.BASE;
type LibraryFp2 = typeof fields.Fp2.ONE;
type LibraryFp6 = typeof fields.Fp6.ONE;
type LibraryFp12 = typeof fields.Fp12.ONE;

/** At the point `(x, y)`, the line has the value `constant / y + (slope x / y) v + v w`. */
interface Line {
  readonly constant: Fp2;
  readonly slope: Fp2;
}

/** The lines of each iteration of the Miller loop. */
export type MillerLines = readonly (readonly Line[])[];

export function computeMillerLines(point: G2Point): MillerLines {
  const iterations = utils.calcPairingPrecomputes(point);
  // The final exponentiation removes any factor in Fp2, so each line can be made monic.
  const inverses = fields.Fp2.invertBatch(iterations.flat().map(([, , leading]) => leading));
  return iterations.map((lines) =>
    lines.map(([constant, slope]) => {
      const inverse = inverses.shift() as LibraryFp2;
      return {
        constant: importFp2(fields.Fp2.mul(constant, inverse)),
        slope: importFp2(fields.Fp2.mul(slope, inverse)),
      };
    }),
  );
}

/** Returns the product of the pairings. Each point must be in G1, and not be the identity. */
export function* multiplyPairings(
  pairs: readonly (readonly [Point, MillerLines])[],
): Steps<LibraryFp12> {
  const terms = pairs.map(([{ x, y, z }, lines]) => {
    const zOverY = multiply(z, convertFromBigInt(Fp.inv(convertToBigInt(y))));
    return { lines, yInverse: multiply(square(z), zOverY), xOverY: multiply(x, zOverY) };
  });
  let product = FP12_ONE;
  for (const index of terms[0]?.lines.keys() ?? []) {
    product = squareFp12(product);
    for (const { lines, yInverse, xOverY } of terms) {
      for (const { constant, slope } of lines[index] as Line[]) {
        product = multiplyByLine(product, scaleFp2(constant, yInverse), scaleFp2(slope, xOverY));
      }
    }
    yield;
  }
  return exportFp12(yield* applyFinalExponentiation(conjugateFp12(product)));
}

/** Raises to `(p^6 - 1) (p^2 + 1)`, and then to `(z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3`. */
function* applyFinalExponentiation(value: Fp12): Steps<Fp12> {
  const inverse = importFp12(fields.Fp12.inv(exportFp12(value)));
  const unitary = multiplyFp12(conjugateFp12(value), inverse);
  const base = multiplyFp12(applyFrobenius(unitary, 2), unitary);
  let power = multiplyFp12(yield* raiseToParameter(base), conjugateFp12(base));
  power = multiplyFp12(yield* raiseToParameter(power), conjugateFp12(power));
  power = multiplyFp12(yield* raiseToParameter(power), applyFrobenius(power, 1));
  return [
    yield* raiseToParameter(yield* raiseToParameter(power)),
    applyFrobenius(power, 2),
    conjugateFp12(power),
    squareCyclotomic(base),
    base,
  ].reduce(multiplyFp12);
}

/** Raises an element of the cyclotomic subgroup to `z`, which is `-PARAMETER`. */
function* raiseToParameter(base: Fp12): Steps<Fp12> {
  let power = base;
  for (const bit of PARAMETER.toString(2).slice(1)) {
    power = squareCyclotomic(power);
    if (bit === "1") power = multiplyFp12(power, base);
    yield;
  }
  return conjugateFp12(power);
}

/** Raises to `p^exponent`. */
function applyFrobenius(element: Fp12, exponent: number): Fp12 {
  return importFp12(fields.Fp12.frobeniusMap(exportFp12(element), exponent));
}

function importFp2({ c0, c1 }: LibraryFp2): Fp2 {
  return [convertFromBigInt(c0), convertFromBigInt(c1)];
}

function importFp6({ c0, c1, c2 }: LibraryFp6): Fp6 {
  return [importFp2(c0), importFp2(c1), importFp2(c2)];
}

function importFp12({ c0, c1 }: LibraryFp12): Fp12 {
  return [importFp6(c0), importFp6(c1)];
}

function exportFp2([c0, c1]: Fp2): LibraryFp2 {
  return { c0: convertToBigInt(c0), c1: convertToBigInt(c1) };
}

function exportFp6([c0, c1, c2]: Fp6): LibraryFp6 {
  return { c0: exportFp2(c0), c1: exportFp2(c1), c2: exportFp2(c2) };
}

function exportFp12([c0, c1]: Fp12): LibraryFp12 {
  return { c0: exportFp6(c0), c1: exportFp6(c1) };
}
