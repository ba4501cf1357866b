import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { collectItems, listHeights } from "../../test-support/helpers.ts";
import { createChainHandler, type Handler } from "../../test-support/mock-server.ts";
import { listIntegers } from "../../test-support/test-chain.ts";
import {
  chain,
  forgedChain,
  ignoreRequest,
  replyAfterFailure,
  replyLast,
  replyWith,
  startClient,
} from "./support.ts";

const freshness = { genesisTimeMs: 1_000_000, roundIntervalMs: 500, maxAgeMs: 3000 };

/** Stops the clock at `ageMs` after the due time of `height`. */
function setClock(context: TestContext, height: number, ageMs: number): void {
  const dueTimeMs =
    freshness.genesisTimeMs + chain.computeRound(height) * freshness.roundIntervalMs;
  context.mock.reset();
  context.mock.method(Date, "now", () => dueTimeMs + ageMs);
}

test("accepts an age of maxAgeMs, and fails with too_old beyond it", async (context) => {
  const { client } = await startClient(context, [createChainHandler(chain, 5)], { freshness });
  setClock(context, 5, 3000);
  assert.equal((await client.getLatest()).height, 5n);
  await assert.rejects(client.getCertificate(6), { code: "not_final" });
  assert.deepEqual(await client.getRound(11), { status: "pending" });
  assert.deepEqual(listHeights(await client.getRange(4, 3)), [4, 5]);

  setClock(context, 5, 3001);
  const expected = { code: "too_old", message: /height 5 is 3001 ms old, but maxAgeMs is 3000/ };
  await assert.rejects(client.getLatest(), expected);
  await assert.rejects(client.getCertificate(6), expected);
  await assert.rejects(client.getRound(11), expected);
  await assert.rejects(client.getRange(4, 3), expected);
  for (const from of [undefined, 1, 6])
    await assert.rejects(client.watch({ from }).next(), expected);
  // Final history does not depend on the latest height.
  assert.equal((await client.getCertificate(2)).height, 2n);
  assert.equal((await client.getRound(3)).status, "skipped");
  assert.deepEqual(listHeights(await client.getRange(4, 2)), [4, 5]);
});

test("waits beyond the grace period for a fresh answer", async (context) => {
  setClock(context, 20, 100);
  const handlers = [createChainHandler(chain, 1), replyAfterFailure(createChainHandler(chain, 20))];
  const { client, codes } = await startClient(context, handlers, { freshness, gracePeriodMs: 0 });
  assert.equal((await client.getCertificate(20)).height, 20n);
  assert.ok(codes.includes("timeout"));
});

test("returns the current round without waiting for a silent endpoint", async (context) => {
  setClock(context, 5, 100);
  const handlers = [ignoreRequest, createChainHandler(chain, 5)];
  const { client } = await startClient(context, handlers, { freshness });
  assert.equal((await client.getLatest()).height, 5n);
});

test("compares endpoints if the local clock is behind the chain", async (context) => {
  setClock(context, 1, 0);
  const handlers = [createChainHandler(chain, 2), replyLast(createChainHandler(chain, 5))];
  const { client } = await startClient(context, handlers, { freshness });
  assert.equal((await client.getLatest()).height, 5n);
});

test("fails with future_round if the local clock is far behind the chain", async (context) => {
  const { client } = await startClient(context, [createChainHandler(chain, 5)], { freshness });
  setClock(context, 5, -5000);
  assert.equal((await client.getLatest()).height, 5n);

  setClock(context, 5, -5001);
  const expected = { code: "future_round", message: /height 5 is due 5001 ms in the future/ };
  await assert.rejects(client.getLatest(), expected);
  await assert.rejects(client.getCertificate(6), expected);
  await assert.rejects(client.getRound(11), expected);
  await assert.rejects(client.getRange(4, 3), expected);
  for (const from of [undefined, 1, 6])
    await assert.rejects(client.watch({ from }).next(), expected);
  assert.deepEqual(listHeights(await client.getRange(4, 2)), [4, 5]);
});

test("does not prefer a stale endpoint that a slow clock makes look fresh", async (context) => {
  const handlers = [createChainHandler(chain, 2), createChainHandler(chain, 3600)];
  const { client } = await startClient(context, handlers, { freshness });
  setClock(context, 2, -1);
  await assert.rejects(client.getLatest(), { code: "future_round" });
});

test("does not report a forged old certificate as too_old", async (context) => {
  setClock(context, 20, 0);
  const { client } = await startClient(context, [createChainHandler(forgedChain, 1)], {
    freshness,
  });
  await assert.rejects(client.getLatest(), { code: "endpoints_failed" });
});

test("yields old heights while the chain's latest is fresh", async (context) => {
  setClock(context, 30, 100);
  const { client } = await startClient(context, [createChainHandler(chain, 30)], { freshness });
  assert.deepEqual(
    listHeights(await collectItems(client.watch({ from: 1 }), 30)),
    listIntegers(1, 30),
  );
});

for (const [name, laterHandler] of [
  ["the chain stalls", createChainHandler(chain, 5)],
  ["every endpoint fails", replyWith({}, 503)],
] as const) {
  test(`ends an idle stream with too_old when ${name}`, async (context) => {
    setClock(context, 5, 2900);
    let handler = createChainHandler(chain, 5);
    const { client } = await startClient(context, [(url, response) => handler(url, response)], {
      freshness,
    });
    const watcher = client.watch();
    assert.equal((await watcher.next()).value.height, 5n);
    const nextItem = watcher.next();
    handler = laterHandler;
    setClock(context, 5, 3001);
    await assert.rejects(nextItem, { code: "too_old" });
  });
}

