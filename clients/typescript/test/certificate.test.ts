import assert from "node:assert/strict";
import { test } from "node:test";
import {
  TrustAnchor,
  verifyCertificate,
  verifyFinalCertificate,
  verifyFinalCertificates,
} from "pelagic-client";
import { listHeights } from "../../test-support/helpers.ts";
import { listIntegers, TestChain } from "../../test-support/test-chain.ts";
import { getExpectedErrorCode, getVector, vectors } from "../../test-support/vectors.ts";

const anchor = new TrustAnchor(vectors.anchor);

for (const vector of vectors.cases) {
  test(`${vector.valid ? "accepts" : "rejects"} vector: ${vector.name}`, () => {
    if (vector.valid) {
      assert.equal(verifyCertificate(anchor, vector.encoded).digest, vector.digest);
    } else {
      const code = getExpectedErrorCode(vector);
      assert.throws(() => verifyCertificate(anchor, vector.encoded), { code });
    }
  });
}

test("decodes heights above 2^53 exactly", () => {
  const { height } = verifyCertificate(anchor, getVector("largest height").encoded);
  assert.equal(height, 2n ** 64n - 1n);
});

test("accepts upper-case prefixed hex, and bytes at an offset in their buffer", () => {
  const { encoded } = getVector("with receipt");
  const expected = verifyFinalCertificate(anchor, encoded);
  const bytes = Buffer.from(`ffff${encoded}`, "hex").subarray(2);
  assert.deepEqual(verifyFinalCertificate(anchor, `0X${encoded.toUpperCase()}\r\n`), expected);
  assert.deepEqual(verifyFinalCertificate(anchor, bytes), expected);
});

test("rejects input that is not a certificate", () => {
  assert.throws(() => verifyCertificate(anchor, ""), { code: "invalid_length" });
  assert.throws(() => verifyCertificate(anchor, "xyz"), { code: "invalid_hex" });
});

test("requires the receipt of a final certificate", () => {
  const { encoded } = getVector("first height");
  assert.throws(() => verifyFinalCertificate(anchor, encoded), { code: "missing_receipt" });
});

test("rejects every other combination of point flags", () => {
  const bytes = Buffer.from(getVector("first height").encoded, "hex");
  const offset = bytes.length - 48;
  const original = bytes.readUInt8(offset);
  for (let flags = 1; flags < 8; flags++) {
    bytes.writeUInt8(original ^ (flags << 5), offset);
    const code = flags === 1 ? "invalid_signature" : "invalid_point";
    assert.throws(() => verifyCertificate(anchor, bytes), { code });
  }
});

test("rejects a batch with exchanged receipts, whose unweighted sum is valid", () => {
  const chain = new TestChain();
  const chainAnchor = new TrustAnchor(chain.anchor);
  const heights = listIntegers(1, 10);
  const batch = heights.map((height) => chain.getEncoded(height));
  assert.deepEqual(listHeights(verifyFinalCertificates(chainAnchor, batch)), heights);
  batch[2] = chain.getEncoded(3).slice(0, -96) + chain.getEncoded(9).slice(-96);
  batch[8] = chain.getEncoded(9).slice(0, -96) + chain.getEncoded(3).slice(-96);
  assert.throws(() => verifyFinalCertificates(chainAnchor, batch), {
    code: "invalid_receipt",
    message: /height 3 /,
  });
});

test("parses an anchor with a byte order mark, CRLF and upper-case prefixed hex", () => {
  const group_public_key = `0x${vectors.anchor.group_public_key.toUpperCase()}`;
  const text = JSON.stringify({ ...vectors.anchor, group_public_key }, null, 2);
  const parsed = new TrustAnchor(`\uFEFF${text.replaceAll("\n", "\r\n")}\r\n`);
  assert.equal(parsed.fingerprint, anchor.fingerprint);
});

test("rejects an invalid anchor and names the key", () => {
  const cases: [string, unknown][] = [
    ["chain_id", ""],
    ["chain_id", "é".repeat(33)],
    ["chain_id", undefined],
    ["group_public_key", `c0${"00".repeat(95)}`],
    ["group_public_key", anchor.groupKey.point.toHex(false)],
    ["group_public_key", "abc"],
    ["first_height", -1],
    ["first_height", 2 ** 53],
    ["epoch_length", 0],
    ["epoch_length", null],
  ];
  for (const [key, value] of cases) {
    assert.throws(() => new TrustAnchor({ ...vectors.anchor, [key]: value }), {
      code: "invalid_anchor",
      message: new RegExp(key),
    });
  }
});
