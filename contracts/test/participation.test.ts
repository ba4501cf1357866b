import assert from "node:assert/strict";
import { test } from "node:test";
import {
  encodeConstructorArguments,
  encodeParticipationArguments,
  TrustAnchor,
  verifyParticipation,
} from "pelagic-client";
import { participationVectors } from "../../clients/test-support/vectors.ts";
import { deployContract } from "./evm.ts";

const MAX_GAS = 140_000;
const CONTRACT_ERRORS: Record<string, string> = {
  invalid_signature: "InvalidSignature",
  invalid_length: "InvalidLength",
  unsupported_version: "UnsupportedVersion",
};

const anchor = new TrustAnchor(participationVectors.anchor);
const verifier = await deployContract("PelagicParticipation", encodeConstructorArguments(anchor));
const validVectors = participationVectors.cases.filter(({ error }) => !error);

test("returns the fields of each valid report", async (context) => {
  for (const { name, encoded, scores } of validVectors) {
    const values = encodeParticipationArguments(encoded);
    const { result, gas } = await verifier.callFunction("verifyParticipation", values);
    const expected = verifyParticipation(anchor, encoded);
    assert.deepEqual(result[0].toObject(), {
      epoch: expected.epoch,
      witnessCount: BigInt(expected.witnessCount),
      committeeRoot: `0x${expected.committeeRoot}`,
      scores: `0x${scores}`,
    });
    context.diagnostic(`${name}: ${gas} gas`);
    assert.ok(gas <= MAX_GAS, `${name} takes ${gas} gas`);
  }
});

test("reverts on a forged or malformed report", async () => {
  const [validReport, validPoint] = encodeParticipationArguments(validVectors[0]?.encoded ?? "");
  for (const { encoded, error = "" } of participationVectors.cases) {
    const message = CONTRACT_ERRORS[error];
    if (!message) continue;
    const isWellFormed = error === "invalid_signature";
    const point = isWellFormed ? encodeParticipationArguments(encoded)[1] : validPoint;
    const call = verifier.callFunction("verifyParticipation", [`0x${encoded}`, point]);
    await assert.rejects(call, { message });
  }
  const call = verifier.callFunction("verifyParticipation", [validReport, `${validPoint}00`]);
  await assert.rejects(call, { message: "InvalidPointsLength" });
});
