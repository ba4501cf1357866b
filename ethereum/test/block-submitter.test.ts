import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import {
  BATCH_LAG_TIMEOUT_MS,
  BlockSubmitter,
  MIN_WINDOW_SIZE,
  STALL_TIMEOUT_MS,
} from "../src/adapter/block-submitter.ts";
import { Chain, type Confirmations } from "../src/adapter/chain.ts";
import { type RoundClock, RoundSchedule } from "../src/adapter/rounds.ts";
import {
  type Block,
  type HeldBlocks,
  ResponseError,
  type Schedule,
  ValidatorClient,
} from "../src/adapter/validator-client.ts";
import { Endpoint } from "../src/endpoint.ts";
import { Problem } from "../src/problem.ts";
import { createRpcClient } from "../src/rpc.ts";
import { startAnvil } from "../test-support/anvil.ts";
import { createFalseReply, FALSIFICATION_COUNT } from "../test-support/false-replies.ts";
import {
  createErrorReply,
  createRateLimit,
  createRotation,
  FAULTS,
  forwardRequest,
  startProvider,
} from "../test-support/provider.ts";

const CLOCK: RoundClock = { genesisTimeMs: 1e6, roundIntervalMs: 4000, firstHeight: 0 };

class MockValidator extends ValidatorClient {
  blocks: Block[] = [];
  capacity = Infinity;
  roundIntervalMs = 12_000;
  /** From height 1. */
  certified: Block[] = [];

  override async getSchedule(): Promise<Schedule> {
    return { first_height: 1, epoch_length: 100, round_interval_ms: this.roundIntervalMs };
  }

  override async listBlocks(): Promise<HeldBlocks> {
    return { final_height: this.certified.length || null, blocks: [...this.blocks] };
  }

  override async getCertifiedBlock(height: number): Promise<Block | undefined> {
    return this.certified[height - 1];
  }

  override async submitBlock(block: Block): Promise<void> {
    if (this.blocks.length >= this.capacity) throw new ResponseError("POST", 429, "");
    const isHeld = this.blocks.some(({ block_hash }) => block_hash === block.block_hash);
    if (isHeld) throw new ResponseError("POST", 409, "");
    this.blocks.push(block);
  }

  finalizeBlocks(): void {
    this.certified.push(...this.blocks.splice(0));
  }
}

async function createFixture(
  context: TestContext,
  blockCount: number,
  confirmations: Confirmations = 0,
  rpcTimeoutMs?: number,
) {
  // Without a base fee, a block's hash depends only on its parent and its timestamp.
  const { url, client } = await startAnvil(context, {
    "base-fee": 0,
    "slots-in-an-epoch": 2,
    timestamp: 1000,
  });
  await client.setBlockTimestampInterval({ interval: 12 });
  await client.mine({ blocks: blockCount });
  const provider = await startProvider(context, url);
  const endpoint = new Endpoint(provider.url);
  const chain = new Chain(createRpcClient(endpoint, rpcTimeoutMs));
  const validator = new MockValidator({ clientUrl: endpoint, chainUrl: endpoint, token: "" });
  const createSubmitter = (...clocks: RoundClock[]): BlockSubmitter =>
    new BlockSubmitter(chain, validator, confirmations, new RoundSchedule(clocks));
  const defaultSubmitter = createSubmitter(CLOCK);
  /** Runs one step, and returns the heights that it submitted. */
  const runStep = async (submitter = defaultSubmitter): Promise<number[]> => {
    const heldCount = validator.blocks.length;
    await submitter.submitMissingBlocks();
    return validator.blocks.slice(heldCount).map(({ height }) => height);
  };
  /** Mines a block after each of `intervals`, in seconds. */
  const mineBlocks = async (intervals: readonly number[]): Promise<void> => {
    for (const interval of intervals) {
      const { timestamp } = await client.getBlock();
      await client.setNextBlockTimestamp({ timestamp: timestamp + BigInt(interval) });
      await client.request({ method: "evm_mine", params: undefined });
    }
  };
  return { client, chain, createSubmitter, mineBlocks, provider, validator, runStep };
}

