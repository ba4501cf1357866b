/**
 * The base field of BLS12-381 on floating-point limbs, which
 * multiply twice as fast as `bigint`s. All values are public, so execution time may depend on them.
 *
 * An element is `x * 2^384 mod p` (Montgomery form).
 *
 * Invariants, of every argument and result:
 * - Each limb is an integer of magnitude at most 2^23 + 2^5. A sum of 48 products of limbs is then
 *   below 2^52, so every operation is exact.
 * - The value's magnitude is below 0.6 p, so zero has one representation.
 *
 * `sumProducts(a, b, c, d)` is `a b + c d`. So is `combineLinearly`, for integers `a` and `c` from
 * -8 to 8.
 */
import { createLimbs, Fp, joinLimbs, type Limbs, splitIntoLimbs } from "./limbs.ts";
import { combineLinearly, multiply, square, sumProducts } from "./montgomery.generated.ts";

export { combineLinearly, Fp, multiply, square, sumProducts };
export type FieldElement = Limbs;

const INVERSE_MONTGOMERY_FACTOR = splitIntoLimbs(1n);
const EXPONENT_WINDOW_SIZE = 5;
/** `(p - 3) / 4` in binary, split into zeros and odd windows. */
const ROOT_EXPONENT_WINDOWS = (((Fp.ORDER - 3n) / 4n).toString(2).match(/1.{0,3}1|./g) ?? []).map(
  (bits) => ({ bitCount: bits.length, value: Number.parseInt(bits, 2) }),
);

export const ZERO = createLimbs();
export const ONE = convertFromBigInt(1n);

export function convertFromBigInt(value: bigint): FieldElement {
  const residue = Fp.create(value << 384n);
  return splitIntoLimbs(2n * residue > Fp.ORDER ? residue - Fp.ORDER : residue);
}

/** Returns the residue from 0 to `p - 1`. */
export function convertToBigInt(element: FieldElement): bigint {
  return Fp.create(joinLimbs(multiply(element, INVERSE_MONTGOMERY_FACTOR)));
}

export function isZero(element: FieldElement): boolean {
  return element.every((limb) => limb === 0);
}

export function add(left: FieldElement, right: FieldElement): FieldElement {
  return combineLinearly(1, left, 1, right);
}

export function subtract(left: FieldElement, right: FieldElement): FieldElement {
  return combineLinearly(1, left, -1, right);
}

export function negate(element: FieldElement): FieldElement {
  return subtract(ZERO, element);
}

/**
 * Returns a square root of `numerator / denominator` if that is a square, and otherwise one of its
 * negation (RFC 9380, appendix F.2.1.2).
 */
export function computeSquareRoot(
  numerator: FieldElement,
  denominator: FieldElement,
): { root: FieldElement; isSquare: boolean } {
  const product = multiply(numerator, denominator);
  const root = multiply(product, raiseToRootExponent(multiply(product, square(denominator))));
  return { root, isSquare: isZero(subtract(multiply(square(root), denominator), numerator)) };
}

function raiseToRootExponent(base: FieldElement): FieldElement {
  const baseSquared = square(base);
  const oddPowers = [base];
  while (oddPowers.length < 2 ** (EXPONENT_WINDOW_SIZE - 1)) {
    oddPowers.push(multiply(oddPowers.at(-1) as FieldElement, baseSquared));
  }
  let power = ONE;
  for (const { bitCount, value } of ROOT_EXPONENT_WINDOWS) {
    for (let bit = 0; bit < bitCount; bit++) power = square(power);
    if (value > 0) power = multiply(power, oddPowers[value >> 1] as FieldElement);
  }
  return power;
}
