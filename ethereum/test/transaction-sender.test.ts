import assert from "node:assert/strict";
import { test } from "node:test";
import { parseEther, parseGwei } from "viem";
import type { FeeLimits } from "../src/relayer/fees.ts";
import { MockPool } from "../test-support/mock-pool.ts";

const DEFAULT_LIMITS = { maxFee: parseGwei("100") };
const EXPLICIT_LIMITS = { ...DEFAULT_LIMITS, maxPriorityFee: parseGwei("2") };
/** Enough for every bid that the limits allow. */
const TIMEOUT_COUNT = 20;
/** It covers a fee of 18 gwei. */
const LOW_BALANCE = parseEther("0.005");

/** Returns a pool with the highest bid that an account with `LOW_BALANCE` makes under `conditions`. */
async function exhaustBalance(limits: FeeLimits, conditions: Partial<MockPool>) {
  const pool = Object.assign(new MockPool(), { balance: LOW_BALANCE }, conditions);
  const sender = pool.createSender(limits);
  await pool.runTimeouts(sender, TIMEOUT_COUNT);
  assert.ok(pool.pending && !pool.included);
  Object.assign(pool, { isPaused: false, requiredFee: parseGwei("1"), baseFee: parseGwei("40") });
  return { pool, sender };
}

for (const [ether, baseGwei, expectedGwei] of [
  ["1", "96", "10"],
  ["0.02", "40", "9.09090909"],
] as const) {
  test(`replaces an earlier process's bid that the balance limited, with ${ether} ether at a base fee of ${baseGwei}`, async () => {
    const { pool } = await exhaustBalance(DEFAULT_LIMITS, { isPaused: true });
    Object.assign(pool, { balance: parseEther(ether), baseFee: parseGwei(baseGwei) });
    await pool.runTimeouts(pool.createSender(DEFAULT_LIMITS), TIMEOUT_COUNT);
    assert.equal(pool.included?.maxPriorityFeePerGas, parseGwei(expectedGwei));
  });
}

test("replaces its bid after fundings that each cover less than the margin", async () => {
  const { pool, sender } = await exhaustBalance(DEFAULT_LIMITS, { isPaused: true });
  pool.baseFee = parseGwei("17.5");
  for (const ether of ["0.0052", "0.0054", "0.0056"]) {
    pool.balance = parseEther(ether);
    await pool.runTimeouts(sender, 2);
  }
  assert.equal(pool.included?.maxPriorityFeePerGas, parseGwei("5.5") + 1n);
});

test("replaces a bid under an explicit priority limit once a paused chain resumes and the account is funded", async () => {
  const { pool, sender } = await exhaustBalance(EXPLICIT_LIMITS, { isPaused: true });
  pool.balance = parseEther("1");
  await pool.runTimeouts(sender, TIMEOUT_COUNT);
  assert.equal(pool.included?.maxPriorityFeePerGas, EXPLICIT_LIMITS.maxPriorityFee);
});

test("replaces a bid under an explicit priority limit after the base fee has outgrown the balance", async () => {
  const pool = Object.assign(new MockPool(), { balance: LOW_BALANCE, isPaused: true });
  const sender = pool.createSender(EXPLICIT_LIMITS);
  // Each bid meets a higher base fee than it saw.
  for (const [bidBaseGwei, blockBaseGwei] of [
    ["12.5", "15.5"],
    ["14", "21"],
  ] as const) {
    pool.baseFee = parseGwei(bidBaseGwei);
    await pool.runTimeouts(sender, 1);
    pool.baseFee = parseGwei(blockBaseGwei);
    pool.produceBlock();
  }
  Object.assign(pool, { balance: parseEther("1"), isPaused: false });
  await pool.runTimeouts(sender, TIMEOUT_COUNT);
  assert.ok(pool.included);
});