test("submits a backlog window by window, and again what the validator refused or lost", async (context) => {
  const { validator, runStep } = await createFixture(context, MIN_WINDOW_SIZE + 3);
  validator.capacity = 10;
  assert.deepEqual(await runStep(), listIntegers(1, 10));
  validator.capacity = Infinity;
  assert.deepEqual(await runStep(), listIntegers(11, MIN_WINDOW_SIZE - 10));
  assert.deepEqual(await runStep(), []);
  assert.ok(validator.blocks.every(({ height, round }) => round === 3 * height));
  validator.finalizeBlocks();
  assert.deepEqual(await runStep(), listIntegers(MIN_WINDOW_SIZE + 1, 3));
  validator.blocks = [];
  assert.deepEqual(await runStep(), listIntegers(MIN_WINDOW_SIZE + 1, 3));
});

test("follows a reorganization to a shorter chain, and reports one below a certificate", async (context) => {
  const { client, chain, validator, runStep } = await createFixture(context, 4);
  let id = await client.snapshot();
  const mineFork = async (blockCount: number, interval: number): Promise<void> => {
    await client.revert({ id });
    id = await client.snapshot();
    await client.setBlockTimestampInterval({ interval });
    await client.mine({ blocks: blockCount });
  };
  await mineFork(5, 12);
  assert.deepEqual(await runStep(), listIntegers(1, 9));
  await mineFork(3, 16);
  assert.deepEqual(await runStep(), [5, 6, 7]);
  const { timeMs, ...head } = await chain.getHead(0);
  assert.deepEqual(validator.blocks.at(-1), { ...head, round: (timeMs - 1e6) / 4000 });
  validator.blocks.splice(4, 5);
  validator.finalizeBlocks();
  for (const blockCount of [1, 3, 20]) {
    await mineFork(blockCount, 20);
    const { block_hash } = await chain.getBlockByHeight(5);
    const message = new RegExp(`height 5:.*${block_hash}.*${validator.certified[4]?.block_hash}`);
    await assert.rejects(runStep(), { code: "chain_diverged", message });
  }
  await mineFork(4, 16);
  assert.deepEqual(await runStep(), [8]);
});

test("widens the window for short rounds", async (context) => {
  const { validator, runStep } = await createFixture(context, 330);
  validator.roundIntervalMs = 100;
  const heights = await waitUntil("the headers", () => runStep().catch(() => undefined));
  assert.deepEqual(heights, listIntegers(1, 320));
});

test("sends each new head once, without a listing or a wait for any reply", async (context) => {
  const { chain, client, createSubmitter, validator, runStep } = await createFixture(context, 1);
  const submitter = createSubmitter(CLOCK);
  await runStep(submitter);
  const listBlocks = context.mock.method(validator, "listBlocks");
  const submitBlock = context.mock.method(validator, "submitBlock", () => new Promise(() => {}));
  for (const blocks of [1, 3, 0, 1]) {
    await client.mine({ blocks });
    await submitter.submitHead(await chain.getHead(0));
  }
  await waitUntil("five submissions", () => submitBlock.mock.callCount() >= 5);
  assert.deepEqual(
    submitBlock.mock.calls.map(({ arguments: [block] }) => [block?.height, block?.round]),
    listIntegers(2, 5).map((height) => [height, 3 * height]),
  );
  assert.equal(listBlocks.mock.callCount(), 0);
});

test("sends no head before a reconciliation has checked the clock, or off the certified chain", async (context) => {
  const { chain, client, createSubmitter, validator, runStep } = await createFixture(context, 1);
  const id = await client.snapshot();
  await client.mine({ blocks: 1 });
  const [submitter, mistaken] = [createSubmitter(CLOCK), createSubmitter()];
  await runStep(submitter);
  validator.finalizeBlocks();
  await runStep(submitter);
  await client.mine({ blocks: 1 });
  await mistaken.submitHead(await chain.getHead(0));
  await assert.rejects(runStep(mistaken), { code: "round_mismatch" });
  await mistaken.submitHead(await chain.getHead(0));
  await client.revert({ id });
  await client.setBlockTimestampInterval({ interval: 16 });
  await client.mine({ blocks: 3 });
  await submitter.submitHead(await chain.getHead(0));
  await assert.rejects(runStep(submitter), { code: "chain_diverged" });
  assert.deepEqual(validator.blocks, []);
});

