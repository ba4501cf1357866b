/**
 * Chooses each bid of one account from the outcomes of the earlier ones. It has no I/O, and never
 * reads an endpoint's wording, on which execution clients do not agree.
 */
import {
  type Bid,
  computeBid,
  type FeeLimits,
  getCeiling,
  isAtPriorityLimit,
  isAtPriorityMargin,
  isHighestBid,
  isLoweredByBalance,
  subtractMargin,
} from "./fees.ts";

/** How long a fee that two nonces needed is offered first, before the suggestion is tried again. */
export const PROBE_INTERVAL_MS = 600_000;

export interface BidRequest {
  readonly nonce: number;
  readonly blockNumber: bigint;
  readonly baseFee: bigint;
  readonly suggestedFee: bigint;
  /** The highest fee that the account's balance covers. */
  readonly affordableFee: bigint;
  readonly timeMs: number;
}

export interface Offer {
  readonly request: BidRequest;
  readonly bid: Bid;
  /** The highest priority fee that the market is known to have had during this nonce. */
  readonly marketFee: bigint;
  /** Whether `bid` is below what an earlier nonce needed, so that a refusal needs no timeout. */
  readonly isProbe: boolean;
}

/** An offer that was not included within the timeout. */
interface ExpiredOffer extends Pick<Offer, "request" | "bid" | "marketFee"> {
  /** The latest block when a refusal last doubled the default priority limit. */
  readonly doublingBlockNumber: bigint | undefined;
  /** Whether the endpoint has refused every bid of this process for this nonce. */
  readonly isRefused: boolean;
}

/** The fees of the last replacement that spent a nonce. */
interface RequiredFee {
  readonly priorityFee: bigint;
  readonly marketFee: bigint;
  readonly probeTimeMs: number;
}

export class Bidder {
  readonly #limits: FeeLimits;
  #expired: ExpiredOffer | undefined;
  #required: RequiredFee | undefined;
  /** The nonce of the last empty transfer with both limits, until that nonce is spent. */
  #transferNonce: number | undefined;

  constructor(limits: FeeLimits) {
    this.#limits = limits;
  }

  createOffer(request: BidRequest): Offer {
    const { baseFee, suggestedFee, affordableFee, timeMs } = request;
    if (request.nonce > (this.#transferNonce ?? Infinity)) {
      // The interval bounds the number of transfers, even if no call is ever included.
      const [priorityFee, probeTimeMs] = [getCeiling(this.#limits), timeMs + PROBE_INTERVAL_MS];
      this.#required = { priorityFee, marketFee: suggestedFee, probeTimeMs };
      this.#transferNonce = undefined;
    }
    const replaced = this.#getReplaced(request);
    const isProbe = !replaced && timeMs >= (this.#required?.probeTimeMs ?? Infinity);
    const required = isProbe ? undefined : this.#required;
    // The default limit follows the suggestion, and must not fall below the pending bid.
    const marketFee = [replaced?.marketFee, required?.marketFee].reduce<bigint>(
      (highest, fee = 0n) => (fee > highest ? fee : highest),
      suggestedFee,
    );
    const bid = computeBid({ baseFee, priorityFee: marketFee }, this.#limits, replaced?.bid, {
      affordableFee,
      expiredPriorityFee: this.#expired?.bid.maxPriorityFeePerGas,
      isRefused: replaced?.isRefused,
      requiredPriorityFee: required?.priorityFee,
    });
    return { request, bid, marketFee, isProbe };
  }

  /**
   * Returns whether the next bid needs the whole priority limit, while the balance lowers its
   * fee. Nothing could replace that bid, so an empty transfer with both limits takes the nonce.
   */
  isTransferNeeded(request: BidRequest): boolean {
    const { baseFee, affordableFee } = request;
    const bid = this.#getReplaced(request)?.bid;
    if (!bid || !isAtPriorityMargin(bid, this.#limits)) return false;
    if (!isLoweredByBalance(baseFee, affordableFee, this.#limits)) return false;
    if (this.#limits.maxPriorityFee !== undefined) return true;
    // No lowered bid offers the whole default limit, so only a higher `maxFeePerGas` can gain.
    return (
      bid.maxFeePerGas < baseFee + bid.maxPriorityFeePerGas &&
      bid.maxFeePerGas < subtractMargin(affordableFee)
    );
  }

  /** Once `nonce` is spent, bids that the balance lowers offer the whole of an explicit priority limit. */
  recordTransfer(nonce: number): void {
    this.#transferNonce = nonce;
  }

  /** `wasRefused` says that the endpoint never accepted the transaction. */
  recordExpiry({ request, bid, marketFee }: Offer, wasRefused: boolean): void {
    const replaced = this.#getReplaced(request);
    const isRefused = wasRefused && replaced?.isRefused !== false;
    if (isRefused && isHighestBid(bid, this.#limits)) {
      // The cause may be a fee that is too high, as for a node's fee cap, so the bids start again.
      this.#expired = undefined;
      return;
    }
    // Otherwise a replacement would gain nothing, and the pending bid may be at `maxFee`.
    const canBeIncluded = request.baseFee + request.suggestedFee <= bid.maxFeePerGas;
    // The pool's minimum or an earlier process's bid exceeds the limit, and no standard method
    // returns either. Only a new block without the pending bid shows that it must be outbid again.
    const isLimitRefused =
      isRefused &&
      canBeIncluded &&
      isAtPriorityLimit(bid, marketFee, this.#limits) &&
      request.blockNumber > (replaced?.doublingBlockNumber ?? -1n);
    // A refused bid at or above the balance is not the one to outbid once the account is funded.
    const keepsBid = replaced && wasRefused && bid.maxFeePerGas >= request.affordableFee;
    this.#expired = {
      request,
      bid: keepsBid ? replaced.bid : bid,
      marketFee: isLimitRefused ? bid.maxPriorityFeePerGas : marketFee,
      doublingBlockNumber: isLimitRefused ? request.blockNumber : replaced?.doublingBlockNumber,
      isRefused,
    };
  }

  /**
   * Called when the nonce of an accepted `offer` is spent. One raised fee may have had a passing
   * cause, such as an earlier process's bid, so the next nonce tries the suggestion again.
   */
  recordInclusion({ request, bid, marketFee, isProbe }: Offer): void {
    if (isProbe) this.#required = undefined;
    if (!this.#getReplaced(request)) return;
    const probeTimeMs = request.timeMs + (this.#required ? PROBE_INTERVAL_MS : 0);
    this.#required = { priorityFee: bid.maxPriorityFeePerGas, marketFee, probeTimeMs };
  }

  #getReplaced({ nonce }: BidRequest): ExpiredOffer | undefined {
    return this.#expired?.request.nonce === nonce ? this.#expired : undefined;
  }
}
