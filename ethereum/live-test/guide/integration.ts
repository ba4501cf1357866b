/** The shell blocks of docs/integration.md. `guide.test.ts` runs this file in a network namespace. */
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import {
  copyFileSync,
  existsSync,
  mkdirSync,
  readFileSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { ExampleStaking } from "pelagic-contracts";
import type { Hash } from "viem";
import { PELAGIC_BINARY } from "../../../clients/test-support/devnet.ts";
import {
  createScope,
  createTemporaryDirectory,
  type Scope,
  waitUntil,
} from "../../../clients/test-support/helpers.ts";
import { startAnvil } from "../../test-support/anvil.ts";
import { ConsensusClient, startEngineNode } from "../../test-support/engine-node.ts";
import { Operator, runPelagic, startGenesis } from "../../test-support/operator.ts";
import { MAIN_FILE } from "../../test-support/service.ts";

const ROOT_DIRECTORY = fileURLToPath(new URL("../../../", import.meta.url));
/** The build has already run, so these two commands only stand for its results. */
const BUILD_FUNCTIONS = `
cargo() { [[ "$1 $2 $3" == "run --release --" ]] && "$PELAGIC_BINARY" "\${@:4}"; }
npm() { [[ $* == ci || $* == "run build" ]]; }
`;
const BLOCKS = [
  ...readFileSync(join(ROOT_DIRECTORY, "docs/integration.md"), "utf8").matchAll(
    /```sh\n(.*?)```/gs,
  ),
].map(([, text = ""]) => text);
const unusedBlocks = new Set(BLOCKS);

/** Starts the only block that contains `keyword`, in `directory`. */
function startBlock(
  scope: Scope,
  directory: string,
  keyword: string,
  variables: NodeJS.ProcessEnv = {},
) {
  const [block = "", ...others] = BLOCKS.filter((text) => text.includes(keyword));
  assert.ok(unusedBlocks.delete(block) && others.length === 0, `one block has ${keyword}`);
  const child = spawn("bash", ["-euo", "pipefail", "-c", BUILD_FUNCTIONS + block], {
    cwd: directory,
    env: { ...process.env, PELAGIC_BINARY, ...variables },
    detached: true,
    stdio: ["ignore", "inherit", "inherit"],
  });
  const exitCode = once(child, "exit").then(([code]) => code);
  const stopBlock = async (): Promise<void> => {
    if (child.exitCode === null && child.signalCode === null)
      process.kill(-Number(child.pid), "SIGINT");
    await exitCode;
  };
  scope.after(stopBlock);
  return { exitCode, stopBlock };
}

/** Gives `directory` what the examples use of a checkout and of an installed package. */
function linkCheckout(directory: string): string {
  mkdirSync(join(directory, "node_modules/.bin"), { recursive: true });
  for (const name of ["examples", "node_modules/.bin/tsx"])
    symlinkSync(join(ROOT_DIRECTORY, name), join(directory, name));
  const script = `#!/bin/sh\nexec node '${MAIN_FILE}' "$@"\n`;
  writeFileSync(join(directory, "node_modules/.bin/pelagic-ethereum"), script, { mode: 0o755 });
  return directory;
}

/** The first operator has the default ports, and the examples run in its directory. */
async function startNetwork(scope: Scope) {
  const parent = createTemporaryDirectory(scope);
  const operators = [7400, 7500, 7600, 7700].map(
    (port) => new Operator(scope, join(parent, String(port)), port),
  );
  startGenesis(operators, {});
  const [own, ...others] = operators as [Operator, ...Operator[]];
  await own.waitForValidator(
    "the genesis",
    async (client) => (await client.getStatus()).sealed_epoch === 0,
  );
  const startOtherAdapters = (): Promise<unknown> =>
    Promise.all(
      others.map((other) =>
        other.restartAdapter({ "rpc-url": "http://127.0.0.1:8545", confirmations: 2 }),
      ),
    );
  return { directory: linkCheckout(own.getPath("")), operators, own, startOtherAdapters };
}

function waitForListener(port: number, isOpen = true): Promise<boolean> {
  return waitUntil(`port ${port}`, () =>
    fetch(`http://127.0.0.1:${port}`).then(
      () => isOpen,
      () => !isOpen,
    ),
  );
}

test("Example", async (context) => {
  const scope = createScope(context);
  const directory = linkCheckout(createTemporaryDirectory(scope));
  startBlock(scope, directory, "devnet --no-chain");
  await waitUntil("the anchor", () => existsSync(join(directory, "devnet-example/anchor.json")));
  assert.equal(await startBlock(scope, directory, "examples/chain-node").exitCode, 0);
});

test("Requests", async (context) => {
  const scope = createScope(context);
  const { directory, operators, own } = await startNetwork(scope);
  const files = operators.map((operator) => operator.getPath("public-identity.json"));
  writeFileSync(own.getPath("roster.json"), runPelagic("roster", {}, files));
  const hashes = { block_hash: "ab".repeat(32), parent_hash: "cd".repeat(32) };
  assert.equal(await startBlock(scope, directory, "curl", { ...hashes, epoch: "1" }).exitCode, 0);
  assert.deepEqual((await own.client.listBlocks()).blocks, [{ height: 7, round: 9, ...hashes }]);
  assert.equal((await own.client.getRoster(1))?.length, 4);
});

test("Ethereum adapter", async (context) => {
  const scope = createScope(context);
  const { directory, operators, own, startOtherAdapters } = await startNetwork(scope);
  const { client, waitForReceipt } = await startAnvil(scope, { port: 8545 });
  const { contractAddress } = await waitForReceipt(
    client.deployContract({ ...ExampleStaking, args: [1n, 1n] }),
  );
  const { stopBlock } = startBlock(scope, directory, "--staking-contract", {
    staking_contract: String(contractAddress),
  });
  await startOtherAdapters();
  // The quorum now needs the example's adapter.
  await operators[3]?.adapter?.stopProcess();
  await client.mine({ blocks: 4 });
  await own.waitForValidator("height 3", async (client) => !!(await client.getCertifiedBlock(3)));
  await own.waitForValidator("a roster", async (client) => !!(await client.getRoster(1)));
  await stopBlock();
  await waitForListener(7403, false);
});

test("Engine API", async (context) => {
  const scope = createScope(context);
  const { directory, own, startOtherAdapters } = await startNetwork(scope);
  const node = await startEngineNode(scope, [8545, 8551]);
  copyFileSync(node.secretFile, own.getPath("jwt.hex"));
  await startOtherAdapters();
  const producer = new ConsensusClient("http://127.0.0.1:7405", node.secret);
  const hashes = [node.genesisHash];
  for (const [keyword, port] of [
    ["--chain-token-file chain-token \\", 7403],
    ["follow", 7406],
  ] as const) {
    const { stopBlock } = startBlock(scope, directory, keyword, {
      relay_url: "http://127.0.0.1:7501",
    });
    await waitForListener(7405);
    hashes.push(...(await producer.produceBlocks(hashes.at(-1) as Hash, 6)));
    await waitUntil("the tag", async () => (await node.getTagHash("finalized")) === hashes.at(-3));
    assert.equal(await node.getTagHash("latest"), hashes.at(-1));
    await waitUntil("readiness", async () => (await fetch(`http://127.0.0.1:${port}/readyz`)).ok);
    await stopBlock();
    await waitForListener(7405, false);
  }
});

test("every block has run", () => assert.deepEqual([...unusedBlocks], []));
