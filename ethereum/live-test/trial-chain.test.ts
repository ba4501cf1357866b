/** Four members and a joiner, of whose unused keys some have signed another staker for a trial chain. */
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import type { Address } from "viem";
import { createNetwork } from "../test-support/network.ts";

const MEMBERS = [0, 1, 2, 3];

const network = await createNetwork(5, [3, 4]);
const { chain, getOperator, registerIdentity, staking } = network;

test("a trial chain's staker keeps no leaver, moves no joiner and evicts no member", async () => {
  const [member, leaver, joiner] = [getOperator(2), getOperator(3), getOperator(4)];
  const trialAccount = (await chain.getAddresses())[0] as Address;
  const trialIdentities = [member, leaver, joiner].map((operator) => {
    const ownIdentity = operator.identity;
    operator.renewIdentity({ staker: trialAccount, address: "localhost:9" });
    const trialIdentity = operator.identity;
    operator.identity = ownIdentity;
    writeFileSync(operator.getPath("public-identity.json"), JSON.stringify(ownIdentity));
    return trialIdentity;
  });

  await network.startMembers(MEMBERS.length);
  for (const identity of trialIdentities) await registerIdentity(identity, 100n, trialAccount);
  // The leaver's own registration, and the member's trial identity.
  for (const id of [3n, 4n]) {
    await network.waitForReceipt(
      chain.writeContract({
        ...staking,
        functionName: "deregisterIdentity",
        args: [id],
        account: id === 3n ? chain.account.address : trialAccount,
      }),
    );
  }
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
