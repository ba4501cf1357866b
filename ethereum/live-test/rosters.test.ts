/** Seven members with a round clock, through consecutive stages. Two higher stakers never run. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import {
  createNetwork,
  EPOCH_LENGTH,
  FIRST_HEIGHT,
  HANDOFF_OFFSET,
} from "../test-support/network.ts";
import { createRotation, FAULTS, forwardRequest, startProvider } from "../test-support/provider.ts";
import type { Options, ServiceProcess } from "../test-support/service.ts";

/** Each of these operators' first registration has its index as the id. */
const STAYERS = listIntegers(0, 6);
const LEAVER = 6;
const ABSENTEES = [7, 8] as const;
const [FORGED_COPY_ID, EXACT_COPY_ID] = [9, 10];

const network = await createNetwork(9);
const { assertSealed, chain, finalizeThrough, getOperator, registerIdentity } = network;
const provider = await startProvider(network.scope, network.adapterOptions["rpc-url"]);
provider.behavior = createRotation(
  Object.values(FAULTS).flatMap((fault) => [fault, forwardRequest]),
);

/** Adapter 0 gets a fault in every second reply. */
async function restartAdapters(extraOptions: Options = {}): Promise<void> {
  const options = {
    ...network.adapterOptions,
    "round-clock": "1700000000000:10",
    "poll-interval-ms": 200,
    ...extraOptions,
  };
  await network.restartAdapters(STAYERS.slice(1), options);
  await network.restartAdapters([0], {
    ...options,
    "rpc-url": provider.url,
    "rpc-timeout-ms": 1000,
  });
}

function getAdapter(index: number): ServiceProcess {
  return getOperator(index).adapter as ServiceProcess;
}

/** Checks that every adapter has submitted the identities of the operators at `expectedIndices`. */
async function assertSubmitted(epoch: number, expectedIndices: readonly number[]): Promise<void> {
  for (const operator of STAYERS.map(getOperator)) {
    await operator.waitForValidator(
      `the roster of epoch ${epoch}`,
      async (client) => (await client.getRoster(epoch)) !== undefined,
    );
    assert.deepEqual(
      (await operator.client.getRoster(epoch))?.map(({ address }) => address),
      expectedIndices.map((index) => getOperator(index).identity.address),
    );
  }
}

function waitForSkipReason(epoch: number, id: number): Promise<string> {
  const pattern = `"epoch":${epoch},"registration_id":${id},"reason":"(.*?)"`;
  return getAdapter(1).waitForOutput(new RegExp(pattern));
}

test("certifies blocks that have the same timestamp", async () => {
  await chain.setBlockTimestampInterval({ interval: 0 });
  await network.startMembers(7);
  for (const index of ABSENTEES) await registerIdentity(getOperator(index).identity, 100n);
  await registerIdentity(
    { ...getOperator(1).identity, address: getOperator(8).identity.address },
    1000n,
  );
  const mover = getOperator(2);
  await registerIdentity(mover.identity, 1000n);
  mover.renewIdentity({
    address: String(mover.identity.address).replace("127.0.0.1", "localhost"),
  });
  await registerIdentity(mover.identity, 10n);

  await restartAdapters();
  await finalizeThrough(3, STAYERS);
  const [first, last] = await Promise.all(
    [0, 3].map((offset) => getOperator(0).client.getCertifiedBlock(FIRST_HEIGHT + offset)),
  );
  assert.equal(last?.round, Number(first?.round) + 3);
});

test("takes a member's address from its newest signed identity, and from no copy", async () => {
  assert.match(await waitForSkipReason(1, FORGED_COPY_ID), /^invalid_signature/);
  await assertSubmitted(1, [...STAYERS, ABSENTEES[0]]);
  await finalizeThrough(HANDOFF_OFFSET, [1]);
  await assertSealed(1, [...STAYERS, ABSENTEES[0]]);
  await finalizeThrough(EPOCH_LENGTH, STAYERS);
  // The stake on the former identity still counts, and does not restore the former address.
  await assertSubmitted(2, [...STAYERS, ABSENTEES[0]]);
  assert.match(await waitForSkipReason(2, 2), /^a higher-ranked registration has the same keys/);
  assert.doesNotMatch(getAdapter(1).output, new RegExp(`"registration_id":${EXACT_COPY_ID},`));
});

test("admits no second joiner while the first has never run", async () => {
  await assertSubmitted(2, [...STAYERS, ABSENTEES[0]]);
  await getAdapter(1).waitForOutput(
    /("absent_registration_ids":\[7\],"deferred_registration_ids":\[8\])/,
  );
  await waitUntil("the gauge", async () =>
    /^pelagic_adapter_deferred_joiners 1$/m.test(await getAdapter(1).getMetrics()),
  );
  await finalizeThrough(EPOCH_LENGTH + HANDOFF_OFFSET, [1]);
  await assertSealed(2, [...STAYERS, ABSENTEES[0]]);
});

test("excludes registrations, from their epoch on", async () => {
  await restartAdapters({
    "exclude-registration": [...[...ABSENTEES, LEAVER].map((id) => `${id}@3`), "0@4"],
  });
  await finalizeThrough(2 * EPOCH_LENGTH, STAYERS);
  await assertSubmitted(3, [...STAYERS, ABSENTEES[0]]);
  assert.match(await waitForSkipReason(3, ABSENTEES[1]), /exclude-registration/);
  assert.match(await waitForSkipReason(3, LEAVER), /exclude-registration/);
  assert.doesNotMatch(getAdapter(1).output, /"registration_id":0,/);
});

test("submits the operators' correction, which seats a leaver again with its old identity", async () => {
  const corrected = [...STAYERS, LEAVER].map((index) => getOperator(index).identity);
  for (const operator of STAYERS.map(getOperator)) operator.writeCorrection(3, corrected);
  for (const adapter of STAYERS.map(getAdapter)) await adapter.waitForOutput(/(roster_overridden)/);
  await finalizeThrough(2 * EPOCH_LENGTH + HANDOFF_OFFSET, [1]);
  await assertSealed(3, [...STAYERS, LEAVER]);
});

test("resumes after f + 1 adapters have run without the round clock", async () => {
  const [indices, offset] = [[1, 2, 3], 2 * EPOCH_LENGTH + HANDOFF_OFFSET + 5];
  await network.restartAdapters(indices);
  await network.mineThrough(offset);
  for (const index of indices) {
    await getAdapter(index).waitForProblem("round_mismatch");
    assert.deepEqual((await getOperator(index).client.listBlocks()).blocks, []);
  }
  await restartAdapters();
  await finalizeThrough(offset, STAYERS);
});