test("offers the whole explicit priority limit once the balance covers the fee limit", async () => {
  const requiredFee = EXPLICIT_LIMITS.maxPriorityFee;
  const pool = Object.assign(new MockPool(), { balance: LOW_BALANCE, requiredFee });
  const sender = pool.createSender(EXPLICIT_LIMITS);
  await pool.runTimeouts(sender, TIMEOUT_COUNT);
  await assert.rejects(
    sender.applyOperation(async () => ({ data: "0x" })),
    /the balance covers no higher fee/,
  );
  pool.balance = parseEther("1");
  await pool.runTimeouts(sender, 1);
  assert.equal(pool.included?.maxPriorityFeePerGas, requiredFee);
});

test("replaces a bid that the balance limited while producers required more than the explicit limit", async () => {
  const { pool, sender } = await exhaustBalance(EXPLICIT_LIMITS, { requiredFee: parseGwei("3") });
  pool.balance = parseEther("1");
  await pool.runTimeouts(sender, TIMEOUT_COUNT);
  assert.equal(pool.included?.maxPriorityFeePerGas, EXPLICIT_LIMITS.maxPriorityFee);
});

const TRANSFER_CONDITIONS = { balance: LOW_BALANCE, transferGas: 21_000n };

test("offers the whole explicit priority limit with a low balance if producers require it", async () => {
  const requiredFee = EXPLICIT_LIMITS.maxPriorityFee;
  const pool = Object.assign(new MockPool(), TRANSFER_CONDITIONS, { requiredFee });
  await pool.runTimeouts(pool.createSender(EXPLICIT_LIMITS), TIMEOUT_COUNT);
  assert.deepEqual([pool.included?.maxPriorityFeePerGas, pool.transferCount], [requiredFee, 1]);
});

for (const [cause, conditions] of [
  ["producers required more than the explicit limit", { requiredFee: parseGwei("3") }],
  ["the chain was paused", { isPaused: true }],
] as const) {
  test(`leaves no stuck bid with a balance that covers an empty transfer, after ${cause}`, async () => {
    const { pool, sender } = await exhaustBalance(EXPLICIT_LIMITS, {
      ...TRANSFER_CONDITIONS,
      ...conditions,
    });
    pool.balance = parseEther("1");
    await pool.runTimeouts(sender, TIMEOUT_COUNT);
    assert.ok(
      pool.included && pool.included.maxPriorityFeePerGas <= EXPLICIT_LIMITS.maxPriorityFee,
    );
  });
}

for (const [name, limits, suggestedFee] of [
  ["explicit", EXPLICIT_LIMITS, EXPLICIT_LIMITS.maxPriorityFee],
  ["default", DEFAULT_LIMITS, parseGwei("10")],
] as const) {
  test(`follows a rising base fee within a low balance if the suggestion is the ${name} limit`, async () => {
    const pool = Object.assign(new MockPool(), TRANSFER_CONDITIONS, {
      suggestedFee,
      isPaused: true,
    });
    const sender = pool.createSender(limits);
    await pool.runTimeouts(sender, 1);
    Object.assign(pool, { baseFee: parseGwei("12"), isPaused: false });
    await pool.runTimeouts(sender, TIMEOUT_COUNT);
    assert.ok(pool.included);
  });
}

test("pays for no empty transfer under the default limit while its bid covers the base fee", async () => {
  const pool = Object.assign(new MockPool(), TRANSFER_CONDITIONS, {
    isIgnoringCalls: true,
    suggestedFee: parseGwei("10"),
  });
  await pool.runTimeouts(pool.createSender(DEFAULT_LIMITS), TIMEOUT_COUNT);
  assert.equal(pool.transferCount, 0);
});

test("pays for one empty transfer if producers ignore every call", async () => {
  const pool = Object.assign(new MockPool(), TRANSFER_CONDITIONS, { isIgnoringCalls: true });
  await pool.runTimeouts(pool.createSender(EXPLICIT_LIMITS), 3 * TIMEOUT_COUNT);
  assert.equal(pool.transferCount, 1);
});

