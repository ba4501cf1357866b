/** Host name lookups of the default transport in Node.js. */
import assert from "node:assert/strict";
import dns from "node:dns";
import { writeFileSync } from "node:fs";
import type { LookupFunction } from "node:net";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { fetchResponse } from "pelagic-client/node";
import { createTemporaryDirectory } from "../../test-support/helpers.ts";
import { startServer } from "../../test-support/mock-server.ts";

const THREAD_COUNT = 2;
const MOCK_GETENT = `#!/bin/sh
[ "$*" = "-- ahosts healthy.test" ] && printf '127.0.0.1  STREAM healthy.test\\n127.0.0.1  DGRAM\\n'`;

interface Fixture {
  /** Resolves with the status, or the error's code. */
  sendRequest(hostname: string): Promise<number | string>;
  /** Fails the lookups that hold or await a thread. */
  expireLookups(): void;
  assertHealthyNameResolves(): Promise<void>;
}

/** Models libuv's queue of lookups. Only `healthy.test` has a name server that answers. */
async function createFixture(context: TestContext, hasGetent = false): Promise<Fixture> {
  const [directory, searchPath] = [createTemporaryDirectory(context), process.env.PATH];
  if (hasGetent) writeFileSync(join(directory, "getent"), MOCK_GETENT, { mode: 0o755 });
  process.env.PATH = directory;
  context.after(() => Object.assign(process.env, { PATH: searchPath }));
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

test("resolves a name while the lookups of two others hold both threads", {
  timeout: 60_000,
}, async (context) => {
  const { sendRequest } = await createFixture(context, true);
  for (const hostname of ["slow-1.test", "slow-2.test"]) void sendRequest(hostname);
  assert.equal(await sendRequest("healthy.test"), 200);
});

test("without getent, the first timeouts of two names delay no other name", {
  todo: "known issue",
}, async (context) => {
  const { sendRequest, assertHealthyNameResolves } = await createFixture(context);
  for (const hostname of ["silent-1.test", "silent-2.test"]) void sendRequest(hostname);
  await assertHealthyNameResolves();
});
