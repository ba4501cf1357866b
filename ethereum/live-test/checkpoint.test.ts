/**
 * Four members whose genesis continues a checkpoint. They were all registered for the former network,
 * whose only other staker has the highest stake.
 */
import assert from "node:assert/strict";
import { cpSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { vectors } from "../../clients/test-support/vectors.ts";
import {
  createNetwork,
  EPOCH_LENGTH,
  FIRST_HEIGHT,
  HANDOFF_OFFSET,
} from "../test-support/network.ts";

const MEMBERS = [0, 1, 2, 3];

const network = await createNetwork(6);
const [member, former, joiner] = [
  network.getOperator(0),
  network.getOperator(4),
  network.getOperator(5),
];

async function assertSubmitted(epoch: number, expectedIndices: readonly number[]): Promise<void> {
  await member.waitForValidator("a roster", async (client) => !!(await client.getRoster(epoch)));
  assert.deepEqual(
    (await member.client.getRoster(epoch))?.map(({ address }) => address),
    expectedIndices.map((index) => network.getOperator(index).identity.address),
  );
}

test("no roster seats a former identity, even before the epoch of its old exclusion", async () => {
  const checkpoint = former.getPath("checkpoint.json");
  const { anchor } = vectors;
  writeFileSync(
    checkpoint,
    JSON.stringify({
      version: 1,
      anchor,
      last_height: FIRST_HEIGHT - 1,
      last_block_hash: "00".repeat(32),
      page_size: 1,
      page_hashes: [],
    }),
  );
  const formerIdentity = former.identity;
  await network.registerIdentity(formerIdentity, 100n);
  await network.startMembers(MEMBERS.length, { checkpoint });
  await network.restartAdapters(MEMBERS, {
    ...network.adapterOptions,
    "exclude-registration": "0@500",
  });
  await network.finalizeThrough(3, MEMBERS);
  await assertSubmitted(1, MEMBERS);
  const roster = MEMBERS.map((index) => network.getOperator(index).identity).with(
    3,
    formerIdentity,
  );
  await assert.rejects(member.client.submitRoster(1, roster), {
    status: 422,
    message: /chain|genesis/,
  });
});

test("a roster seats a joiner that has signed with the genesis file", async () => {
  await joiner.installNetworkFiles(member);
  joiner.startValidator([member]);
  await network.registerIdentity(joiner.identity, 50n);
  await network.finalizeThrough(HANDOFF_OFFSET, MEMBERS);
  await network.assertSealed(1, MEMBERS);
  await network.finalizeThrough(EPOCH_LENGTH, MEMBERS);
  await assertSubmitted(2, [0, 1, 2, 5]);
});

test("the adapter restores a correction after its own restart and a rollback with new modification times", async () => {
  const [dataDirectory, snapshotDirectory] = [member.getPath("data"), member.getPath("snapshot")];
  const correction = MEMBERS.map((index) => network.getOperator(index).identity);
  await member.validator?.stopProcess("SIGKILL");
  cpSync(dataDirectory, snapshotDirectory, { recursive: true });
  member.startValidator();
  member.writeCorrection(2, correction);
  await member.adapter?.waitForOutput(/(roster_overridden)/);
  await member.validator?.stopProcess("SIGKILL");
  await network.restartAdapters([0]);
  rmSync(dataDirectory, { recursive: true });
  renameSync(snapshotDirectory, dataDirectory);
  member.startValidator();
  await member.waitForValidator(
    "the restored correction",
    async (client) => (await client.getRoster(2))?.[3]?.address === correction[3]?.address,
  );
});
