/** Computes the fees that a transaction offers. All amounts are wei per gas. */
import { parseGwei } from "viem";

/** Without an explicit limit, the priority fee can rise to this, or to twice the suggested one. */
const DEFAULT_MAX_PRIORITY_FEE = parseGwei("5");
/** Suggestions and refusals come from an untrusted server, so they raise the default only to this. */
const DEFAULT_PRIORITY_FEE_CEILING = parseGwei("10");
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
  /** Whether the endpoint has refused `replaced`. The priority fee then doubles. */
  readonly isRefused?: boolean;
  /** The priority fee that an earlier nonce needed. */
  readonly requiredPriorityFee?: bigint;
}

/**
 * Returns the market's price, and at least 25% more than `replaced`, within `limits`.
 *
 * Execution clients require a replacement to raise both fees by 10%, and Reth by more. So a bid either leaves that
 * margin below `limits.maxFee` and the priority fee's ceiling, or offers all of `limits.maxFee`.
 * That includes a bid that the balance lowers, unless an earlier nonce needed a whole explicit priority limit.
 */
export function computeBid(
  market: FeeMarket,
  limits: FeeLimits,
  replaced?: Bid,
  options: BidOptions = {},
): Bid {
  const { affordableFee = limits.maxFee, expiredPriorityFee = -1n } = options;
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
  const isLowered = isLoweredByBalance(market.baseFee, affordableFee, limits);
  const maxFee = isLowered
    ? getMinimum(affordableFee, subtractMargin(limits.maxFee))
    : limits.maxFee;
  const isCeilingRequired =
    limits.maxPriorityFee !== undefined && options.requiredPriorityFee === getCeiling(limits);
  const ceiling =
    isLowered && !isCeilingRequired ? subtractMargin(getCeiling(limits)) : getCeiling(limits);
  const replaceableFee = subtractMargin(maxFee);
  const replaceablePriorityFee = subtractMargin(maxPriorityFee);
  // If producers ignore `replaceablePriorityFee`, trying it for each nonce would cost each a timeout.
  const isLast = replaced
    ? priorityFee > replaceablePriorityFee || fee > replaceableFee
    : priorityFee > replaceablePriorityFee &&
      getMaximum(expiredPriorityFee, options.requiredPriorityFee ?? -1n) >= replaceablePriorityFee;
  const maxFeePerGas = isLast ? maxFee : getMinimum(fee, replaceableFee);
  const addMargin = (name: keyof Bid): bigint =>
    replaced ? (replaced[name] * 11n) / 10n + 1n : 0n;
  const canOutbid = addMargin("maxFeePerGas") <= maxFee;
  const lastPriorityFee = canOutbid
    ? getMaximum(maxPriorityFee, addMargin("maxPriorityFeePerGas"))
    : maxPriorityFee;
  const offeredPriorityFee = isLast
    ? getMinimum(lastPriorityFee, ceiling)
    : getMinimum(priorityFee, replaceablePriorityFee);
  return { maxFeePerGas, maxPriorityFeePerGas: getMinimum(offeredPriorityFee, maxFeePerGas) };
}

/** Returns whether the priority fee of `bid` has reached its limit in a market at `marketFee`. */
export function isAtPriorityLimit(bid: Bid, marketFee: bigint, limits: FeeLimits): boolean {
  return bid.maxPriorityFeePerGas >= computeMaxPriorityFee(marketFee, limits);
}

/** Returns whether no market and no refusal can lead to a higher bid than `bid`. */
export function isHighestBid(bid: Bid, limits: FeeLimits): boolean {
  return bid.maxFeePerGas >= limits.maxFee && bid.maxPriorityFeePerGas >= getCeiling(limits);
}

/** If the balance does not cover the base fee, the endpoint reports the insufficient funds. */
export function isLoweredByBalance(
  baseFee: bigint,
  affordableFee: bigint,
  limits: FeeLimits,
): boolean {
  return affordableFee < limits.maxFee && baseFee < subtractMargin(affordableFee);
}

/** Returns whether only the whole ceiling of the priority fee can replace `bid`. */
export function isAtPriorityMargin(bid: Bid, limits: FeeLimits): boolean {
  return bid.maxPriorityFeePerGas === subtractMargin(getCeiling(limits));
}

function computeMaxPriorityFee(marketFee: bigint, limits: FeeLimits): bigint {
  return getMinimum(
    getCeiling(limits),
    limits.maxPriorityFee ?? getMaximum(DEFAULT_MAX_PRIORITY_FEE, 2n * marketFee),
  );
}

/** Returns the highest priority fee of any bid. No reply of a server changes it. */
export function getCeiling(limits: FeeLimits): bigint {
  return getMinimum(limits.maxFee, limits.maxPriorityFee ?? DEFAULT_PRIORITY_FEE_CEILING);
}

/** Returns the highest fee that a replacement at `limit` outbids. */
export function subtractMargin(limit: bigint): bigint {
  return (limit * 10n - 1n) / 11n;
}

export function getMinimum(left: bigint, right: bigint): bigint {
  return left < right ? left : right;
}

export function getMaximum(left: bigint, right: bigint): bigint {
  return left > right ? left : right;
}
