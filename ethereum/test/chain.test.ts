import assert from "node:assert/strict";
import { test } from "node:test";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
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

test("reads a backlog in a few round trips, and each header once", async () => {
  const endpoint = new MockChain(127);
  const head = await endpoint.chain.getHead(0);
  const branches = await Promise.all(
    [0, 0].map((height) => endpoint.chain.listBranch(head, height)),
  );
  for (const branch of branches) {
    assert.deepEqual(
      branch.map(({ block_hash }) => block_hash),
      listIntegers(1, 127).map((height) => computeBlockHash(height)),
    );
  }
  assert.deepEqual([endpoint.requestCount, endpoint.roundTripCount], [127, 7]);
});
