import assert from "node:assert/strict";
import { test } from "node:test";
import type { PelagicClient } from "pelagic-client";
import { CertificateFollower } from "../src/relayer/certificate-follower.ts";

for (const hasLatest of [true, false]) {
  test(`skips the backlog after an outage, if the relay ${hasLatest ? "is current" : "is catching up"}`, async (context) => {
    let [nowMs, latestHeight] = [0, 5n];
    context.mock.method(performance, "now", () => nowMs);
    const follower = new CertificateFollower();
    const newestHeights: unknown[] = [];
    const client = {
      getLatest: () =>
        hasLatest ? Promise.resolve({ height: latestHeight }) : Promise.reject(new Error("503")),
      async *watch() {
        for (let height = latestHeight; height <= 101n; height++) {
          yield { height };
          newestHeights.push(follower.getNewest()?.height);
          if (height === 6n) [nowMs, latestHeight] = [3_600_000, 100n];
        }
        throw new Error("end of the stream");
      },
    };
    await assert.rejects(
      follower.followChain(client as unknown as PelagicClient),
      /end of the stream/,
    );
    assert.deepEqual(newestHeights, [5n, 6n, 100n, 101n]);
  });
}
