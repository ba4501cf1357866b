import assert from "node:assert/strict";
import { test } from "node:test";
import { computeBlockHash, MockChain } from "../test-support/mock-chain.ts";

test("confirms the head's ancestor, although a backend has an orphan at that height", async () => {
  const endpoint = new MockChain(13);
  endpoint.numberForkHeight = 11;
  assert.equal((await endpoint.chain.getHead(2)).block_hash, computeBlockHash(11));
});

test("links each window of a long backlog to the head, with at most two requests per block", async () => {
  const blockCount = 40_000;
  const endpoint = new MockChain(blockCount);
  endpoint.numberForkHeight = 1;
  const head = await endpoint.chain.getHead("finalized");
  for (let height = 64; height < blockCount;) {
    const previousCount = endpoint.requestCount;
    const ancestor = await endpoint.chain
      .limitHeight(head, height)
      .catch((error) => assert.equal(error.code, "headers_loading"));
    assert.ok(endpoint.requestCount <= Math.min(previousCount + 128, 2 * blockCount));
    if (!ancestor) continue;
    assert.equal(ancestor.block_hash, computeBlockHash(height));
    height += 64;
  }
});