test("replaces a bid that the balance limited after producers have included the whole explicit limit", {
  todo: "expected to fail: producers required that bid's priority fee, and no replacement is within the limit",
}, async () => {
  const requiredFee = EXPLICIT_LIMITS.maxPriorityFee;
  const conditions = { ...TRANSFER_CONDITIONS, requiredFee, isIgnoringCalls: true };
  const { pool, sender } = await exhaustBalance(EXPLICIT_LIMITS, conditions);
  Object.assign(pool, { balance: parseEther("1"), isIgnoringCalls: false });
  await pool.runTimeouts(sender, TIMEOUT_COUNT);
  assert.ok(pool.included);
});

test("doubles the default priority limit only once after a restart on a paused chain", async () => {
  const pool = Object.assign(new MockPool(), { isPaused: true });
  await pool.runTimeouts(pool.createSender(DEFAULT_LIMITS), TIMEOUT_COUNT);
  const sender = pool.createSender(DEFAULT_LIMITS);
  await pool.runTimeouts(sender, TIMEOUT_COUNT);
  Object.assign(pool, { isPaused: false, pending: undefined });
  await pool.runTimeouts(sender, 1);
  assert.ok(pool.included && pool.included.maxPriorityFeePerGas <= parseGwei("10"));
});

test("outbids an earlier process's priority fee of several times the default limit, under an explicit one", async () => {
  const pending = { maxFeePerGas: parseGwei("35"), maxPriorityFeePerGas: parseGwei("30") };
  const pool = Object.assign(new MockPool(), { pending, baseFee: parseGwei("40") });
  await pool.runTimeouts(
    pool.createSender({ ...DEFAULT_LIMITS, maxPriorityFee: parseGwei("40") }),
    TIMEOUT_COUNT,
  );
  assert.equal(pool.included?.maxPriorityFeePerGas, parseGwei("40"));
});

for (const [cause, conditions] of [
  ["refuses every bid", { feeCap: 0n }],
  ["suggests 90 gwei", { suggestedFee: parseGwei("90") }],
  ["reports a rising balance", { balance: parseEther("0.002") }],
] as const) {
  test(`offers a priority fee of at most 10 gwei by default if the endpoint ${cause}`, async () => {
    const pool = new MockPool();
    Object.assign(pool, { requiredFee: parseGwei("99") }, conditions);
    const sender = pool.createSender(DEFAULT_LIMITS);
    for (let index = 0; index < 2 * TIMEOUT_COUNT; index++) {
      await pool.runTimeouts(sender, 1);
      assert.ok(pool.offered && pool.offered.maxPriorityFeePerGas <= parseGwei("10"));
      pool.balance = (pool.balance * 112n) / 100n;
    }
  });
}

test("returns to the market's fee after a node's fee cap has refused every bid", async () => {
  const conditions = { feeCap: parseEther("0.01"), baseFee: parseGwei("45") };
  const pool = Object.assign(new MockPool(), conditions);
  const sender = pool.createSender(DEFAULT_LIMITS);
  await pool.runTimeouts(sender, TIMEOUT_COUNT);
  pool.baseFee = parseGwei("1");
  await pool.runTimeouts(sender, TIMEOUT_COUNT);
  assert.equal(pool.included?.maxPriorityFeePerGas, pool.suggestedFee);
});

test("sends no empty transfer after the endpoint has repeated a false nonce", async () => {
  const pool = Object.assign(new MockPool(), { nonce: 1_000_000, isPaused: true });
  const sender = pool.createSender(DEFAULT_LIMITS);
  await pool.runTimeouts(sender, 1);
  pool.nonce = 0;
  await pool.runTimeouts(sender, 1);
  assert.deepEqual([pool.offered?.nonce, pool.offered?.data], [0, "0x00000001"]);
});
