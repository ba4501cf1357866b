/** Operators on one anvil chain with a staking contract. The test mines every block itself. */
import assert from "node:assert/strict";
import { join } from "node:path";
import { ExampleStaking } from "pelagic-contracts";
import type { Address } from "viem";
import { createFileScope, createTemporaryDirectory } from "../../clients/test-support/helpers.ts";
import { findFreePorts } from "../../clients/test-support/ports.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { startAnvil } from "./anvil.ts";
import { Operator, startGenesis } from "./operator.ts";
import type { Options } from "./service.ts";

export const FIRST_HEIGHT = 20_000_000;
export const EPOCH_LENGTH = 40;
/** At this offset in an epoch, a handoff to the roster is valid, and the default one is not yet. */
export const HANDOFF_OFFSET = 22;

/** Everything ends with the test file. */
export async function createNetwork(operatorCount: number) {
  const scope = createFileScope();
  const directory = createTemporaryDirectory(scope);
  const basePort = await findFreePorts();
  const operators = listIntegers(0, operatorCount).map(
    (index) => new Operator(scope, join(directory, String(index)), basePort + 1 + 3 * index),
  );
  const anvilOptions = { port: basePort, number: FIRST_HEIGHT - 30, timestamp: 1_700_000_000 };
  const {
    url,
    client: chain,
    child: anvil,
    waitForReceipt,
  } = await startAnvil(scope, anvilOptions);
  const deployment = await waitForReceipt(
    chain.deployContract({ ...ExampleStaking, args: [1n, 100n] }),
  );
  const staking = { abi: ExampleStaking.abi, address: deployment.contractAddress as Address };
  const blockOptions = { "rpc-url": url, confirmations: 0 };
  const adapterOptions = { ...blockOptions, "staking-contract": staking.address };

  function getOperator(index: number): Operator {
    return operators[index] as Operator;
  }

  async function registerIdentity(
    identity: object | string,
    value: bigint,
    account = chain.account.address,
  ): Promise<void> {
    const args = [typeof identity === "string" ? identity : JSON.stringify(identity)] as const;
    await waitForReceipt(
      chain.writeContract({ ...staking, functionName: "registerIdentity", args, value, account }),
    );
  }

  async function getBlockHash(offset: number): Promise<string> {
    return (await chain.getBlock({ blockNumber: BigInt(FIRST_HEIGHT + offset) })).hash.slice(2);
  }

  async function mineThrough(offset: number): Promise<void> {
    const blocks = FIRST_HEIGHT + offset - Number(await chain.getBlockNumber());
    if (blocks > 0) await chain.mine({ blocks });
  }

  /** Waits until the operators at `indices` have a certificate of the chain's block at `offset`. */
  async function finalizeThrough(offset: number, indices: readonly number[]): Promise<void> {
    await mineThrough(offset);
    const expectedHash = await getBlockHash(offset);
    for (const operator of indices.map(getOperator)) {
      await operator.waitForValidator(
        `a certificate at offset ${offset}`,
        async (client) =>
          (await client.getCertifiedBlock(FIRST_HEIGHT + offset))?.block_hash === expectedHash,
      );
    }
  }

  async function waitUntilHeld(operator: Operator, offset: number): Promise<void> {
    const hash = await getBlockHash(offset);
    await operator.waitForValidator(`block ${hash}`, async (client) =>
      (await client.listBlocks()).blocks.some((block) => block.block_hash === hash),
    );
  }

  async function assertSealed(epoch: number, expectedIndices: readonly number[]): Promise<void> {
    const observer = getOperator(0);
    await observer.waitForValidator(
      `the seal of epoch ${epoch}`,
      async (client) => (await client.getMembers(epoch)).length > 0,
    );
    assert.deepEqual(
      (await observer.client.getMembers(epoch)).map(({ address }) => address),
      expectedIndices.map((index) => getOperator(index).identity.address),
    );
  }

  async function restartAdapters(
    indices: readonly number[],
    options: Options = adapterOptions,
  ): Promise<void> {
    for (const index of indices) await getOperator(index).restartAdapter(options);
  }

  /** Starts the first `count` validators as the genesis committee, each with a stake of 10. `candidates` then sign for it. */
  async function startMembers(
    count: number,
    genesisOptions: Options = { "first-height": FIRST_HEIGHT },
    candidates: readonly Operator[] = operators.slice(count),
  ): Promise<void> {
    const members = operators.slice(0, count);
    startGenesis(members, { "epoch-length": EPOCH_LENGTH, ...genesisOptions });
    for (const candidate of candidates) candidate.bindIdentity(getOperator(0));
    for (const member of members) await registerIdentity(member.identity, 10n);
  }

  return {
    scope,
    anvil,
    anvilOptions,
    chain,
    staking,
    blockOptions,
    adapterOptions,
    waitForReceipt,
    getOperator,
    startMembers,
    registerIdentity,
    getBlockHash,
    mineThrough,
    finalizeThrough,
    waitUntilHeld,
    assertSealed,
    restartAdapters,
  };
}
