import assert from "node:assert/strict";
import { test } from "node:test";
import { Hardfork } from "@ethereumjs/common";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import {
  computeQuorum,
  type ErrorCode,
  encodeCertificateArguments,
  encodeConstructorArguments,
  TrustAnchor,
  verifyCertificate,
} from "pelagic-client";
import { listIntegers, TestChain } from "../../clients/test-support/test-chain.ts";
import { getExpectedErrorCode, getVector, vectors } from "../../clients/test-support/vectors.ts";
import { deployContract } from "./evm.ts";

const MAX_VERIFICATION_GAS = 135_000;
const CONTRACT_ERRORS: Partial<Record<ErrorCode, string>> = {
  unsupported_version: "UnsupportedVersion",
  invalid_length: "InvalidLength",
  invalid_committee_size: "InvalidCommitteeSize",
  padding_bit_set: "PaddingBitSet",
  below_quorum: "BelowQuorum",
  height_below_first: "HeightBelowFirst",
  epoch_mismatch: "EpochMismatch",
  invalid_point: "InvalidPoint",
  invalid_signature: "InvalidSignature",
  invalid_receipt: "InvalidSignature",
};

const { Fp } = bls12_381.fields;
const anchor = new TrustAnchor(vectors.anchor);
const constructorArguments = encodeConstructorArguments(anchor);
const verifier = await deployContract("PelagicVerifier", constructorArguments);

function encodeCoordinates(x: bigint, y: bigint): string {
  return [x, y].map((value) => value.toString(16).padStart(96, "0")).join("");
}

/** Decompresses without validation, as a dishonest caller would, so the contract is the judge. */
function decompressUnchecked(compressed: string): string {
  const value = BigInt(`0x${compressed}`);
  const x = value & (2n ** 381n - 1n);
  if ((value >> 382n) & 1n) return encodeCoordinates(0n, 0n);
  const root = Fp.pow(Fp.create(x ** 3n + 4n), (Fp.ORDER + 1n) / 4n);
  const hasSignFlag = ((value >> 381n) & 1n) === 1n;
  return encodeCoordinates(x, 2n * root > Fp.ORDER === hasSignFlag ? root : Fp.neg(root));
}

function verifyUnchecked(encoded: string, points?: string) {
  const bitmapSize = Math.ceil(Number.parseInt(encoded.slice(314, 318), 16) / 8);
  const signatures = encoded.slice(318 + 2 * bitmapSize).match(/.{96}/g) ?? [];
  const values = [`0x${encoded}`, `0x${points ?? signatures.map(decompressUnchecked).join("")}`];
  return verifier.callFunction("verifyCertificate", values);
}

test("proves finality by the receipt of a final certificate, and by nothing else", async () => {
  const { encoded } = getVector("with receipt");
  const [body, signature, receipt] = [
    encoded.slice(0, -192),
    encoded.slice(-192, -96),
    encoded.slice(-96),
  ];
  const verifyFinality = (start: string, point: string) =>
    verifier.callFunction("verifyFinality", [`0x${start}${point}${decompressUnchecked(point)}`]);
  const { result, gas } = await verifyFinality(body, receipt);
  assert.deepEqual(result[0].toObject(), (await verifyUnchecked(encoded)).result[0].toObject());
  assert.ok(gas <= MAX_VERIFICATION_GAS);
  const otherBlock = body.slice(0, 58) + "0".repeat(64) + body.slice(122);
  for (const [start, point, message] of [
    [body, signature, "InvalidSignature"],
    [otherBlock, receipt, "InvalidSignature"],
    [body, "c0".padEnd(96, "0"), "InvalidPoint"],
    [body + signature, receipt, "InvalidPointsLength"],
    [body.slice(0, -2), receipt, "InvalidLength"],
  ] as const)
    await assert.rejects(verifyFinality(start, point), { message });
  await assert.rejects(verifier.callFunction("verifyFinality", ["0x"]), {
    message: "InvalidLength",
  });
});

for (const vector of vectors.cases) {
  test(`${vector.valid ? "accepts" : "rejects"} vector on the EVM: ${vector.name}`, async () => {
    if (!vector.valid) {
      const message = CONTRACT_ERRORS[getExpectedErrorCode(vector)];
      return assert.rejects(verifyUnchecked(vector.encoded), { message });
    }
    const { result, gas } = await verifyUnchecked(vector.encoded);
    const expected = verifyCertificate(anchor, vector.encoded);
    assert.deepEqual(result[0].toObject(), {
      epoch: expected.epoch,
      height: expected.height,
      round: expected.round,
      hasReceipt: expected.receipt !== undefined,
      blockHash: `0x${expected.blockHash}`,
      parentHash: `0x${expected.parentHash}`,
      committeeRoot: `0x${expected.committeeRoot}`,
      transcriptRoot: `0x${expected.transcriptRoot}`,
      digest: `0x${vector.digest}`,
    });
    assert.ok(expected.receipt !== undefined || gas <= MAX_VERIFICATION_GAS, `gas is ${gas}`);
  });
}

