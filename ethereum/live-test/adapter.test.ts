/** One network on anvil, taken through consecutive stages. The test mines every block itself. */
import assert from "node:assert/strict";
import { copyFileSync, existsSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { ExampleStaking } from "pelagic-contracts";
import type { Address } from "viem";
import { findFreePorts, PELAGIC_BINARY } from "../../clients/test-support/devnet.ts";
import type { Scope } from "../../clients/test-support/helpers.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { verifyIdentity } from "../src/adapter/identity.ts";
import { startAnvil } from "../test-support/anvil.ts";
import { Operator, runPelagic } from "../test-support/operator.ts";

const FIRST_HEIGHT = 20_000_000;
const EPOCH_LENGTH = 40;
/** At this offset in an epoch, a handoff to the roster is valid, and the default one is not yet. */
const HANDOFF_OFFSET = 22;

const directory = mkdtempSync(join(tmpdir(), "pelagic-adapter-"));
const cleanups: (() => unknown)[] = [() => rmSync(directory, { recursive: true })];
const scope: Scope = { after: (cleanUp) => cleanups.unshift(cleanUp) };
after(async () => {
  for (const cleanUp of cleanups) await cleanUp();
});

const basePort = await findFreePorts();
const operators = listIntegers(0, 7).map(
  (index) => new Operator(scope, join(directory, String(index)), basePort + 1 + 3 * index),
);
const anvilOptions = { port: basePort, number: FIRST_HEIGHT - 20, timestamp: 1_700_000_000 };
const { url, client: chain, child: anvil, waitForReceipt } = await startAnvil(scope, anvilOptions);
const deployment = await waitForReceipt(
  chain.deployContract({ ...ExampleStaking, args: [1n, 100n] }),
);
const staking = { abi: ExampleStaking.abi, address: deployment.contractAddress as Address };
const blockOptions = { "rpc-url": url, confirmations: 0 };
const adapterOptions = { ...blockOptions, "staking-contract": staking.address };

function getOperator(index: number): Operator {
  return operators[index] as Operator;
}

async function registerIdentity(identity: object | string, value: bigint): Promise<void> {
  const args = [typeof identity === "string" ? identity : JSON.stringify(identity)] as const;
  await waitForReceipt(
    chain.writeContract({ ...staking, functionName: "registerIdentity", args, value }),
  );
}

async function getBlockHash(offset: number): Promise<string> {
  return (await chain.getBlock({ blockNumber: BigInt(FIRST_HEIGHT + offset) })).hash.slice(2);
}

async function mineThrough(offset: number): Promise<void> {
  const blocks = FIRST_HEIGHT + offset - Number(await chain.getBlockNumber());
  if (blocks > 0) await chain.mine({ blocks });
}

/** Waits until the operators at `indices` have a certificate of the chain's block at `offset`. */
async function finalizeThrough(offset: number, indices: readonly number[]): Promise<void> {
  await mineThrough(offset);
  const expectedHash = await getBlockHash(offset);
  for (const operator of indices.map(getOperator)) {
    await operator.waitForValidator(
      `a certificate at offset ${offset}`,
      async (client) =>
        (await client.getCertifiedBlock(FIRST_HEIGHT + offset))?.block_hash === expectedHash,
    );
  }
}

async function waitUntilHeld(operator: Operator, offset: number): Promise<void> {
  const hash = await getBlockHash(offset);
  await operator.waitForValidator(`block ${hash}`, async (client) =>
    (await client.listBlocks()).blocks.some((block) => block.block_hash === hash),
  );
}

async function assertSealed(epoch: number, expectedIndices: readonly number[]): Promise<void> {
  const observer = getOperator(0);
  await observer.waitForValidator(
    `the seal of epoch ${epoch}`,
    async (client) => (await client.getMembers(epoch)).length > 0,
  );
  assert.deepEqual(
    (await observer.client.getMembers(epoch)).map(({ address }) => address),
    expectedIndices.map((index) => getOperator(index).identity.address),
  );
}

async function restartAdapters(
  indices: readonly number[],
  options: typeof blockOptions = adapterOptions,
): Promise<void> {
  for (const index of indices) await getOperator(index).restartAdapter(options);
}

async function startJoiner(joiner: Operator): Promise<void> {
  for (const name of ["genesis.json", "anchor.json"]) {
    copyFileSync(getOperator(0).getPath(name), joiner.getPath(name));
  }
  joiner.startValidator([0, 2].map(getOperator));
  await (await joiner.restartAdapter(adapterOptions)).waitForOutput(/(computed the roster)/);
}

test("attaches at height 20,000,000, and follows a reorganization", async () => {
  const members = operators.slice(0, 4);
  const genesis = runPelagic(
    "genesis",
    {
      "chain-id": "anvil",
      "first-height": FIRST_HEIGHT,
      "epoch-length": EPOCH_LENGTH,
      "phase-window-ms": 3000,
    },
    members.map((member) => member.getPath("public-identity.json")),
  );
  const adapter = await getOperator(0).restartAdapter(adapterOptions);
  await adapter.waitForProblem("validator_unavailable");
  for (const member of members) {
    writeFileSync(member.getPath("genesis.json"), genesis);
    member.startValidator();
    await registerIdentity(member.identity, 10n);
  }
  const { identity } = getOperator(4);
  await registerIdentity(`\ufeff${JSON.stringify(identity, null, 2)}\r\n`, 20n);
  const { proof_of_possession, transport_key } = getOperator(0).identity;
  for (const invalidIdentity of [
    "{",
    Object.values(identity),
    { ...identity, unknown_field: 1 },
    { ...identity, proof_of_possession },
    { ...identity, transport_key: `0x${transport_key}` },
  ]) {
    await registerIdentity(invalidIdentity, 100n);
  }

  // Only one validator receives the first fork, so it cannot be certified.
  await mineThrough(-1);
  const id = await chain.snapshot();
  await registerIdentity(getOperator(6).identity, 1000n);
  await mineThrough(2);
  await waitUntilHeld(getOperator(0), 2);
  await chain.revert({ id });
  await mineThrough(1);
  await waitUntilHeld(getOperator(0), 1);
  await restartAdapters([1, 2, 3]);
  await finalizeThrough(3, [0, 1, 2, 3]);
});

test("admits a joiner despite invalid registrations, by the stakes at the epoch's start", async () => {
  await waitForReceipt(
    chain.writeContract({ ...staking, functionName: "deregisterIdentity", args: [1n] }),
  );
  await registerIdentity(getOperator(5).identity, 40n);
  await registerIdentity(getOperator(6).identity, 30n);
  // The chain node has pruned the state of the epoch's first height when these adapters start.
  await finalizeThrough(18, [0]);
  await assert.rejects(chain.getCode({ ...staking, blockNumber: BigInt(FIRST_HEIGHT) }));
  for (const operator of [2, 3].map(getOperator)) {
    const adapter = await operator.restartAdapter(adapterOptions);
    await adapter.waitForOutput(/(computed the roster)/);
    const skips = [...adapter.output.matchAll(/"registration_id":(\d+)/g)];
    assert.deepEqual(
      skips.map((match) => Number(match[1])),
      listIntegers(5, 5),
    );
  }
  await startJoiner(getOperator(4));
  await finalizeThrough(HANDOFF_OFFSET, [0]);
  await assertSealed(1, [0, 1, 2, 4]);
});

test("stays within the churn limit after a carry-over, and removes a leaver", async () => {
  // Half of the committee gets no roster, so no handoff has a quorum.
  await restartAdapters([1, 2], blockOptions);
  await finalizeThrough(EPOCH_LENGTH, [0, 1, 2, 4]);
  for (const { adapter } of [0, 4].map(getOperator)) {
    await adapter?.waitForOutput(/("epoch":2,.*computed the roster)/);
  }
  await getOperator(3).adapter?.stopProcess();
  await finalizeThrough(2 * EPOCH_LENGTH, [0, 1, 2, 4]);
  await assertSealed(2, [0, 1, 2, 4]);
  assert.equal(Reflect.get(await getOperator(0).client.getStatus(), "carried_over"), true);

  await restartAdapters([1, 2]);
  await startJoiner(getOperator(5));
  await finalizeThrough(2 * EPOCH_LENGTH + HANDOFF_OFFSET, [0]);
  await assertSealed(3, [0, 5, 2, 4]);
  await finalizeThrough(3 * EPOCH_LENGTH + 1, [0, 5, 2, 4]);
  for (const leaver of [1, 3].map(getOperator)) {
    await leaver.waitForValidator(
      "retirement",
      async (client) => (await client.getStatus()).state === "retired",
    );
    await leaver.adapter?.stopProcess();
    await leaver.validator?.stopProcess();
  }
});

test("submits blocks and the roster again after the validator loses its disk", async () => {
  const [operator, offset] = [getOperator(0), 3 * EPOCH_LENGTH + 3];
  for (const { adapter } of [5, 2, 4].map(getOperator)) await adapter?.stopProcess("SIGKILL");
  await mineThrough(offset);
  await waitUntilHeld(operator, offset);
  await operator.validator?.stopProcess("SIGKILL");
  rmSync(operator.getPath("data"), { recursive: true });
  operator.startValidator([5, 2, 4].map(getOperator));
  await waitUntilHeld(operator, offset);
  await operator.waitForValidator("a roster", async () =>
    existsSync(operator.getPath("data/rosters/4")),
  );
  await restartAdapters([5, 2, 4]);
  await finalizeThrough(offset, [0, 5, 2, 4]);
});

test("resumes after the chain node loses its disk and synchronizes again", async () => {
  const { adapter } = getOperator(2);
  assert.ok(adapter);
  const state = await chain.dumpState();
  await anvil.stopProcess();
  await adapter.waitForProblem("rpc_failed");
  await startAnvil(scope, anvilOptions);
  await adapter.waitForProblem("chain_behind");
  await chain.loadState({ state });
  await finalizeThrough(3 * EPOCH_LENGTH + 5, [0, 5, 2, 4]);
  await adapter.waitUntilReady();
});

test("reports a chain that contradicts a certificate", async () => {
  const { adapter, client } = getOperator(2);
  assert.ok(adapter);
  const offset = 3 * EPOCH_LENGTH + 6;
  const id = await chain.snapshot();
  await finalizeThrough(offset + 2, [0, 5, 2, 4]);
  const certifiedHash = await getBlockHash(offset);
  await chain.revert({ id });
  await registerIdentity("{}", 1n);
  await mineThrough(offset + 5);
  const pattern = `height ${FIRST_HEIGHT + offset}:.*${await getBlockHash(offset)}.*${certifiedHash}`;
  assert.match(await adapter.waitForProblem("chain_diverged"), new RegExp(pattern));
  assert.match(await adapter.getMetrics(), /^pelagic_adapter_problem{code="chain_diverged"} 1$/m);
  await adapter.waitForOutput(/("level":"warn".*chain_diverged)/);
  assert.deepEqual((await client.listBlocks()).blocks, []);
});

test("gives no verdict on an identity if pelagic cannot run", async () => {
  const text = JSON.stringify(getOperator(0).identity);
  assert.deepEqual(await verifyIdentity(PELAGIC_BINARY, text), { identity: JSON.parse(text) });
  await assert.rejects(verifyIdentity(join(directory, "missing"), text), {
    code: "identity_check_failed",
  });
});
