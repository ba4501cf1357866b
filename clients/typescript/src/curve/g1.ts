/** The curve `y^2 = x^3 + 4` of BLS12-381, and its prime-order subgroup G1. */
import { bytesToNumberBE } from "@noble/curves/utils.js";
import {
  add,
  computeSquareRoot,
  convertFromBigInt,
  convertToBigInt,
  Fp,
  multiply,
  negate,
  ONE,
  square,
  ZERO,
} from "./field.ts";
import { Curve, IDENTITY, type Point } from "./weierstrass.ts";

/** The magnitude of the curve family's parameter `z`, which is negative. */
export const PARAMETER = 0xd201000000010000n;
/** The cube root of unity for which `(x, y) -> (BETA x, y)` multiplies G1 by `-z^2`. */
const BETA =
  convertFromBigInt(
    0x5f19672fdf76ce51ba69c6076a0f77eaddb3a93be6f89688de17d813620a00022e01fffffffefffen,
  );
const B = convertFromBigInt(4n);
const COORDINATE_BIT_COUNT = 381;

export const G1_CURVE = new Curve(ZERO);

/** Accepts only the canonical 48-byte encoding of a point of G1 other than the identity. */
export function decompressPoint(bytes: Uint8Array): Point {
  const encoding = bytesToNumberBE(bytes);
  const flags = Number(encoding >> BigInt(COORDINATE_BIT_COUNT));
  if (!(flags & 0b100)) throw new Error("the compression flag is clear");
  if (flags & 0b010) throw new Error("the identity flag is set");
  const coordinate = BigInt.asUintN(COORDINATE_BIT_COUNT, encoding);
  if (coordinate >= Fp.ORDER) throw new Error("x is not below the modulus");
  const x = convertFromBigInt(coordinate);
  const { root, isSquare } = computeSquareRoot(add(multiply(square(x), x), B), ONE);
  if (!isSquare) throw new Error("it is not on the curve");
  const isLarger = 2n * convertToBigInt(root) > Fp.ORDER;
  const point = { x, y: isLarger === Boolean(flags & 0b001) ? root : negate(root), z: ONE };
  if (!isInSubgroup(point)) throw new Error("it is not in the subgroup");
  return point;
}

/** Maps any point of the curve into G1 (RFC 9380, section 8.8.1). */
export function clearCofactor(point: Point): Point {
  return G1_CURVE.multiplyPoint(point, PARAMETER + 1n);
}

/** The endomorphism has eigenvalue `-z^2` exactly on G1 (Scott, ePrint 2021/1130). */
function isInSubgroup(point: Point): boolean {
  const multiple = G1_CURVE.multiplyPoint(G1_CURVE.multiplyPoint(point, PARAMETER), PARAMETER);
  return G1_CURVE.addPoints(multiple, { ...point, x: multiply(BETA, point.x) }) === IDENTITY;
}
