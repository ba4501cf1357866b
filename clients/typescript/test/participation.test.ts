import assert from "node:assert/strict";
import { test } from "node:test";
import { TrustAnchor, verifyParticipation } from "pelagic-client";
import { type Handler, sendError } from "../../test-support/mock-server.ts";
import { participationVectors as vectors } from "../../test-support/vectors.ts";
import { replyWith, startClient } from "./support.ts";

const anchor = new TrustAnchor(vectors.anchor);

function replyWithVector(name: string): Handler {
  return replyWith({ encoded: vectors.cases.find((vector) => vector.name === name)?.encoded });
}

function replyWithError(code: string): Handler {
  return (_, response) => sendError(response, 404, code);
}

for (const { name, encoded, error, digest, epoch, witness_count, scores } of vectors.cases) {
  test(`participation vector: ${name}`, () => {
    if (error) return assert.throws(() => verifyParticipation(anchor, encoded), { code: error });
    const report = verifyParticipation(anchor, `0x${encoded}`);
    assert.deepEqual(
      [report.digest, `${report.epoch}`, report.witnessCount, report.encoded],
      [digest, epoch, witness_count, encoded],
    );
    assert.equal(Buffer.from(report.scores).toString("hex"), scores);
  });
}

test("gets a report although other endpoints forge or deny it", async (context) => {
  const handlers = [
    replyWithVector("changed score"),
    replyWithError("no_report"),
    replyWithVector("committee of 4"),
    replyWithVector("committee of 7"),
  ];
  const { client } = await startClient(context, handlers, { anchor });
  assert.deepEqual((await client.getParticipation(3))?.scores, [100, 99, 0, 100, 42, 100, 100]);
  assert.equal(await client.getParticipation(4n), undefined);
});

test("tells a missing report from a wrong one", async (context) => {
  const pending = await startClient(context, [replyWithError("report_pending")], { anchor });
  assert.equal(await pending.client.getParticipation(3), undefined);
  const { client, codes } = await startClient(context, [replyWithVector("committee of 4")], {
    anchor,
  });
  await assert.rejects(client.getParticipation(3), { code: "endpoints_failed" });
  assert.deepEqual(codes, ["epoch_mismatch"]);
  await assert.rejects(client.getParticipation(-1), { code: "invalid_argument" });
});
