import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { ExampleStaking } from "pelagic-contracts";
import { type Address, decodeFunctionData, encodeFunctionData } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { Chain } from "../src/adapter/chain.ts";
import { PAGE_SIZE, StakingContract } from "../src/adapter/staking.ts";
import { Endpoint } from "../src/endpoint.ts";
import { createRpcClient } from "../src/rpc.ts";
import { FUNDED_ADDRESS, FUNDED_KEY, startAnvil } from "../test-support/anvil.ts";
import { createFalseReply, FALSIFICATION_COUNT } from "../test-support/false-replies.ts";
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
  const failingCalls = listIntegers(PAGE_SIZE - 3, 3).map((id) =>
    encodeFunctionData({ ...contract, functionName: "identities", args: [BigInt(id)] }),
  );
  provider.behavior = (exchange) => {
    const isFailing = failingCalls.includes(Object(exchange.request.params?.[0]).data);
    return (isFailing ? FAULTS.nullResult : forwardRequest)(exchange);
  };
  const endedIds: number[] = [];
  const rankIds = async (offset: number): Promise<number[]> => {
    provider.requests.length = 0;
    const ranking = await staking.rankRegistrations(head, joinHeight + offset, ({ id }) =>
      endedIds.push(id),
    );
    return ranking.map(({ id }) => id);
  };
  await assert.rejects(rankIds(-1), /returned null/);
  provider.behavior = forwardRequest;
  assert.deepEqual(await rankIds(-1), listIntegers(0, PAGE_SIZE));
  // The check of `block.number`, and two reads of each identity that was missing.
  assert.equal(provider.requests.length, 7);
  assert.deepEqual(await rankIds(0), [PAGE_SIZE, ...listIntegers(0, PAGE_SIZE)]);
  assert.equal(endedIds.length, 0);
  assert.deepEqual(await rankIds(1), [PAGE_SIZE, ...listIntegers(1, PAGE_SIZE - 1)]);
  assert.deepEqual(endedIds, [0]);
});

test("reads an ended registration for no later snapshot", async (context) => {
  const { chain, staking, provider, client, contract, registerIdentity } =
    await deployStaking(context);
  for (const _ of listIntegers(0, 40)) await registerIdentity("{}", 10n);
  for (const id of listIntegers(1, 38))
    await client.writeContract({
      ...contract,
      functionName: "deregisterIdentity",
      args: [BigInt(id)],
      gas: 100_000n,
    });
  const onEnded = context.mock.fn();
  for (const _ of listIntegers(0, 2)) {
    await client.mine({ blocks: 1 });
    const head = await chain.getHead(0);
    provider.requests.length = 0;
    const ranking = await staking.rankRegistrations(head, head.height, onEnded);
    assert.deepEqual([ranking.map(({ id }) => id), onEnded.mock.callCount()], [[0, 39], 38]);
  }
  const calls = provider.requests
    .slice(1)
    .map(({ params }) => decodeFunctionData({ ...contract, data: Object(params?.[0]).data }).args);
  assert.deepEqual(new Set(calls.map(String)), new Set(["0,1", "39,1", `40,${PAGE_SIZE}`]));
});

test("keeps no registration from one false reply", async (context) => {
  const { chain, provider, contract, registerIdentity } = await deployStaking(context);
  for (const stake of [10n, 11n]) await registerIdentity(`{"stake":${stake}}`.padEnd(32), stake);
  const head = await chain.getHead(0);
  const rpc = createRpcClient(new Endpoint(provider.url));
  const rankWith = (staking: StakingContract) =>
    staking.rankRegistrations(head, head.height, () => undefined);
  provider.requests.length = 0;
  const expected = await rankWith(new StakingContract(rpc, contract.address));
  for (const requestIndex of listIntegers(0, provider.requests.length)) {
    for (const seed of listIntegers(0, FALSIFICATION_COUNT)) {
      const staking = new StakingContract(rpc, contract.address);
      provider.behavior = createFalseReply(requestIndex, seed);
      const ranking = await rankWith(staking).catch(() => rankWith(staking));
      assert.deepEqual(ranking, expected, `request ${requestIndex}, seed ${seed}`);
    }
  }
});

test("refuses a chain on which block.number is not the JSON-RPC height", async (context) => {
  const { chain, staking } = await deployStaking(context);
  const head = { ...(await chain.getHead(0)), height: 900 };
  await assert.rejects(
    staking.rankRegistrations(head, 1, () => undefined),
    {
      code: "unsupported_chain",
      message: /block.number is 1 at height 900/,
    },
  );
});