for (const [forkHeight, earliestHeight, expectedHeight] of [
  [29, 20, 29],
  [27, 28, 28],
] as const) {
  test(`reports a fork at ${forkHeight} although the chain node has pruned below ${earliestHeight}`, async (context) => {
    const { client, provider, validator, runStep } = await createFixture(context, forkHeight - 1);
    const id = await client.snapshot();
    await client.mine({ blocks: 31 - forkHeight });
    await runStep();
    validator.finalizeBlocks();
    await client.revert({ id });
    await client.setBlockTimestampInterval({ interval: 16 });
    await client.mine({ blocks: 6 });
    const refusePruned = createErrorReply(4444, "pruned history unavailable");
    provider.behavior = (exchange) =>
      (Number(exchange.request.params?.[0]) < earliestHeight ? refusePruned : forwardRequest)(
        exchange,
      );
    const message = new RegExp(`height ${expectedHeight}:`);
    await assert.rejects(runStep(), { code: "chain_diverged", message });
  });
}

for (const [confirmations, expectedCount] of [
  [3, 7],
  [11, 0],
  ["safe", 8],
  ["finalized", 6],
] as const) {
  test(`submits only the blocks with confirmations ${confirmations}`, async (context) => {
    const { runStep } = await createFixture(context, 10, confirmations);
    assert.deepEqual(await runStep(), listIntegers(1, expectedCount));
  });
}

test("fetches only one header again after a step fails", async (context) => {
  const { provider, runStep } = await createFixture(context, 30);
  provider.behavior = (exchange) =>
    (provider.requests.length > 20 ? FAULTS.rateLimit : forwardRequest)(exchange);
  await assert.rejects(runStep(), /request limit reached/);
  provider.requests.length = 0;
  assert.deepEqual(await runStep(), listIntegers(1, 30));
  // The head, ten missing headers, and the one that named a missing parent.
  assert.equal(provider.requests.length, 12);
});

for (const [name, behavior] of [
  ["25 requests per second", createRateLimit(25)],
  [
    "every provider fault",
    createRotation([...Object.values(FAULTS), ...Array(40).fill(forwardRequest)]),
  ],
] as const) {
  test(`catches up with 100 blocks through ${name}`, async (context) => {
    const { client, provider, validator, runStep } = await createFixture(context, 100, 0, 1000);
    provider.behavior = behavior;
    await waitUntil("height 100", async () => {
      await runStep().catch((error) => assert.equal(Problem.fromError(error).code, "rpc_failed"));
      validator.finalizeBlocks();
      return validator.certified.length === 100;
    });
    for (const [index, { block_hash, round }] of validator.certified.entries()) {
      const { hash } = await client.getBlock({ blockNumber: BigInt(index + 1) });
      assert.deepEqual([`0x${block_hash}`, round], [hash, 3 * (index + 1)]);
    }
  });
}

test("gives the blocks of one second consecutive rounds, wherever an adapter starts", async (context) => {
  const { createSubmitter, mineBlocks, validator, runStep } = await createFixture(context, 1);
  await mineBlocks([0, 0, 4, 20, 0]);
  for (const finalHeight of listIntegers(0, 7)) {
    validator.certified.length = finalHeight;
    await runStep(createSubmitter(CLOCK));
    validator.finalizeBlocks();
    assert.deepEqual(
      validator.certified.map(({ round }) => round),
      [3, 4, 5, 6, 9, 10],
    );
  }
});

test("reports rounds that run ahead of the clock, until a faster clock applies", async (context) => {
  const { createSubmitter, mineBlocks, validator, runStep } = await createFixture(context, 1);
  await mineBlocks([0, 0, 0, 0]);
  await runStep();
  validator.finalizeBlocks();
  await mineBlocks([0]);
  await assert.rejects(runStep(), { code: "round_drift", message: /round 7 is due 16000 ms/ });
  validator.finalizeBlocks();
  await mineBlocks([0]);
  const submitter = createSubmitter(CLOCK, { ...CLOCK, roundIntervalMs: 100, firstHeight: 7 });
  await assert.rejects(runStep(submitter), { code: "round_drift" });
  validator.finalizeBlocks();
  await runStep(submitter);
  assert.deepEqual(
    validator.certified.slice(5).map(({ round }) => round),
    [8, 120],
  );
});