test("rejects invalid durations", async (context) => {
  for (const options of [
    { gracePeriodMs: -1 },
    { timeoutMs: 2 ** 31 },
    { freshness: { ...freshness, maxAgeMs: Number.NaN } },
    { freshness: { ...freshness, roundIntervalMs: 0 } },
    { freshness: { ...freshness, genesisTimeMs: undefined as never } },
  ]) {
    await assert.rejects(startClient(context, [ignoreRequest], options), {
      code: "invalid_argument",
    });
  }
});

for (const code of ["upstream_unavailable", "unknown_path"]) {
  test(`continues a slow caller's backlog after a short outage with ${code}`, async (context) => {
    const maxAgeMs = 100_000;
    let [finalHeight, failureCount] = [102, 0];
    const handleRequest: Handler = (url, response) =>
      (failureCount-- > 0
        ? replyWith({ error: { code } }, 503)
        : createChainHandler(chain, finalHeight))(url, response);
    const { client } = await startClient(
      context,
      [handleRequest, replyWith({ error: { code } }, 503)],
      {
        freshness: { ...freshness, maxAgeMs },
      },
    );
    setClock(context, finalHeight, 0);
    const watcher = client.watch({ from: 1 });
    for (const _ of listIntegers(1, 100)) await watcher.next();
    [finalHeight, failureCount] = [300, 2];
    setClock(context, finalHeight, 0);
    assert.deepEqual(listHeights(await collectItems(watcher, 2)), [101, 102]);
  });
}

test("continues after a short outage without waiting for a silent endpoint", async (context) => {
  let [finalHeight, failureCount] = [5, 0];
  const handleRequest: Handler = (url, response) => {
    const fails = url.pathname.endsWith("latest") && failureCount-- > 0;
    (fails ? replyWith({}, 503) : createChainHandler(chain, finalHeight))(url, response);
  };
  const options = { freshness: { ...freshness, maxAgeMs: 20_000 }, timeoutMs: 20_000 };
  const { client, codes } = await startClient(context, [handleRequest, ignoreRequest], options);
  setClock(context, finalHeight, 0);
  const watcher = client.watch();
  await watcher.next();
  [finalHeight, failureCount] = [60, 2];
  setClock(context, finalHeight, 0);
  assert.deepEqual(listHeights(await collectItems(watcher, 2)), [6, 7]);
  assert.deepEqual(new Set(codes), new Set(["http_status"]));
});

test("asks again for an answer that has expired during its request", async (context) => {
  setClock(context, 5, 100);
  let height = 5;
  const suspendClient: Handler = (url, response) => {
    createChainHandler(chain, height)(url, response);
    height = 20;
    setClock(context, height, 100);
  };
  const { client } = await startClient(context, [suspendClient], { freshness });
  assert.deepEqual(listHeights(await collectItems(client.watch(), 1)), [20]);
});

test("fails with too_old if every answer expires during its request", async (context) => {
  let height = 20;
  setClock(context, height, 100);
  const delayAnswer: Handler = (url, response) => {
    createChainHandler(chain, height)(url, response);
    height += 20;
    setClock(context, height, 100);
  };
  const { client } = await startClient(context, [delayAnswer], { freshness });
  await assert.rejects(client.getLatest(), { code: "too_old", message: /height 60 / });
});

test("asks again for an answer that has expired during the grace period", async (context) => {
  let height = 5;
  setClock(context, height, 2700);
  const serveChain: Handler = (url, response) => {
    createChainHandler(chain, height)(url, response);
    if (height === 5) setTimeout(() => setClock(context, 20, 2700), 500);
    height = 20;
  };
  const options = { freshness, gracePeriodMs: 2000 };
  const { client } = await startClient(context, [serveChain, ignoreRequest], options);
  assert.equal((await client.getLatest()).height, 20n);
});

test("does not count a slow store toward the age", async (context) => {
  setClock(context, 5, 100);
  const store = {
    loadHeight: async () => undefined,
    raiseHeight: async () => setClock(context, 5, 4000),
  };
  const { client } = await startClient(context, [createChainHandler(chain, 5)], {
    freshness,
    store,
  });
  assert.equal((await client.getLatest()).height, 5n);
});

test("continues a range beyond a stale latest height, up to the fresh one", async (context) => {
  setClock(context, 9, 0);
  let latestCount = 0;
  const truncatePages: Handler = (url, response) => {
    const height = Number(url.searchParams.get("from") ?? (latestCount++ === 0 ? 3 : 9));
    createChainHandler(chain, Math.min(height, 9))(url, response);
  };
  const { client } = await startClient(context, [truncatePages], { freshness });
  assert.deepEqual(listHeights(await client.getRange(1, 30)), listIntegers(1, 9));
});

test("ends a watch with too_old if no endpoint has ever answered", async (context) => {
  for (const options of [{}, { from: 1 }]) {
    const { client } = await startClient(context, [replyWith({}, 503)], { freshness });
    await assert.rejects(client.watch(options).next(), { code: "too_old" });
  }
});
