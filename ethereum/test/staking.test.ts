import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { ExampleStaking } from "pelagic-contracts";
import type { Address } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { Chain } from "../src/adapter/chain.ts";
import { PAGE_SIZE, StakingContract } from "../src/adapter/staking.ts";
import { Endpoint } from "../src/endpoint.ts";
import { createRpcClient } from "../src/rpc.ts";
import { FUNDED_ADDRESS, FUNDED_KEY, startAnvil } from "../test-support/anvil.ts";
import { FAULTS, forwardRequest, startProvider } from "../test-support/provider.ts";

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
  const provider = await startProvider(context, url);
  const rpc = createRpcClient(new Endpoint(provider.url));
  const [chain, staking] = [new Chain(rpc), new StakingContract(rpc, contract.address)];
  return { chain, staking, provider, client, contract, registerIdentity, callFunction };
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

test("ranks the candidates of a past height across pages, and reads nothing again after an error", async (context) => {
  const { chain, staking, provider, client, contract, registerIdentity, callFunction } =
    await deployStaking(context);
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
  const head = await chain.getHead(0);
  provider.requests.length = 0;
  provider.behavior = (exchange) =>
    (provider.requests.length > PAGE_SIZE ? FAULTS.nullResult : forwardRequest)(exchange);
  await assert.rejects(staking.rankRegistrations(head, joinHeight), /returned null/);
  provider.requests.length = 0;
  assert.equal((await staking.rankRegistrations(head, joinHeight)).length, PAGE_SIZE + 1);
  // The check of `block.number`, and the four identities that were missing.
  assert.equal(provider.requests.length, 5);
  for (const [offset, ...expectedIds] of [
    [-1, 0, 1, 2],
    [0, PAGE_SIZE, 0, 1],
    [1, PAGE_SIZE, 1, 2],
  ] as const) {
    const registrations = await staking.rankRegistrations(head, joinHeight + offset);
    assert.deepEqual(
      registrations
        .filter(({ hasEnded }) => !hasEnded)
        .slice(0, 3)
        .map(({ id }) => id),
      expectedIds,
    );
  }
});

test("refuses a chain on which block.number is not the JSON-RPC height", async (context) => {
  const { chain, staking } = await deployStaking(context);
  const head = { ...(await chain.getHead(0)), height: 900 };
  await assert.rejects(staking.rankRegistrations(head, 1), {
    code: "unsupported_chain",
    message: /block.number is 1 at height 900/,
  });
});