test("submits nothing with another clock than the certificates have", async (context) => {
  const { client, createSubmitter, validator, runStep } = await createFixture(context, 3);
  await runStep();
  validator.finalizeBlocks();
  await client.mine({ blocks: 5 });
  const otherClocks = [1000, 8000].map((roundIntervalMs) => [{ ...CLOCK, roundIntervalMs }]);
  for (const clocks of [[], ...otherClocks]) {
    const expected = { code: "round_mismatch", message: /height 3 is certified with round 9,/ };
    await assert.rejects(runStep(createSubmitter(...clocks)), expected);
  }
  assert.deepEqual(await runStep(), listIntegers(4, 5));
});

for (const lateSlotCount of [1, 300]) {
  test(`submits nothing with a clock that is ${lateSlotCount} slots late, after consecutive rounds`, async (context) => {
    const { createSubmitter, mineBlocks, validator, runStep } = await createFixture(context, 3);
    await mineBlocks([12_000, ...Array(9).fill(4)]);
    await runStep();
    validator.finalizeBlocks();
    await mineBlocks([8]);
    const genesisTimeMs = CLOCK.genesisTimeMs + lateSlotCount * CLOCK.roundIntervalMs;
    const expected = { code: "round_mismatch", message: /height 4 is certified with round 3009,/ };
    await assert.rejects(runStep(createSubmitter({ ...CLOCK, genesisTimeMs })), expected);
    assert.deepEqual(await runStep(createSubmitter(CLOCK)), [14]);
  });
}

test("submits while the validator has not backfilled the certificate that confirms the clock", async (context) => {
  const { createSubmitter, mineBlocks, validator, runStep } = await createFixture(context, 2);
  await mineBlocks([0, 0]);
  await runStep();
  validator.finalizeBlocks();
  delete validator.certified[0];
  await mineBlocks([40]);
  assert.deepEqual(await runStep(createSubmitter(CLOCK)), [5]);
});

test("submits while the chain node lacks the block that confirms the clock, and checks it later", async (context) => {
  const { mineBlocks, provider, validator, runStep } = await createFixture(context, 2);
  await mineBlocks([0, 0]);
  await runStep();
  validator.finalizeBlocks();
  await mineBlocks([40]);
  const chain = new Chain(createRpcClient(new Endpoint(provider.url)));
  const lateClock = { ...CLOCK, genesisTimeMs: CLOCK.genesisTimeMs + CLOCK.roundIntervalMs };
  const submitter = new BlockSubmitter(chain, validator, 0, new RoundSchedule([lateClock]));
  const isPruned = (request: unknown): boolean =>
    JSON.stringify(request).includes(String(validator.certified[1]?.block_hash));

  provider.requests.length = 0;
  provider.behavior = (exchange) =>
    (provider.requests.some(isPruned) ? FAULTS.nullResult : forwardRequest)(exchange);
  await assert.rejects(runStep(submitter), /returned null/);
  provider.behavior = (exchange) =>
    (isPruned(provider.requests.at(-1)) ? FAULTS.nullResult : forwardRequest)(exchange);
  assert.deepEqual(await runStep(submitter), [5]);

  provider.behavior = forwardRequest;
  const getTimeMs = performance.now.bind(performance);
  context.mock.method(performance, "now", () => getTimeMs() + 10_000);
  await waitUntil("round_mismatch", () =>
    runStep(submitter).then(
      () => false,
      (error) => error.code === "round_mismatch",
    ),
  );
});

test("keeps no false timestamp of the block that confirms the clock", async (context) => {
  const { mineBlocks, provider, validator, runStep } = await createFixture(context, 2);
  await mineBlocks([0, 0]);
  await runStep();
  validator.finalizeBlocks();
  await mineBlocks([40]);
  const chain = new Chain(createRpcClient(new Endpoint(provider.url)));
  const submitter = new BlockSubmitter(chain, validator, 0, new RoundSchedule([CLOCK]));
  const timestampSeed = FALSIFICATION_COUNT - 2;
  provider.behavior = createFalseReply(
    0,
    timestampSeed,
    ({ params }) => params?.[0] === `0x${validator.certified[1]?.block_hash}`,
  );
  await assert.rejects(runStep(submitter), { code: "round_mismatch" });
  assert.deepEqual(await runStep(submitter), [5]);
});

