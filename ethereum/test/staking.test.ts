import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { ExampleStaking } from "pelagic-contracts";
import type { Address } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { collectItems } from "../../clients/test-support/helpers.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { PAGE_SIZE, StakingContract } from "../src/adapter/staking.ts";
import { Endpoint } from "../src/endpoint.ts";
import { createRpcClient } from "../src/rpc.ts";
import { FUNDED_ADDRESS, FUNDED_KEY, startAnvil } from "../test-support/anvil.ts";

async function deployStaking(context: TestContext) {
  const { url, client, waitForReceipt } = await startAnvil(context);
  const receipt = await waitForReceipt(
    client.deployContract({ ...ExampleStaking, args: [10n, 5n] }),
  );
  const contract = { abi: ExampleStaking.abi, address: receipt.contractAddress as Address };
  const registerIdentity = async (identity: string, value: bigint): Promise<void> => {
    const { request } = await client.simulateContract({
      ...contract,
      functionName: "registerIdentity",
      args: [identity],
      value,
    });
    await waitForReceipt(client.writeContract(request));
  };
  const callFunction = async (
    functionName: "deregisterIdentity" | "withdrawStake",
    account = FUNDED_ADDRESS,
  ): Promise<void> => {
    const { request } = await client.simulateContract({
      ...contract,
      functionName,
      args: [0n],
      account,
    });
    await waitForReceipt(client.writeContract(request));
  };
  return { url, client, contract, registerIdentity, callFunction };
}

test("returns a stake once, to its owner, after the unbonding period", async (context) => {
  const { client, contract, registerIdentity, callFunction } = await deployStaking(context);
  await assert.rejects(registerIdentity("{}", 9n), /StakeTooLow/);
  await assert.rejects(registerIdentity(" ".repeat(2049), 10n), /IdentityTooLarge/);
  await registerIdentity(" ".repeat(2048), 10n);
  for (const name of ["deregisterIdentity", "withdrawStake"] as const) {
    await assert.rejects(callFunction(name, privateKeyToAddress(FUNDED_KEY)), /NotOwner/);
  }
  await assert.rejects(callFunction("withdrawStake"), /StillBonded/);
  await callFunction("deregisterIdentity");
  await assert.rejects(callFunction("deregisterIdentity"), /AlreadyLeft/);
  await assert.rejects(callFunction("withdrawStake"), /StillBonded/);
  await client.mine({ blocks: 5 });
  assert.equal(await client.getBalance(contract), 10n);
  await callFunction("withdrawStake");
  assert.equal(await client.getBalance(contract), 0n);
  await assert.rejects(callFunction("withdrawStake"), /AlreadyWithdrawn/);
});

test("ranks the candidates of a past height across pages", async (context) => {
  const { url, client, contract, registerIdentity, callFunction } = await deployStaking(context);
  await registerIdentity("{}", 20n);
  const call = {
    ...contract,
    functionName: "registerIdentity",
    args: ["{}"],
    value: 10n,
    gas: 200_000n,
  } as const;
  for (const _ of listIntegers(1, PAGE_SIZE - 1)) await client.writeContract(call);
  await registerIdentity("{}", 30n);
  const joinHeight = Number(await client.getBlockNumber());
  await callFunction("deregisterIdentity");
  // `true` accepts every identity.
  const staking = new StakingContract(createRpcClient(new Endpoint(url)), contract.address, "true");
  const headHash = (await client.getBlock()).hash.slice(2);
  for (const [offset, ...expectedIds] of [
    [-1, 0, 1, 2],
    [0, PAGE_SIZE, 0, 1],
    [1, PAGE_SIZE, 1, 2],
  ] as const) {
    const candidates = staking.iterateCandidates(headHash, joinHeight + offset, (_, reason) =>
      assert.fail(reason),
    );
    const ids = (await collectItems(candidates, 3)).map(({ registrationId }) => registrationId);
    assert.deepEqual(ids, expectedIds);
  }
});
