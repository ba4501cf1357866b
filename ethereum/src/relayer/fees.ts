/** Computes the fees that a transaction offers. All amounts are wei per gas. */
import { parseGwei } from "viem";

/** Without an explicit limit, the priority fee can rise to this, or to twice the suggested one. */
const DEFAULT_MAX_PRIORITY_FEE = parseGwei("5");
/** A replacement adds at least this part of the priority limit, since the suggestion may be 0. */
const MIN_RAISE_DIVISOR = 16n;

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

export interface BidOptions {
  /** The highest fee that the account's balance covers. */
  readonly affordableFee?: bigint;
  /** The priority fee of the last bid, of any nonce, that was not included in time. */
  readonly expiredPriorityFee?: bigint;
  /** Whether the chain has had no block since `replaced` was sent. */
  readonly isPaused?: boolean;
  /** Whether the endpoint has refused `replaced`. The priority fee then doubles. */
  readonly isRefused?: boolean;
  /** The priority fee that an earlier nonce needed. */
  readonly requiredPriorityFee?: bigint;
}

/**
 * Returns the market's price, and at least 25% more than `replaced`, within `limits`.
 *
 * Execution clients require a replacement to raise both fees by 10%. So a bid either leaves that
 * margin below both limits, or is the last one for its nonce, and offers both limits.
 *
 * The balance lowers the fee limit, and after funding the default priority limit rises by the margin.
 * An explicit one cannot, so a bid is then lowered only on a running chain, and not below the market's price.
 */
export function computeBid(
  market: FeeMarket,
  limits: FeeLimits,
  replaced?: Bid,
  options: BidOptions = {},
): Bid {
  const { affordableFee = limits.maxFee, expiredPriorityFee = -1n, isPaused } = options;
  const raiseFee = (name: keyof Bid): bigint => (replaced ? (replaced[name] * 5n) / 4n + 1n : 0n);
  const maxPriorityFee = computeMaxPriorityFee(market.priorityFee, limits);
  const replacedPriorityFee = replaced?.maxPriorityFeePerGas ?? 0n;
  const priorityFee = [
    market.priorityFee,
    options.requiredPriorityFee ?? 0n,
    raiseFee("maxPriorityFeePerGas"),
    replaced ? replacedPriorityFee + maxPriorityFee / MIN_RAISE_DIVISOR : 0n,
    options.isRefused ? 2n * replacedPriorityFee : 0n,
  ].reduce(getMaximum);
  // Twice the base fee covers five full blocks.
  const fee = getMaximum(2n * market.baseFee + priorityFee, raiseFee("maxFeePerGas"));
  const isExplicit = limits.maxPriorityFee !== undefined;
  const canLower = isExplicit
    ? !isPaused && 2n * market.baseFee + getMinimum(priorityFee, maxPriorityFee) <= affordableFee
    : market.baseFee < (affordableFee * 10n) / 11n;
  // Otherwise the endpoint reports the insufficient funds.
  const maxFee = canLower ? getMinimum(affordableFee, limits.maxFee) : limits.maxFee;
  const replaceableFee = (maxFee * 10n) / 11n;
  const replaceablePriorityFee = (maxPriorityFee * 10n) / 11n;
  // If producers ignore `replaceablePriorityFee`, trying it for each nonce would cost each a timeout.
  const isLast = replaced
    ? priorityFee > replaceablePriorityFee || fee > replaceableFee
    : priorityFee > replaceablePriorityFee &&
      getMaximum(expiredPriorityFee, options.requiredPriorityFee ?? -1n) >= replaceablePriorityFee;
  const maxFeePerGas = isLast ? maxFee : getMinimum(fee, replaceableFee);
  const addMargin = (name: keyof Bid): bigint =>
    replaced ? (replaced[name] * 11n + 9n) / 10n : 0n;
  const canOutbid = addMargin("maxFeePerGas") <= maxFee;
  const lastPriorityFee =
    canOutbid && !isExplicit
      ? getMaximum(maxPriorityFee, addMargin("maxPriorityFeePerGas"))
      : maxPriorityFee;
  const offeredPriorityFee = isLast
    ? lastPriorityFee
    : getMinimum(priorityFee, replaceablePriorityFee);
  return { maxFeePerGas, maxPriorityFeePerGas: getMinimum(offeredPriorityFee, maxFeePerGas) };
}

/** Returns whether the priority fee of `bid` has reached its limit in a market at `marketFee`. */
export function isAtPriorityLimit(bid: Bid, marketFee: bigint, limits: FeeLimits): boolean {
  return bid.maxPriorityFeePerGas >= computeMaxPriorityFee(marketFee, limits);
}

function computeMaxPriorityFee(marketFee: bigint, limits: FeeLimits): bigint {
  return getMinimum(
    limits.maxFee,
    limits.maxPriorityFee ?? getMaximum(DEFAULT_MAX_PRIORITY_FEE, 2n * marketFee),
  );
}

function getMinimum(left: bigint, right: bigint): bigint {
  return left < right ? left : right;
}

function getMaximum(left: bigint, right: bigint): bigint {
  return left > right ? left : right;
}
