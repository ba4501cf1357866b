import assert from "node:assert/strict";
import { test } from "node:test";
import type { PelagicClient } from "pelagic-client";
import { CertificateFollower } from "../src/relayer/certificate-follower.ts";

for (const [name, hasLatest, pauseMs] of [
  ["after an outage, if the relay is current", true, 3_600_000],
  ["after an outage, if the relay is catching up", false, 3_600_000],
  ["that another relay shows without a pause", true, 0],
] as const) {
  test(`skips the backlog ${name}`, async (context) => {
    let [nowMs, latestHeight] = [0, 5n];
    context.mock.method(performance, "now", () => nowMs);
    const follower = new CertificateFollower();
    const newestHeights: unknown[] = [];
    const client = {
      getHighWaterMark: () => (pauseMs === 0 ? latestHeight : undefined),
      getLatest: () =>
        hasLatest ? Promise.resolve({ height: latestHeight }) : Promise.reject(new Error("503")),
      async *watch() {
        for (let height = latestHeight; height <= 101n; height++) {
          yield { height };
          newestHeights.push(follower.getNewest()?.height);
          if (height === 6n) [nowMs, latestHeight] = [pauseMs, 100n];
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

for (const [roundIntervalMs, expectedWatchCount] of [
  [500, 2],
  [5, 1],
] as const) {
  test(`a lag of 20 heights opens ${expectedWatchCount} streams at ${roundIntervalMs} ms rounds`, async (context) => {
    let [height, watchCount] = [0, 0];
    context.mock.method(performance, "now", () => height * roundIntervalMs);
    const client = {
      getHighWaterMark: () => BigInt(height === 50 ? height + 20 : height),
      async *watch() {
        watchCount++;
        while (height < 100) yield { height: BigInt(++height) };
        throw new Error("end of the stream");
      },
    };
    await assert.rejects(
      new CertificateFollower().followChain(client as unknown as PelagicClient),
      /end of the stream/,
    );
    assert.equal(watchCount, expectedWatchCount);
  });
}
