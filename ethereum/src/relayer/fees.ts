/** Computes the fees that a transaction offers. All amounts are wei per gas. */
import { parseGwei } from "viem";

/** Without an explicit limit, the priority fee can rise to this, or to twice the suggested one. */
const DEFAULT_MAX_PRIORITY_FEE = parseGwei("5");

export interface Bid {
  readonly maxFeePerGas: bigint;
  readonly maxPriorityFeePerGas: bigint;
}

export interface FeeLimits {
  readonly maxFee: bigint;
  readonly maxPriorityFee?: bigint;
}

export interface FeeMarket {
  readonly baseFee: bigint;
  /** The endpoint's suggestion. */
  readonly priorityFee: bigint;
}

/** Returns the market's price, and at least 25% more than `replaced`, within `limits`. */
export function computeBid(market: FeeMarket, limits: FeeLimits, replaced?: Bid): Bid {
  // Execution clients require a replacement to raise both fees by at least 10%.
  const raiseFee = (name: keyof Bid): bigint => (replaced ? (replaced[name] * 5n) / 4n + 1n : 0n);
  const maxPriorityFee = getMinimum(
    limits.maxFee,
    limits.maxPriorityFee ?? getMaximum(DEFAULT_MAX_PRIORITY_FEE, 2n * market.priorityFee),
  );
  const priorityFee = getMaximum(market.priorityFee, raiseFee("maxPriorityFeePerGas"));
  // Twice the base fee covers five full blocks.
  const fee = getMaximum(2n * market.baseFee + priorityFee, raiseFee("maxFeePerGas"));
  // A bid that the limits leave no room to replace allows the highest base fee at once.
  const isReplaceable =
    priorityFee * 11n <= maxPriorityFee * 10n && fee * 11n <= limits.maxFee * 10n;
  return {
    maxFeePerGas: isReplaceable ? fee : limits.maxFee,
    maxPriorityFeePerGas: getMinimum(priorityFee, maxPriorityFee),
  };
}

function getMinimum(left: bigint, right: bigint): bigint {
  return left < right ? left : right;
}

function getMaximum(left: bigint, right: bigint): bigint {
  return left > right ? left : right;
}
