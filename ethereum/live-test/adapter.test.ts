/** One network on anvil, taken through consecutive stages. */
import assert from "node:assert/strict";
import { existsSync, rmSync } from "node:fs";
import { test } from "node:test";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { startAnvil } from "../test-support/anvil.ts";
import {
  createNetwork,
  EPOCH_LENGTH,
  FIRST_HEIGHT,
  HANDOFF_OFFSET,
} from "../test-support/network.ts";
import type { Operator } from "../test-support/operator.ts";

const {
  scope,
  anvil,
  anvilOptions,
  chain,
  staking,
  blockOptions,
  adapterOptions,
  waitForReceipt,
  getOperator,
  startMembers,
  registerIdentity,
  getBlockHash,
  mineThrough,
  finalizeThrough,
  waitUntilHeld,
  assertSealed,
  restartAdapters,
} = await createNetwork(7);

async function startJoiner(joiner: Operator): Promise<void> {
  await joiner.installNetworkFiles(getOperator(0));
  joiner.startValidator([0, 2].map(getOperator));
  await (await joiner.restartAdapter(adapterOptions)).waitForOutput(/(computed the roster)/);
}

test("attaches at height 20,000,000, and follows a reorganization", async () => {
  const adapter = await getOperator(0).restartAdapter(adapterOptions);
  await adapter.waitForProblem("validator_unavailable");
  await startMembers(4);
  const { identity } = getOperator(4);
  await registerIdentity(`\ufeff${JSON.stringify(identity, null, 2)}\r\n`, 20n);
  const { proof_of_possession, transport_key } = getOperator(0).identity;
  for (const invalidIdentity of [
    "{",
    Object.values(identity),
    { ...identity, unknown_field: 1 },
    { ...identity, proof_of_possession },
    // JavaScript parses these two, and the validator does not.
    `{"a":${"[".repeat(200)}${"]".repeat(200)}}`,
    { ...identity, address: "\ud800" },
    { ...identity, transport_key: `0x${transport_key}` },
  ]) {
    await registerIdentity(invalidIdentity, 100n);
  }
  await registerIdentity(identity, 100n, (await chain.getAddresses())[2]);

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

test("admits a joiner once it runs, despite invalid registrations, by the stakes at the epoch's start", async () => {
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
      skips.map((match) => Number(match[1])).sort((left, right) => left - right),
      listIntegers(5, 8),
    );
    assert.match(adapter.output, /"registration_id":12,"reason":"wrong_staker/);
    await adapter.waitForOutput(/(roster_withheld.*registration 4 does not answer)/);
    assert.equal(await operator.client.getRoster(1), undefined);
    assert.match(await adapter.getMetrics(), /^pelagic_adapter_deferred_joiners 1$/m);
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
  await startJoiner(getOperator(6));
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
