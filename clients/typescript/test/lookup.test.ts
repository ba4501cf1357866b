/** Host name lookups of the default transport in Node.js. */
import assert from "node:assert/strict";
import dns from "node:dns";
import type { LookupFunction } from "node:net";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { fetchResponse } from "pelagic-client/node";
import { createTemporaryDirectory } from "../../test-support/helpers.ts";
import { startServer } from "../../test-support/mock-server.ts";

const THREAD_COUNT = 2;

interface Fixture {
  /** Resolves with the status, or the error's code. */
  sendRequest(hostname: string): Promise<number | string>;
  /** Fails the lookups that hold or await a thread. */
  expireLookups(): void;
  assertHealthyNameResolves(): Promise<void>;
}

/** Models libuv's queue of lookups. Only `healthy.test` has a name server that answers. */
async function createFixture(context: TestContext): Promise<Fixture> {
  const { PATH, NODE_OPTIONS = "" } = process.env;
  // A lookup must need no other program, and must not run the application's preloaded modules.
  process.env.PATH = createTemporaryDirectory(context);
  process.env.NODE_OPTIONS = "--require missing-module";
  context.after(() => Object.assign(process.env, { PATH, NODE_OPTIONS }));
  const url = await startServer(context, (_, response) => response.end());
  const queue: Parameters<LookupFunction>[2][] = [];
  let resolvedCount = 0;
  const lookUpHost: LookupFunction = (hostname, _options, callback) => {
    if (hostname !== "healthy.test" || queue.length >= THREAD_COUNT)
      return void queue.push(callback);
    resolvedCount += 1;
    process.nextTick(callback, null, [{ address: "127.0.0.1", family: 4 }]);
  };
  context.mock.method(dns, "lookup", lookUpHost);
  const fixture: Fixture = {
    sendRequest: (hostname) =>
      fetchResponse(url.replace("127.0.0.1", hostname)).then(
        ({ status }) => status,
        ({ code }) => code,
      ),
    expireLookups() {
      for (const callback of queue.splice(0))
        callback(Object.assign(new Error("the lookup timed out"), { code: "EAI_AGAIN" }), []);
    },
    async assertHealthyNameResolves() {
      await setImmediate();
      const status = fixture.sendRequest("healthy.test");
      await setImmediate();
      assert.equal(resolvedCount, 1);
      assert.equal(await status, 200);
    },
  };
  context.after(async () => {
    while (queue.length > 0) {
      fixture.expireLookups();
      await setImmediate();
    }
  });
  return fixture;
}

test("requests to a name without an answer delay no other name", async (context) => {
  const { sendRequest, assertHealthyNameResolves } = await createFixture(context);
  for (let index = 0; index < 5; index++) void sendRequest("silent.test");
  await assertHealthyNameResolves();
});

test("several names whose lookups have timed out delay no other name", async (context) => {
  const { sendRequest, expireLookups, assertHealthyNameResolves } = await createFixture(context);
  const hostnames = ["failed-1.test", "failed-2.test", "failed-3.test"];
  const codes = Promise.all(hostnames.map(sendRequest));
  await setImmediate();
  expireLookups();
  assert.deepEqual(await codes, ["EAI_AGAIN", "EAI_AGAIN", "EAI_AGAIN"]);
  for (const hostname of hostnames) void sendRequest(hostname);
  await assertHealthyNameResolves();
});

test("resolves a name while two others hold both threads, without getent", {
  timeout: 60_000,
}, async (context) => {
  const { sendRequest } = await createFixture(context);
  for (const hostname of ["silent-1.test", "silent-2.test"]) void sendRequest(hostname);
  assert.equal(await sendRequest("localhost"), 200);
});
