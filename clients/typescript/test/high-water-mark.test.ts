/** A high-water mark that other processes write too. */
import assert from "node:assert/strict";
import { promises as fileSystem, readdirSync, writeFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { join } from "node:path";
import { test } from "node:test";
import { DirectoryStore } from "pelagic-client/node";
import { createTemporaryDirectory } from "../../test-support/helpers.ts";
import { createChainHandler } from "../../test-support/mock-server.ts";
import { chain, startClient } from "./support.ts";

test("stores a mark that it has only loaded before it returns a height", async (context) => {
  const raisedHeights: bigint[] = [];
  const store = {
    loadHeight: async () => 5n,
    raiseHeight: async (_: string, height: bigint) => void raisedHeights.push(height),
  };
  const { client } = await startClient(context, [createChainHandler(chain, 5)], { store });
  await client.getCertificate(2);
  assert.deepEqual(raisedHeights, [5n]);
  await client.getLatest();
  assert.deepEqual(raisedHeights, [5n]);
});

test("loads the mark although listings miss the entries that change meanwhile", async (context) => {
  const directory = createTemporaryDirectory(context);
  const writer = new DirectoryStore(directory);
  let [height, isWriting] = [57n, false];
  await writer.raiseHeight("key", height);
  const { mock } = context.mock.method(fileSystem, "readdir", async (path: string) => {
    const names = readdirSync(path);
    if (isWriting || height === 60n) return names;
    isWriting = true;
    await writer.raiseHeight("key", ++height);
    isWriting = false;
    return readdirSync(path).filter((name) => names.includes(name));
  });
  syncBuiltinESMExports();
  const loadedHeight = await new DirectoryStore(directory).loadHeight("key");
  mock.restore();
  syncBuiltinESMExports();
  assert.equal(loadedHeight, 60n);
});

test("loads the mark of release 0.2", async (context) => {
  const directory = createTemporaryDirectory(context);
  const store = new DirectoryStore(directory);
  writeFileSync(join(directory, "pelagic-high-water-mark-v1-key-40"), "");
  assert.equal(await store.loadHeight("key"), 40n);
  await store.raiseHeight("key", 7n);
  assert.equal(await store.loadHeight("key"), 40n);
  await store.raiseHeight("key", 41n);
  assert.equal(await store.loadHeight("key"), 41n);
});
