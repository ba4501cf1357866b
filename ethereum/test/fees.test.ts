import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { parseGwei } from "viem";
import { type Bid, computeBid } from "../src/relayer/fees.ts";

const GWEI = parseGwei("1");

test("raises the priority fee only to its own limit, and then allows any base fee", () => {
  for (const [suggestedGwei, maxPriorityFee, expectedGwei] of [
    [1n, undefined, 5n],
    [4n, undefined, 8n],
    [30n, undefined, 10n],
    [30n, 60n * GWEI, 60n],
    [1n, 2n * GWEI, 2n],
    [500n, 500n * GWEI, 100n],
  ] as const) {
    const market = { baseFee: GWEI, priorityFee: suggestedGwei * GWEI };
    const limits = { maxFee: 100n * GWEI, maxPriorityFee };
    let bid = computeBid(market, limits);
    let pending: Bid = bid;
    for (let timeoutCount = 0; timeoutCount < 30; timeoutCount++) {
      bid = computeBid(market, limits, bid);
      // Geth's rule for a replacement.
      const names = ["maxFeePerGas", "maxPriorityFeePerGas"] as const;
      if (names.every((name) => bid[name] * 10n >= pending[name] * 11n)) pending = bid;
    }
    assert.equal(bid.maxPriorityFeePerGas, expectedGwei * GWEI);
    assert.equal(pending.maxFeePerGas, limits.maxFee);
  }
});

test("every bid can be replaced within the limits, or offers both of them", () => {
  const limits = { maxFee: 100n * GWEI, maxPriorityFee: 5n * GWEI };
  const lastBid = { maxFeePerGas: limits.maxFee, maxPriorityFeePerGas: limits.maxPriorityFee };
  for (const baseGwei of [0n, 1n, 30n, 46n, 200n]) {
    for (const priorityFee of [0n, GWEI, 5n * GWEI, 9n * GWEI]) {
      const market = { baseFee: baseGwei * GWEI, priorityFee };
      for (let bid = computeBid(market, limits); !isDeepStrictEqual(bid, lastBid);) {
        const replacement = computeBid(market, limits, bid);
        for (const name of ["maxFeePerGas", "maxPriorityFeePerGas"] as const) {
          assert.ok(replacement[name] > bid[name] && replacement[name] * 10n >= bid[name] * 11n);
          assert.ok(replacement[name] <= lastBid[name]);
        }
        bid = replacement;
      }
    }
  }
});

test("offers the market's price first, and the limits only after a timeout and within the balance", () => {
  const market = { baseFee: GWEI, priorityFee: GWEI };
  const limits = { maxFee: 100n * GWEI, maxPriorityFee: GWEI };
  const affordableFee = 20n * GWEI;
  const first = computeBid(market, limits, undefined, { affordableFee });
  assert.deepEqual(first, { maxFeePerGas: 3n * GWEI, maxPriorityFeePerGas: (GWEI * 10n) / 11n });
  const expected = { maxFeePerGas: affordableFee, maxPriorityFeePerGas: (GWEI * 10n) / 11n };
  assert.deepEqual(computeBid(market, limits, first, { affordableFee }), expected);
  const options = { affordableFee, expiredPriorityFee: first.maxPriorityFeePerGas };
  assert.deepEqual(computeBid(market, limits, undefined, options), expected);
});

test("a bid that the balance limits can be replaced once the account is funded", () => {
  const limits = { maxFee: 100n * GWEI };
  for (const priorityFee of [GWEI, parseGwei("1.1")]) {
    const market = { baseFee: GWEI, priorityFee };
    let pending = computeBid(market, limits);
    for (const affordableFee of [20n * GWEI, 70n * GWEI, 1000n * GWEI]) {
      while (pending.maxFeePerGas < affordableFee && pending.maxFeePerGas < limits.maxFee) {
        const bid = computeBid(market, limits, pending, { affordableFee });
        for (const name of ["maxFeePerGas", "maxPriorityFeePerGas"] as const)
          assert.ok(bid[name] * 10n >= pending[name] * 11n, name);
        pending = bid;
      }
    }
    assert.ok(pending.maxPriorityFeePerGas < parseGwei("6.1"));
  }
});

test("leaves more than 10% below limits that are multiples of 11", () => {
  const limits = { maxFee: 110n * GWEI, maxPriorityFee: 11n * GWEI };
  const bid = computeBid({ baseFee: 100n * GWEI, priorityFee: 20n * GWEI }, limits);
  assert.deepEqual(bid, { maxFeePerGas: 100n * GWEI - 1n, maxPriorityFeePerGas: 10n * GWEI - 1n });
});

test("lowers no bid below the base fee", () => {
  const market = { baseFee: 16n * GWEI, priorityFee: GWEI };
  for (const affordableGwei of [15n, 17n, 18n]) {
    const options = { affordableFee: affordableGwei * GWEI };
    const bid = computeBid(market, { maxFee: 100n * GWEI }, undefined, options);
    assert.ok(bid.maxFeePerGas > market.baseFee, `${affordableGwei} gwei`);
  }
});
