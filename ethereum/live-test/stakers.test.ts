/** Four members whose keys have signed several identities, of which the genesis lists one. */
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import type { Address } from "viem";
import { createNetwork } from "../test-support/network.ts";

const MEMBERS = [0, 1, 2, 3];

const network = await createNetwork(5);
const { chain, getOperator, registerIdentity, staking } = network;

test("another staker neither keeps a leaver nor moves a member of the genesis", async () => {
  const [member, leaver, joiner] = [getOperator(2), getOperator(3), getOperator(4)];
  const otherAccount = (await chain.getAddresses())[0] as Address;
  leaver.renewIdentity({ staker: otherAccount });
  const formerIdentity = leaver.identity;
  leaver.renewIdentity({ staker: chain.account.address });
  member.renewIdentity({ staker: chain.account.address });
  const ownText = readFileSync(member.getPath("public-identity.json"), "utf8");
  member.renewIdentity({ staker: otherAccount, address: "localhost:9" });
  const trialIdentity = member.identity;
  member.identity = JSON.parse(ownText);
  writeFileSync(member.getPath("public-identity.json"), ownText);

  await network.startMembers(MEMBERS.length);
  await network.waitForReceipt(
    chain.writeContract({ ...staking, functionName: "deregisterIdentity", args: [3n] }),
  );
  await registerIdentity(formerIdentity, 100n, otherAccount);
  await registerIdentity(trialIdentity, 100n, otherAccount);
  const { address, vote_key, proof_of_possession, transport_key, authentication_key } =
    leaver.identity;
  const leaf = { address, vote_key, proof_of_possession, transport_key, authentication_key };
  for (const copy of [leaver.identity, leaf]) await registerIdentity(copy, 100n, otherAccount);
  await joiner.installNetworkFiles(member);
  joiner.startValidator([member]);
  await registerIdentity(joiner.identity, 5n);

  await network.restartAdapters(MEMBERS);
  await network.finalizeThrough(3, MEMBERS);
  await member.waitForValidator("a roster", async (client) => !!(await client.getRoster(1)));
  assert.deepEqual(
    (await member.client.getRoster(1))?.map(({ address }) => address),
    [0, 1, 2, 4].map((index) => getOperator(index).identity.address),
  );
});
