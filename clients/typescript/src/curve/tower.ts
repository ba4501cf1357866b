/**
 * The extension fields of BLS12-381: `Fp2 = Fp[u] / (u^2 + 1)`, `Fp6 = Fp2[v] / (v^3 - u - 1)` and
 * `Fp12 = Fp6[w] / (w^2 - v)`. An element is its coefficients, lowest degree first.
 */
import {
  add,
  combineLinearly,
  type FieldElement,
  multiply,
  negate,
  ONE,
  subtract,
  sumProducts,
  ZERO,
} from "./field.ts";

export type Fp2 = readonly [FieldElement, FieldElement];
export type Fp6 = readonly [Fp2, Fp2, Fp2];
export type Fp12 = readonly [Fp6, Fp6];

const FP2_ZERO: Fp2 = [ZERO, ZERO];
const FP6_ZERO: Fp6 = [FP2_ZERO, FP2_ZERO, FP2_ZERO];
export const FP12_ONE: Fp12 = [[[ONE, ZERO], FP2_ZERO, FP2_ZERO], FP6_ZERO];

export function multiplyFp12([a0, a1]: Fp12, [b0, b1]: Fp12): Fp12 {
  const low = multiplyFp6(a0, b0);
  const high = multiplyFp6(a1, b1);
  const total = multiplyFp6(addFp6(a0, a1), addFp6(b0, b1));
  return [addFp6(low, multiplyByV(high)), subtractFp6(total, addFp6(low, high))];
}

export function squareFp12([a0, a1]: Fp12): Fp12 {
  const cross = multiplyFp6(a0, a1);
  const total = multiplyFp6(addFp6(a0, a1), addFp6(a0, multiplyByV(a1)));
  return [subtractFp6(total, addFp6(cross, multiplyByV(cross))), addFp6(cross, cross)];
}

/** Raises to the power `p^6`, which in the cyclotomic subgroup is the inverse. */
export function conjugateFp12([a0, a1]: Fp12): Fp12 {
  return [a0, subtractFp6(FP6_ZERO, a1)];
}

/** Multiplies by the sparse element `b0 + b1 v + v w`. */
export function multiplyByLine([a0, a1]: Fp12, b0: Fp2, b1: Fp2): Fp12 {
  return [
    addFp6(multiplyByLinear(a0, b0, b1), multiplyByV(multiplyByV(a1))),
    addFp6(multiplyByLinear(a1, b0, b1), multiplyByV(a0)),
  ];
}

/** Squares an element of the cyclotomic subgroup, by Granger and Scott's formulas. */
export function squareCyclotomic([[a0, a2, a4], [a1, a3, a5]]: Fp12): Fp12 {
  const [b0, b3] = squareFp4(a0, a3);
  const [b2, b5] = squareFp4(a1, a4);
  const [b4, b7] = squareFp4(a2, a5);
  const b1 = multiplyByNonresidue(b7);
  return [
    [combineFp2(3, b0, -2, a0), combineFp2(3, b2, -2, a2), combineFp2(3, b4, -2, a4)],
    [combineFp2(3, b1, 2, a1), combineFp2(3, b3, 2, a3), combineFp2(3, b5, 2, a5)],
  ];
}

export function scaleFp2(a: Fp2, factor: FieldElement): Fp2 {
  return [multiply(a[0], factor), multiply(a[1], factor)];
}

/** Squares `a0 + a1 w^3`. */
function squareFp4(a0: Fp2, a1: Fp2): readonly [Fp2, Fp2] {
  const low = squareFp2(a0);
  const high = squareFp2(a1);
  const cross = subtractFp2(squareFp2(addFp2(a0, a1)), addFp2(low, high));
  return [addFp2(low, multiplyByNonresidue(high)), cross];
}

function multiplyFp6([a0, a1, a2]: Fp6, [b0, b1, b2]: Fp6): Fp6 {
  const p0 = multiplyFp2(a0, b0);
  const p1 = multiplyFp2(a1, b1);
  const p2 = multiplyFp2(a2, b2);
  const cross01 = subtractFp2(multiplyFp2(addFp2(a0, a1), addFp2(b0, b1)), addFp2(p0, p1));
  const cross02 = subtractFp2(multiplyFp2(addFp2(a0, a2), addFp2(b0, b2)), addFp2(p0, p2));
  const cross12 = subtractFp2(multiplyFp2(addFp2(a1, a2), addFp2(b1, b2)), addFp2(p1, p2));
  return [
    addFp2(p0, multiplyByNonresidue(cross12)),
    addFp2(cross01, multiplyByNonresidue(p2)),
    addFp2(cross02, p1),
  ];
}

/** Multiplies by `b0 + b1 v`. */
function multiplyByLinear([a0, a1, a2]: Fp6, b0: Fp2, b1: Fp2): Fp6 {
  const p0 = multiplyFp2(a0, b0);
  const p1 = multiplyFp2(a1, b1);
  return [
    addFp2(p0, multiplyByNonresidue(multiplyFp2(a2, b1))),
    subtractFp2(multiplyFp2(addFp2(a0, a1), addFp2(b0, b1)), addFp2(p0, p1)),
    addFp2(multiplyFp2(a2, b0), p1),
  ];
}

function multiplyByV(a: Fp6): Fp6 {
  return [multiplyByNonresidue(a[2]), a[0], a[1]];
}

function addFp6(a: Fp6, b: Fp6): Fp6 {
  return [addFp2(a[0], b[0]), addFp2(a[1], b[1]), addFp2(a[2], b[2])];
}

function subtractFp6(a: Fp6, b: Fp6): Fp6 {
  return [subtractFp2(a[0], b[0]), subtractFp2(a[1], b[1]), subtractFp2(a[2], b[2])];
}

function multiplyFp2(a: Fp2, b: Fp2): Fp2 {
  return [sumProducts(a[0], b[0], a[1], negate(b[1])), sumProducts(a[0], b[1], a[1], b[0])];
}

function squareFp2(a: Fp2): Fp2 {
  return [multiply(add(a[0], a[1]), subtract(a[0], a[1])), multiply(add(a[0], a[0]), a[1])];
}

/** Multiplies by `u + 1`. */
function multiplyByNonresidue(a: Fp2): Fp2 {
  return [subtract(a[0], a[1]), add(a[0], a[1])];
}

function addFp2(a: Fp2, b: Fp2): Fp2 {
  return combineFp2(1, a, 1, b);
}

function subtractFp2(a: Fp2, b: Fp2): Fp2 {
  return combineFp2(1, a, -1, b);
}

function combineFp2(leftFactor: number, left: Fp2, rightFactor: number, right: Fp2): Fp2 {
  return [
    combineLinearly(leftFactor, left[0], rightFactor, right[0]),
    combineLinearly(leftFactor, left[1], rightFactor, right[1]),
  ];
}
