import assert from "node:assert/strict";
import { test } from "node:test";
import type { DestinationGateway } from "../src/relayer/messages/destination.ts";
import { MessageQueue } from "../src/relayer/messages/queue.ts";
import type { SourceGateway } from "../src/relayer/messages/source.ts";

/** Block N has message N, none is delivered, and only the block `readableHeight` is not pruned. */
function createQueue(
  nextNonce: number,
  readableHeight: number,
  onFailure = () => {},
): MessageQueue {
  const source = {
    getNextNonce: async () => nextNonce,
    locateMessages: async (nonces: number[]) =>
      new Map(nonces.map((nonce) => [BigInt(nonce), [nonce]])),
    async listMessages(height: bigint) {
      if (height === BigInt(readableHeight)) return [{ nonce: readableHeight }];
      onFailure();
      throw new Error("pruned");
    },
  };
  const destination = {
    async *iteratePending(firstNonce: number, endNonce: number) {
      for (let nonce = Math.max(firstNonce, 1); nonce < endNonce; nonce++) {
        assert.ok(nonce < 100_000, "the scan has no bound");
        yield nonce;
      }
    },
  };
  return new MessageQueue(
    source as unknown as SourceGateway,
    destination as unknown as DestinationGateway,
  );
}

test("reads each pruned block only once before a new message, however slow the failures are", async (context) => {
  let failureCount = 0;
  context.mock.method(performance, "now", () => failureCount * 1000);
  const queue = createQueue(302, 301, () => failureCount++);
  for (let stepCount = 0; stepCount < 30; stepCount++) {
    const { fresh } = await queue.loadMessages();
    if (fresh.length > 0) return assert.ok(failureCount < 320, `${failureCount} failures`);
  }
  assert.fail("the new message was not loaded");
});

test("ends a scan whatever the source's next nonce is", async () => {
  assert.deepEqual((await createQueue(2 ** 62, 1).loadMessages()).fresh, [{ nonce: 1 }]);
});
