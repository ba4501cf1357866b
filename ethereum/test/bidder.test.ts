import assert from "node:assert/strict";
import { test } from "node:test";
import { parseGwei } from "viem";
import { Bidder, PROBE_INTERVAL_MS } from "../src/relayer/bidder.ts";

const MAX_FEE = parseGwei("100");

/** Bids for one nonce after another in a market that takes no priority fee below `minimumFee`. */
class Market {
  minimumFee = 0n;
  suggestedFee = parseGwei("1");
  /** False if the pool accepts a low bid, and producers ignore it. */
  isRefusing = true;
  timeMs = 0;
  readonly #bidder = new Bidder({ maxFee: MAX_FEE });
  #nonce = 0;
  #blockNumber = 0n;

  constructor(conditions: Partial<Market>) {
    Object.assign(this, conditions);
  }

  /** Returns the priority fee of each bid. */
  spendNonce(): bigint[] {
    const { suggestedFee, timeMs } = this;
    const request = {
      nonce: this.#nonce++,
      baseFee: 7n,
      suggestedFee,
      affordableFee: 2n * MAX_FEE,
      timeMs,
    };
    for (const fees: bigint[] = []; fees.length < 100;) {
      const offer = this.#bidder.createOffer({ ...request, blockNumber: this.#blockNumber++ });
      fees.push(offer.bid.maxPriorityFeePerGas);
      if (offer.bid.maxPriorityFeePerGas >= this.minimumFee) {
        this.#bidder.recordInclusion(offer);
        return fees;
      }
      this.#bidder.recordExpiry(offer, this.isRefusing);
    }
    assert.fail("no bid was included");
  }
}

for (const [suggestedGwei, minimumGwei, isRefusing, maxBidCount] of [
  ["1", "2", true, 2],
  ["0", "2", true, 5],
  ["0.001", "9", true, 10],
  ["0", "2", false, 8],
] as const) {
  test(`reaches and remembers ${minimumGwei} gwei from a suggestion of ${suggestedGwei}, if low bids are ${isRefusing ? "refused" : "ignored"}`, () => {
    const [suggestedFee, minimumFee] = [parseGwei(suggestedGwei), parseGwei(minimumGwei)];
    const market = new Market({ suggestedFee, minimumFee, isRefusing });
    const fees = market.spendNonce();
    const paidFee = fees.at(-1) as bigint;
    assert.ok(fees.length <= maxBidCount && paidFee < 2n * minimumFee, String(fees));
    for (let round = 0; round < 3; round++) {
      assert.deepEqual(market.spendNonce(), [suggestedFee, paidFee]);
      assert.deepEqual([market.spendNonce(), market.spendNonce()], [[paidFee], [paidFee]]);
      market.timeMs += PROBE_INTERVAL_MS;
    }
    market.minimumFee = 0n;
    assert.deepEqual([market.spendNonce(), market.spendNonce()], [[suggestedFee], [suggestedFee]]);
  });
}

test("pays a fee that one nonce needed only once", () => {
  const market = new Market({ minimumFee: parseGwei("9") });
  market.spendNonce();
  market.minimumFee = 0n;
  assert.deepEqual(market.spendNonce(), [market.suggestedFee]);
});
