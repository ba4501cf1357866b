import assert from "node:assert/strict";
import { test } from "node:test";
import { parseGwei } from "viem";
import { type Bid, computeBid } from "../src/relayer/fees.ts";

const GWEI = parseGwei("1");

test("raises the priority fee only to its own limit, and then allows any base fee", () => {
  for (const [suggestedGwei, maxPriorityFee, expectedGwei] of [
    [1n, undefined, 5n],
    [30n, undefined, 60n],
    [1n, 2n * GWEI, 2n],
    [500n, undefined, 100n],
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
