/** The TypeScript and Solidity tests check the same vectors, so the three verifiers agree. */
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { PELAGIC_BINARY } from "../test-support/devnet.ts";
import { createTemporaryDirectory } from "../test-support/helpers.ts";
import { vectors } from "../test-support/vectors.ts";

test("gives each vector's verdict with `pelagic verify`", (context) => {
  const anchorFile = join(createTemporaryDirectory(context), "anchor.json");
  writeFileSync(anchorFile, JSON.stringify(vectors.anchor));
  for (const { name, encoded, valid } of vectors.cases) {
    const { status } = spawnSync(PELAGIC_BINARY, ["verify", "--anchor", anchorFile, encoded]);
    assert.equal(status, valid ? 0 : 1, name);
  }
});
