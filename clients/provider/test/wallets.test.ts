/** The ordinary flows of viem and ethers, on the node and on the provider. Blocks become final in batches. */
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { BrowserProvider, Contract, ContractFactory, type InterfaceAbi, Wallet } from "ethers";
import { type Address, createWalletClient, custom, parseGwei, publicActions } from "viem";
import { foundry } from "viem/chains";
import { FUNDED_KEY } from "../../../ethereum/test-support/anvil.ts";
import { createFileScope, waitUntil } from "../../test-support/helpers.ts";
import { type Json, RECIPIENT, Sample, SENDER, startCertifiedChain } from "./certified-chain.ts";
import { stopProvider } from "./ethers.ts";

const scope = createFileScope();
const chain = await startCertifiedChain(scope);
let [isStopped, isMining] = [false, true];
const producer = (async () => {
  while (!isStopped) {
    if (isMining) await chain.mineBlocks(3);
    await setTimeout(150);
    await chain.finalizeBlocks(0);
  }
})();
scope.after(() => {
  isStopped = true;
  return producer;
});
const SERVERS = {
  node: () => ({
    async request({ method, params = [] }: Json) {
      const { result, error } = await chain.forwardCall({ method, params });
      return error ? Promise.reject(Object.assign(new Error(), error)) : result;
    },
  }),
  provider: () => chain.createProvider({ retryTimeoutMs: 30_000 }),
};

/** Sends a transaction and its replacement into one block. */
async function pauseMining<Result>(sendTransactions: () => Promise<Result>): Promise<Result> {
  isMining = false;
  await setTimeout(50);
  return sendTransactions().finally(() => {
    isMining = true;
  });
}

function assertConsecutive(heights: readonly number[]): void {
  assert.deepEqual(
    heights,
    heights.map((_, index) => (heights[0] as number) + index),
  );
}

async function runViem(context: TestContext, server: Json): Promise<void> {
  const client = createWalletClient({
    account: SENDER,
    chain: foundry,
    transport: custom(server),
    pollingInterval: 100,
  }).extend(publicActions);
  const [heights, events, errors]: [number[], Json[], Error[]] = [[], [], []];
  const onError = (error: Error) => errors.push(error);
  const onBlock = ({ number }: { number: bigint }) => heights.push(Number(number));
  context.after(client.watchBlocks({ emitMissed: true, onBlock, onError }));

  const deployment = await client.waitForTransactionReceipt({
    hash: await client.deployContract(Sample),
  });
  const contract = { abi: Sample.abi, address: deployment.contractAddress as Address };
  const fromBlock = deployment.blockNumber;
  const onLogs = (logs: Json[]) => events.push(...logs.map(({ args }) => args.value));
  context.after(client.watchContractEvent({ ...contract, fromBlock, onLogs, onError }));

  // The second transaction does not wait for the first.
  await client.writeContract({ ...contract, functionName: "storeValues", args: [0, 2] });
  const hash = await client.writeContract({
    ...contract,
    functionName: "storeValues",
    args: [2, 1],
  });
  const receipt = await client.waitForTransactionReceipt({ hash, confirmations: 2 });
  assert.equal(receipt.status, "success");
  assert.equal(
    await client.readContract({ ...contract, functionName: "sumValues", args: [9] }),
    6n,
  );
  await assert.rejects(
    client.simulateContract({ ...contract, functionName: "refuseCall", args: [4] }),
    /Refused\(uint256 code\)\s+\(4\)/,
  );

  const [wait, replacement] = await pauseMining(async () => {
    const hash = await client.sendTransaction({ to: RECIPIENT, value: 1n });
    const { nonce } = await client.getTransaction({ hash });
    const wait = client.waitForTransactionReceipt({
      hash,
      replacement: { from: SENDER.address, nonce },
    });
    const gasPrice = parseGwei("50");
    return [wait, await client.sendTransaction({ to: RECIPIENT, nonce, gasPrice })] as const;
  });
  assert.equal((await wait).transactionHash, replacement);

  await waitUntil("three events and blocks", () => events.length >= 3 && heights.length >= 3);
  assert.deepEqual([events, errors], [[1n, 2n, 3n], []]);
  assertConsecutive(heights);
}

async function runEthers(context: TestContext, server: Json): Promise<void> {
  // By default ethers repeats its answers for 250 ms, a used nonce included.
  const options = { pollingInterval: 100, cacheTimeout: -1 };
  const provider = new BrowserProvider(server, undefined, options);
  context.after(() => stopProvider(provider));
  const wallet = new Wallet(FUNDED_KEY, provider);
  const [heights, events]: [number[], bigint[]] = [[], []];
  await provider.on("block", (height) => heights.push(height));

  const abi = Sample.abi as InterfaceAbi;
  const deployment = await new ContractFactory(abi, Sample.bytecode, wallet).deploy();
  await deployment.waitForDeployment();
  const contract: Json = new Contract(deployment.target, abi, wallet);
  await contract.on("Stored", (_sender: string, _key: bigint, value: bigint) => events.push(value));
  // ethers installs its filter in the background.
  const blockCount = heights.length;
  await waitUntil("two more blocks", () => heights.length >= blockCount + 2);

  await contract.storeValues(0, 2);
  assert.equal((await (await contract.storeValues(2, 1)).wait(2)).status, 1);
  assert.equal(await contract.sumValues(9), 6n);
  assert.equal((await contract.queryFilter("Stored")).length, 3);
  await assert.rejects(contract.refuseCall(4), ({ revert }: Json) => revert.name === "Refused");

  const [original, { hash }] = await pauseMining(async () => {
    const original = await wallet.sendTransaction({ to: RECIPIENT, value: 1n });
    const fields = { to: RECIPIENT, nonce: original.nonce, gasPrice: parseGwei("500") };
    return [original, await wallet.sendTransaction(fields)] as const;
  });
  await assert.rejects(original.wait(), { code: "TRANSACTION_REPLACED", hash });

  await waitUntil("three events", () => events.length >= 3);
  assert.deepEqual(events, [1n, 2n, 3n]);
  assertConsecutive(heights);
}

for (const [name, createServer] of Object.entries(SERVERS)) {
  test(`viem on the ${name}`, (context) => runViem(context, createServer()));
  test(`ethers on the ${name}`, (context) => runEthers(context, createServer()));
}
