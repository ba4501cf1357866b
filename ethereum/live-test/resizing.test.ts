/** Adapters move the committee toward the size in a contract, as far as the validators allow. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { ExampleCommitteeSize } from "pelagic-contracts";
import type { Address } from "viem";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { createNetwork, EPOCH_LENGTH, HANDOFF_OFFSET } from "../test-support/network.ts";

const OPERATORS = listIntegers(0, 6);
const network = await createNetwork(OPERATORS.length);
const { chain, getOperator, waitForReceipt } = network;
const deployment = await waitForReceipt(
  chain.deployContract({ ...ExampleCommitteeSize, args: [chain.account.address] }),
);
const contract = { abi: ExampleCommitteeSize.abi, address: deployment.contractAddress as Address };

function describeCall(size: number) {
  return { ...contract, functionName: "setTargetSize", args: [size] } as const;
}

function setTargetSize(size: number) {
  return waitForReceipt(chain.writeContract(describeCall(size)));
}

/** Runs through the handoff of the epoch before `epoch`, and into `epoch`. */
async function assertHandoff(epoch: number, members: readonly number[]): Promise<void> {
  for (const operator of members.map(getOperator)) {
    await operator.waitForValidator(
      `the roster of epoch ${epoch}`,
      async (client) => (await client.getRoster(epoch)) !== undefined,
    );
  }
  await network.finalizeThrough((epoch - 1) * EPOCH_LENGTH + HANDOFF_OFFSET, [0]);
  await network.assertSealed(epoch, members);
  await network.finalizeThrough(epoch * EPOCH_LENGTH, members);
}

test("only the governor sets a size, and only a possible one", async () => {
  const foreignCall = { ...describeCall(6), account: contract.address };
  await assert.rejects(chain.simulateContract(foreignCall), /NotGovernor/);
  for (const size of [3, 1001])
    await assert.rejects(chain.simulateContract(describeCall(size)), /SizeOutOfRange/);
});

test("grows toward the target, and stops at the validators' limit", async () => {
  for (const index of OPERATORS) getOperator(index).settings.push("committee_size_range = [4, 5]");
  await network.startMembers(4);
  for (const index of [4, 5]) await network.registerIdentity(getOperator(index).identity, 5n);
  await setTargetSize(6);
  const joiner = getOperator(4);
  await joiner.installNetworkFiles(getOperator(0));
  joiner.startValidator([getOperator(0)]);
  const options = { ...network.adapterOptions, "size-contract": contract.address };
  await network.restartAdapters(listIntegers(0, 5), options);
  await network.finalizeThrough(0, [0]);
  await assertHandoff(1, listIntegers(0, 5));
  await getOperator(0).adapter?.waitForOutput(/(size_not_approved)/);
});

test("ignores a target that is set after an epoch's first height until the next epoch", async () => {
  await setTargetSize(4);
  await assertHandoff(2, listIntegers(0, 5));
  await assertHandoff(3, listIntegers(0, 4));
});
