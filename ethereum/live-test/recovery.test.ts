/**
 * Four members after a disaster recovery without a checkpoint. Their staking contract holds the
 * identities of a former network's founders and of its joiner, who all have a higher stake.
 */
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { createNetwork } from "../test-support/network.ts";
import { runPelagic } from "../test-support/operator.ts";

const MEMBERS = [0, 1, 2, 3];

const network = await createNetwork(9);
const [member, formerJoiner] = [network.getOperator(0), network.getOperator(8)];
const formerFounders = [4, 5, 6, 7].map(network.getOperator);
const founderFiles = formerFounders.map((founder) => founder.getPath("public-identity.json"));
writeFileSync(
  formerJoiner.getPath("genesis.json"),
  runPelagic("genesis", { "chain-id": "anvil" }, founderFiles),
);
formerJoiner.renewIdentity();
const formerIdentities = [...formerFounders, formerJoiner].map(({ identity }) => identity);
const identities = MEMBERS.map((index) => network.getOperator(index).identity);

test("the adapter seats no former network's identity, whenever it is registered", async () => {
  for (const identity of formerIdentities.slice(1)) await network.registerIdentity(identity, 100n);
  await network.startMembers(MEMBERS.length, undefined, []);
  for (const identity of formerIdentities) await network.registerIdentity(identity, 100n);
  await network.restartAdapters(MEMBERS);
  await network.finalizeThrough(3, MEMBERS);
  await member.waitForValidator("a roster", async (client) => !!(await client.getRoster(1)));
  assert.deepEqual(
    (await member.client.getRoster(1))?.map(({ address }) => address),
    identities.map(({ address }) => address),
  );
  await member.adapter?.waitForOutput(/(computed the roster)/);
  assert.equal(member.adapter?.output.match(/"reason":"wrong_chain/g)?.length, 9);
});

test("the validator refuses those identities from any chain node", async () => {
  for (const identity of formerIdentities)
    await assert.rejects(member.client.submitRoster(1, identities.with(3, identity)), {
      status: 422,
    });
});