test("rejects points that do not match the certificate", async () => {
  const { encoded } = getVector("first height");
  const point = decompressUnchecked(encoded.slice(-96));
  const [x, y] = [BigInt(`0x${point.slice(0, 96)}`), BigInt(`0x${point.slice(96)}`)];
  const otherPoint = decompressUnchecked(getVector("committee of 4").encoded.slice(-96));
  const invalidPoints = [
    otherPoint,
    encodeCoordinates(x, Fp.neg(y)),
    encodeCoordinates(x, y + 1n),
    encodeCoordinates(x, y + Fp.ORDER),
    encodeCoordinates(x + 2n ** 383n, y),
  ];
  for (const points of invalidPoints) {
    await assert.rejects(verifyUnchecked(encoded, points), { message: "InvalidPoint" });
  }
  for (const points of ["", point.slice(2), point + point]) {
    await assert.rejects(verifyUnchecked(encoded, points), { message: "InvalidPointsLength" });
  }
  await assert.rejects(verifyUnchecked("", ""), { message: "InvalidLength" });
});

test("rejects the identity and a torsion component in either point of a final certificate", async () => {
  const { encoded } = getVector("with receipt");
  const [body, signature, receipt] = [
    encoded.slice(0, -192),
    encoded.slice(-192, -96),
    encoded.slice(-96),
  ];
  const addTorsion = (compressed: string): string => {
    const { Point } = bls12_381.G1;
    // (0, 2) has order 3.
    const torsion = Point.fromAffine({ x: 0n, y: 2n });
    const { x, y } = Point.fromHex(compressed).add(torsion).toAffine();
    return (x | ((2n * y > Fp.ORDER ? 5n : 4n) << 381n)).toString(16);
  };
  const encodeIdentity = (): string => "80".padEnd(96, "0");
  for (const alterPoint of [addTorsion, encodeIdentity]) {
    for (const pair of [
      [alterPoint(signature), receipt],
      [signature, alterPoint(receipt)],
    ]) {
      const points = pair.map((point) =>
        point === encodeIdentity() ? encodeCoordinates(0n, 0n) : decompressUnchecked(point),
      );
      await assert.rejects(verifyUnchecked(body + pair.join(""), points.join("")), {
        message: "InvalidPoint",
      });
    }
  }
});

test("counts signers exactly at the boundaries of bytes and words", async () => {
  const chain = new TestChain();
  const contract = await deployContract(
    "PelagicVerifier",
    encodeConstructorArguments(new TrustAnchor(chain.anchor)),
  );
  const verifySigners = (committeeSize: number, signerCount: number) => {
    const signers = listIntegers(committeeSize - signerCount, signerCount);
    const encoded = chain.signCertificate(1, { committeeSize, signers });
    return contract.callFunction("verifyCertificate", encodeCertificateArguments(encoded));
  };
  for (const committeeSize of [4, 8, 9, 255, 256, 257, 400, 512, 769, 1000]) {
    const quorum = computeQuorum(committeeSize);
    await assert.rejects(verifySigners(committeeSize, quorum - 1), { message: "BelowQuorum" });
    await assert.doesNotReject(verifySigners(committeeSize, quorum));
  }
  await assert.doesNotReject(verifySigners(1000, 1000));
});

test("refuses to deploy with an invalid anchor, or without the precompiles", async () => {
  const key = constructorArguments[1];
  const cases: [number, unknown, string][] = [
    [0, "", "InvalidAnchor"],
    [0, "x".repeat(65), "InvalidAnchor"],
    [1, `0x${"00".repeat(256)}`, "InvalidPoint"],
    [1, `${key.slice(0, -4)}0000`, "InvalidPoint"],
    [1, `0x${vectors.anchor.group_public_key}`, "InvalidPoint"],
    [3, 0n, "InvalidAnchor"],
  ];
  for (const [index, value, message] of cases) {
    const values = (constructorArguments as unknown[]).with(index, value);
    await assert.rejects(deployContract("PelagicVerifier", values), { message });
  }
  await assert.doesNotReject(
    deployContract("PelagicVerifier", constructorArguments, Hardfork.Prague),
  );
  await assert.rejects(deployContract("PelagicVerifier", constructorArguments, Hardfork.Cancun), {
    message: "PrecompileUnavailable",
  });
});
