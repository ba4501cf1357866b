/** Four members after a disaster recovery, whose staking contract holds a former network's keys. */
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  createFileScope,
  createTemporaryDirectory,
  waitUntil,
} from "../../clients/test-support/helpers.ts";
import { createNetwork } from "../test-support/network.ts";
import { runPelagic } from "../test-support/operator.ts";

const MEMBERS = [0, 1, 2, 3];

const directory = createTemporaryDirectory(createFileScope());
const olderIdentity = JSON.parse(runPelagic("keygen", { directory, address: "localhost:9" }));
const nextSecondMs = Date.now() + 1000;
await waitUntil("the next second", async () => Date.now() >= nextSecondMs);
const network = await createNetwork(8);
const member = network.getOperator(0);
const identities = MEMBERS.map((index) => network.getOperator(index).identity);

test("the adapter seats no former network's registration, whatever its sequence", async () => {
  for (const index of [4, 5, 6, 7])
    await network.registerIdentity(network.getOperator(index).identity, 100n);
  await network.mineThrough(2);
  await network.startMembers(MEMBERS.length);
  await network.restartAdapters(MEMBERS);
  await network.finalizeThrough(3, MEMBERS);
  await member.adapter?.waitForOutput(/("registration_id":0,"reason":"former_network)/);
  await member.waitForValidator("a roster", async (client) => !!(await client.getRoster(1)));
  assert.deepEqual(
    (await member.client.getRoster(1))?.map(({ address }) => address),
    identities.map(({ address }) => address),
  );
});

test("the validator accepts a joiner that is older than the genesis from an adapter, and keeps the roster after a restart", async () => {
  await member.adapter?.stopProcess("SIGKILL");
  await member.client.submitRoster(1, identities.with(3, olderIdentity));
  await member.validator?.stopProcess();
  member.startValidator();
  await member.validator?.waitForOutput(/(resubmitted the stored roster)/);
  assert.equal((await member.client.getRoster(1))?.[3]?.address, olderIdentity.address);
});