test("reports a block that stays uncertified, and still submits blocks and reports heights", async (context) => {
  const { createSubmitter, mineBlocks, validator, runStep } = await createFixture(context, 1);
  const submitter = createSubmitter(CLOCK);
  await runStep(submitter);
  await mineBlocks([12]);
  const laterMs = performance.now() + 30_001;
  context.mock.method(performance, "now", () => laterMs);
  const onHeights = context.mock.fn();
  const expected = { code: "finality_stalled", message: /height 1, with round 3,/ };
  await assert.rejects(submitter.submitMissingBlocks(onHeights), expected);
  assert.deepEqual(onHeights.mock.calls[0]?.arguments, [{ chainHeight: 2, finalHeight: 0 }]);
  validator.certified.push(validator.blocks.shift() as Block);
  assert.deepEqual(await runStep(submitter), []);
});

test("ignores a 503 only for a height that has become final during the step", async (context) => {
  const { validator, runStep } = await createFixture(context, 1);
  let isFinal = false;
  validator.submitBlock = async (block) => {
    if (isFinal) validator.certified.push(block);
    throw new ResponseError("POST", 503, "");
  };
  await assert.rejects(runStep(), { code: "validator_unavailable" });
  isFinal = true;
  assert.deepEqual(await runStep(), []);
});

test("reports a held block with another round or parent, and submits the others", async (context) => {
  const { validator, runStep } = await createFixture(context, 3);
  await runStep();
  const block = validator.blocks[0] as Block;
  for (const [change, message] of [
    [{ round: 1 }, /height 1 with round 1 .* instead of round 3/],
    [{ parent_hash: "ab".repeat(32) }, /parent 0x(ab){32}, instead/],
  ] as const) {
    validator.blocks = [{ ...block, ...change }];
    await assert.rejects(runStep(), { code: "block_conflict", message });
    assert.equal(validator.blocks.length, 3);
  }
});

test("tolerates a chain node that is one batch behind, until a timeout", async (context) => {
  const { client, validator, runStep } = await createFixture(context, 8, "finalized");
  const id = await client.snapshot();
  await client.mine({ blocks: 32 });
  await runStep();
  validator.finalizeBlocks();
  await client.revert({ id });
  assert.deepEqual(await runStep(), []);
  const laterMs = performance.now() + BATCH_LAG_TIMEOUT_MS + 1;
  context.mock.method(performance, "now", () => laterMs);
  await assert.rejects(runStep(), { code: "chain_behind" });
});

test("submits the chain's blocks after any one false header", async (context) => {
  const { client, provider, validator, runStep } = await createFixture(context, 3);
  await runStep();
  const expectedBlocks = validator.blocks;
  let nowMs = performance.now();
  context.mock.method(performance, "now", () => nowMs);
  const runCase = async (requestIndex: number, seed: number): Promise<void> => {
    const server = await startProvider(context, provider.url);
    const falseReply = createFalseReply(requestIndex, seed);
    server.behavior = falseReply;
    const endpoint = new Endpoint(server.url);
    const member = new MockValidator({ clientUrl: endpoint, chainUrl: endpoint, token: "" });
    // A validator replaces the block that has the same hash.
    member.submitBlock = async (block) => {
      member.blocks = [
        ...member.blocks.filter((held) => held.block_hash !== block.block_hash),
        block,
      ];
    };
    const chain = new Chain(createRpcClient(endpoint));
    const submitter = new BlockSubmitter(chain, member, 0, new RoundSchedule([CLOCK]));
    const hasBlock = (block: Block) => member.blocks.some((held) => isDeepStrictEqual(held, block));
    for (let stepCount = 0; !expectedBlocks.every(hasBlock); stepCount++) {
      assert.ok(
        stepCount < 6,
        `request ${requestIndex}, seed ${seed}: ${JSON.stringify(member.blocks)}`,
      );
      await submitter.submitMissingBlocks().catch(() => undefined);
      nowMs += STALL_TIMEOUT_MS + 1;
    }
    assert.ok(falseReply.hasFalsified());
  };
  assert.equal(expectedBlocks.length, Number(await client.getBlockNumber()));
  await Promise.all(
    listIntegers(0, expectedBlocks.length).flatMap((requestIndex) =>
      listIntegers(0, FALSIFICATION_COUNT).map((seed) => runCase(requestIndex, seed)),
    ),
  );
});
