/** Compares the client's arithmetic with the independent implementation in `@noble/curves`. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { numberToBytesBE } from "@noble/curves/utils.js";
import { listIntegers } from "../../test-support/test-chain.ts";
import { generateWeights } from "../src/bls.ts";
import {
  combineLinearly,
  computeSquareRoot,
  convertFromBigInt,
  convertToBigInt,
  Fp,
  isZero,
  multiply,
  ONE,
  square,
  sumProducts,
} from "../src/curve/field.ts";
import { decompressPoint, G1_CURVE } from "../src/curve/g1.ts";
import { sumWeightedHashes } from "../src/curve/hash-to-curve.ts";
import { joinLimbs, type Limbs } from "../src/curve/limbs.ts";
import { computeMillerLines, multiplyPairings } from "../src/curve/pairing.ts";
import {
  createPoint,
  getCoordinates,
  IDENTITY,
  normalizePoints,
  type Point,
  type Weights,
} from "../src/curve/weierstrass.ts";
import { runBlocking } from "../src/scheduling.ts";

const Reference = bls12_381.G1.Point;
type ReferencePoint = typeof Reference.BASE;
const { p: MODULUS, n: ORDER, h: COFACTOR } = Reference.CURVE();

function convertPoint(point: ReferencePoint): Point {
  return point.is0() ? IDENTITY : createPoint(point.x, point.y);
}

function assertSamePoint(actual: Point, expected: ReferencePoint): void {
  assert.deepEqual(normalizePoints([actual]).map(getCoordinates), [
    getCoordinates(convertPoint(expected)),
  ]);
}

function sumReferencePoints(
  points: ReferencePoint[],
  { windowSize, digitRows }: Weights,
): ReferencePoint {
  return points.reduce((sum, point, index) => {
    const weight = digitRows.reduce(
      (high, digits) => (high << BigInt(windowSize)) + BigInt(digits[index] as number),
      0n,
    );
    return sum.add(point.multiplyUnsafe(Reference.Fn.create(weight)));
  }, Reference.ZERO);
}

function encodePoint(flags: number, x: bigint): Uint8Array {
  return numberToBytesBE((BigInt(flags) << 381n) | x, 48);
}

test("computes exactly, and keeps the invariants, on extreme limbs and values", () => {
  const MAX_LIMB = 2 ** 23 + 2 ** 5;
  const MAX_TOP_LIMB = Number(((MODULUS * 6n) / 10n) >> 360n) - 1;
  const extremeLimbs = [0x0000, 0xffff, 0x5555, 0xaaaa, 0x00ff, 0x7fff, 0x8000].map(
    (signs) =>
      listIntegers(0, 16).map(
        (index) => (index < 15 ? MAX_LIMB : MAX_TOP_LIMB) * (-1) ** (signs >> index),
      ) as Limbs,
  );
  const inverseFactor = Fp.inv(Fp.create(1n << 384n));
  const values = [
    0n,
    1n,
    MODULUS / 2n,
    ...listIntegers(1, 16).flatMap((index) => [
      1n << BigInt(24 * index - 1),
      Fp.pow(3n, BigInt(500 * index)),
    ]),
  ]
    .flatMap((value) => [value, -value, value * inverseFactor, (value - 1n) * inverseFactor])
    .map((value) => Fp.create(value));
  assert.deepEqual(values.map(convertFromBigInt).map(convertToBigInt), values);
  const assertCongruent = (actual: Limbs, expected: bigint): void => {
    assert.equal(Fp.create(joinLimbs(actual)), Fp.create(expected));
    assert.ok(actual.every((limb) => Math.abs(limb) <= MAX_LIMB));
    assert.ok((10n * joinLimbs(actual)) ** 2n < (6n * MODULUS) ** 2n);
    assert.equal(isZero(actual), expected % MODULUS === 0n);
  };
  const elements = [...extremeLimbs, ...values.map(convertFromBigInt)];
  for (const left of elements) {
    assertCongruent(square(left), joinLimbs(left) ** 2n * inverseFactor);
    for (const right of elements) {
      assertCongruent(multiply(left, right), joinLimbs(left) * joinLimbs(right) * inverseFactor);
      assertCongruent(
        sumProducts(left, right, right, left),
        2n * joinLimbs(left) * joinLimbs(right) * inverseFactor,
      );
      assertCongruent(
        combineLinearly(8, left, -8, right),
        8n * (joinLimbs(left) - joinLimbs(right)),
      );
    }
  }
});

test("adds equal, opposite and identity points", () => {
  const multiples = [0n, 1n, 2n, ORDER - 1n, ORDER - 2n];
  const generator = convertPoint(Reference.BASE);
  for (const left of multiples) {
    for (const right of multiples) {
      const sum = G1_CURVE.addPoints(
        G1_CURVE.multiplyPoint(generator, left),
        G1_CURVE.multiplyPoint(generator, right),
      );
      assertSamePoint(sum, Reference.BASE.multiplyUnsafe((left + right) % ORDER));
    }
  }
});

for (const count of [1, 2, 30, 256]) {
  test(`sums ${count} weighted hashes and points, with repeats`, () => {
    const messages = listIntegers(0, count).map((index) => Uint8Array.of(count, index % 200));
    const hashes = messages.map((message) =>
      bls12_381.shortSignatures.hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"),
    );
    const weights = generateWeights(count);
    const expected = sumReferencePoints(hashes, weights);
    assertSamePoint(runBlocking(sumWeightedHashes(messages, weights)), expected);
    assertSamePoint(
      runBlocking(G1_CURVE.sumWeightedPoints(hashes.map(convertPoint), weights)),
      expected,
    );
  });
}

test("computes products of pairings, from points that are not normalized", () => {
  const { G2, fields } = bls12_381;
  for (const pairCount of [1, 2, 3]) {
    const pairs = listIntegers(0, pairCount).map((index) => {
      const scalar = fields.Fr.pow(7n, BigInt(1000 * pairCount + index));
      return {
        scalar,
        g1: Reference.BASE.multiply(scalar),
        g2: G2.Point.BASE.multiply(scalar + 1n),
      };
    });
    const steps = multiplyPairings(
      pairs.map(({ scalar, g2 }) => [
        G1_CURVE.multiplyPoint(convertPoint(Reference.BASE), scalar),
        computeMillerLines(g2),
      ]),
    );
    assert.deepEqual(runBlocking(steps), bls12_381.pairingBatch(pairs));
  }
});

test("draws weights of at least 128 bits from every digit value", () => {
  for (const count of [8, 30, 100, 256, 4096]) {
    const { windowSize, digitRows } = generateWeights(count);
    assert.ok(windowSize * digitRows.length >= 128);
    assert.deepEqual(
      new Set(digitRows.flatMap((digits) => [...digits])),
      new Set(listIntegers(-(2 ** (windowSize - 1)), 2 ** windowSize)),
    );
  }
});

test("decodes both signs of a point, and no other flags", () => {
  for (const multiple of listIntegers(1, 20)) {
    const { x } = Reference.BASE.multiplyUnsafe(BigInt(multiple)).toAffine();
    for (const bytes of [encodePoint(0b100, x), encodePoint(0b101, x)]) {
      assertSamePoint(decompressPoint(bytes), Reference.fromBytes(bytes));
    }
    for (const flags of [0, 1, 2, 3, 6, 7]) {
      assert.throws(() => decompressPoint(encodePoint(flags, x)), /flag/);
    }
  }
  assert.throws(() => decompressPoint(encodePoint(0b100, MODULUS)), /modulus/);
  assert.throws(() => decompressPoint(encodePoint(0b100, 1n)), /not on the curve/);
});

for (const prime of [3n, 11n, 10177n, 859267n, 52437899n]) {
  test(`rejects a point with a component of order ${prime}`, () => {
    const factor = (ORDER * COFACTOR) / (prime === 3n ? prime : prime ** 2n);
    const torsionPoints = listIntegers(0, 12)
      .map((x) => ({
        x: convertFromBigInt(BigInt(x)),
        ...computeSquareRoot(convertFromBigInt(BigInt(x ** 3 + 4)), ONE),
      }))
      .filter(({ isSquare }) => isSquare)
      .map(({ x, root }) => G1_CURVE.multiplyPoint({ x, y: root, z: ONE }, factor))
      .filter((point) => point !== IDENTITY);
    assert.ok(torsionPoints.length > 0);
    for (const torsion of torsionPoints) {
      assert.equal(G1_CURVE.multiplyPoint(torsion, prime), IDENTITY);
      for (const { x } of normalizePoints([
        torsion,
        G1_CURVE.addPoints(torsion, convertPoint(Reference.BASE)),
      ])) {
        const bytes = encodePoint(0b100, convertToBigInt(x));
        assert.throws(() => decompressPoint(bytes), /not in the subgroup/);
        assert.throws(() => Reference.fromBytes(bytes));
      }
    }
  });
}
