/**
 * Sends transactions from one account, one at a time.
 *
 * Invariants:
 * - A transaction takes the account's lowest unused nonce. One that is stuck, even from an earlier
 *   process, is therefore replaced by the next, and none ever waits behind it.
 * - Fees rise above the market's only for a transaction that was pending, or was refused again and
 *   again, for `inclusionTimeoutMs`. A request that gets no JSON-RPC reply never raises them.
 * - The nonce and the need for a transaction are read at the same block hash. A backend that lags
 *   therefore yields a used nonce, and cannot cause a second payment.
 * - No call is sent below an earlier call's nonce, with which the same one may be pending. If a
 *   reorganization frees such a nonce, an empty transfer takes it, or the call that it had.
 *   That holds for up to `MAX_NONCE_GAP` nonces, which bounds the cost of a false one.
 * - An empty transfer can replace a call, but no creation, whose address depends on its nonce.
 */
import { setTimeout } from "node:timers/promises";
import {
  type Address,
  BaseError,
  formatGwei,
  type Hash,
  type Hex,
  keccak256,
  type LocalAccount,
  type PublicClient,
  RpcRequestError,
} from "viem";
import { describeError, Problem } from "../problem.ts";
import { type BlockSelector, readConfirmed } from "../rpc.ts";
import { Bidder, type BidRequest, type Offer } from "./bidder.ts";
import { type FeeLimits, getMaximum, getMinimum } from "./fees.ts";

const MIN_POLL_DELAY_MS = 10;
const MAX_POLL_DELAY_MS = 500;
/** How often one call lets another transaction use the nonce that it chose. */
const MAX_ATTEMPT_COUNT = 5;
const MAX_NONCE_GAP = 8;
const RESEND_INTERVAL_MS = 1000;
/** EIP-7825. */
const MAX_TRANSACTION_GAS = 1n << 24n;

export interface SenderOptions {
  readonly account: LocalAccount;
  readonly feeLimits: FeeLimits;
  readonly inclusionTimeoutMs: number;
}

export interface AccountState {
  readonly block: BlockSelector;
  readonly blockNumber: bigint;
  readonly baseFee: bigint;
  /** The highest gas limit of a transaction that leaves room for others in a block. */
  readonly maxGas: bigint;
  /** The lowest unused nonce at that block. */
  readonly nonce: number;
}

export interface Call {
  readonly to?: Address;
  readonly data: Hex;
  /** What the call can need beyond its estimate. Default: a third of the estimate. */
  readonly gasMargin?: bigint;
  /** The gas limit, instead of an estimate with `gasMargin`. */
  readonly gas?: bigint;
  /** Whether this call had `state.nonce` before a reorganization freed it. */
  readonly isResend?: boolean;
  /** Called if this sender spends `state.nonce` with different `data`. */
  readonly onReplace?: () => void;
}

/** A call with everything that its signature needs, but the fees. */
interface PreparedCall extends Pick<Call, "to" | "data"> {
  readonly chainId: number;
  readonly gas: bigint;
  readonly balance: bigint;
  readonly request: Omit<BidRequest, "timeMs">;
}

/** Returns the call that has the missing effects at `state.block`, or undefined if none is missing. */
export type Operation = (state: AccountState) => Promise<Call | undefined>;

/** A transaction was included, paid its fee and reverted. */
export class RevertError extends Problem {
  constructor(hash: Hash) {
    super("transaction_failed", `transaction ${hash} reverted`);
  }
}

export class TransactionSender {
  readonly #rpc: PublicClient;
  readonly #options: SenderOptions;
  readonly #bidder: Bidder;
  #highestSentNonce = 0;
  /** The `onReplace` of each call that has had `nonce`, by its `data`. */
  #offered = { nonce: -1, callbacks: new Map<Hex, () => void>() };
  #pollProblem: Problem | undefined;

  constructor(rpc: PublicClient, options: SenderOptions) {
    this.#rpc = rpc;
    this.#options = options;
    this.#bidder = new Bidder(options.feeLimits);
  }

  get address(): Address {
    return this.#options.account.address;
  }

  /** Throws if the pending transaction is refused, or its last poll failed. The wait for it continues. */
  checkPolling(): void {
    if (this.#pollProblem) throw this.#pollProblem;
  }

  /**
   * Returns once `operation` is applied: with the hash of the transaction that this call sent, or
   * with null if another one applied it or its receipt is unavailable. Calls must not overlap.
   */
  async applyOperation(operation: Operation): Promise<Hash | null> {
    for (let attemptCount = 0; ; attemptCount++) {
      const state = await this.#readAccountState();
      const call = await operation(state);
      if (!call) return null;
      if (attemptCount === MAX_ATTEMPT_COUNT) {
        throw new Problem(
          "transaction_failed",
          `${attemptCount} attempts had no effect: the endpoint lags, or another program uses ${this.address}`,
        );
      }
      if (this.#highestSentNonce - state.nonce > MAX_NONCE_GAP) this.#highestSentNonce = 0;
      if (state.nonce < this.#highestSentNonce && !call.isResend) {
        await this.#spendNonce(await this.#prepareTransfer(state), state);
        continue;
      }
      this.#highestSentNonce = Math.max(this.#highestSentNonce, state.nonce);
      if (this.#offered.nonce !== state.nonce)
        this.#offered = { nonce: state.nonce, callbacks: new Map() };
      if (call.onReplace) this.#offered.callbacks.set(call.data, call.onReplace);
      const hash = await this.#spendNonce(await this.#prepareCall(call, state), state);
      for (const [data, onReplace] of this.#offered.callbacks)
        if (!hash || data !== call.data) onReplace();
      if (!hash) continue;
      const receipt = await this.#rpc.getTransactionReceipt({ hash }).catch(() => undefined);
      if (receipt?.status === "success") return hash;
      if (receipt?.status === "reverted") throw new RevertError(hash);
    }
  }

  async #readAccountState(): Promise<AccountState> {
    const {
      hash: blockHash,
      number: blockNumber,
      baseFeePerGas: baseFee,
      gasLimit,
    } = await this.#rpc.getBlock();
    if (baseFee === null)
      throw new Problem("rpc_failed", "the latest block has no EIP-1559 base fee");
    const block = { blockHash, requireCanonical: true } as const;
    const nonce = await readConfirmed("the account's nonce", () =>
      this.#rpc.getTransactionCount({ address: this.address, ...block }),
    );
    const maxGas = getMinimum((gasLimit * 7n) / 8n, MAX_TRANSACTION_GAS);
    return { block, blockNumber, baseFee, maxGas, nonce };
  }

  #prepareTransfer(state: AccountState): Promise<PreparedCall> {
    return this.#prepareCall({ to: this.address, data: "0x" }, state);
  }

  async #prepareCall(
    { to, data, gasMargin, gas: fixedGas }: Call,
    state: AccountState,
  ): Promise<PreparedCall> {
    const call = { to, data };
    const { account } = this.#options;
    const { block, blockNumber, baseFee, maxGas, nonce } = state;
    const [chainId, estimatedGas, suggestedFee, balance] = await Promise.all([
      // A signature for another chain would be valid there.
      readConfirmed("the chain id", () => this.#rpc.getChainId()),
      fixedGas ??
        this.#rpc.estimateGas({ ...call, account: account.address, blockNumber, prepare: false }),
      getSuggestedFee(this.#rpc),
      this.#rpc.getBalance({ address: account.address, ...block }),
    ]);
    // EIP-1898 does not cover the estimate, so it can be from another fork. A contract's first
    // submission costs 27% more than a repeated one.
    const paddedGas = estimatedGas + (gasMargin ?? estimatedGas / 3n);
    const gas = fixedGas ?? getMaximum(estimatedGas, getMinimum(paddedGas, maxGas));
    // Rollups also charge the balance for a transaction's data.
    const affordableFee = (balance * 9n) / (10n * gas + 1n);
    const request = { nonce, blockNumber, baseFee, suggestedFee, affordableFee };
    return { ...call, chainId, gas, balance, request };
  }

  /**
   * Sends a call, and returns once `state.nonce` is no longer the lowest unused nonce: with its hash,
   * or with undefined if an empty transfer has replaced it.
   */
  async #spendNonce(
    { chainId, gas, balance, request, ...call }: PreparedCall,
    state: AccountState,
  ): Promise<Hash | undefined> {
    const { account, feeLimits, inclusionTimeoutMs } = this.#options;
    const { nonce } = state;
    for (;;) {
      const offer = this.#bidder.createOffer({ ...request, timeMs: performance.now() });
      if (call.to && this.#bidder.isTransferNeeded(offer.request)) {
        const transfer = await this.#prepareTransfer(state);
        if (transfer.request.affordableFee >= feeLimits.maxFee) {
          this.#bidder.recordTransfer(nonce);
          await this.#spendNonce(transfer, state);
          return undefined;
        }
      }
      const { bid } = offer;
      const encoded = await account.signTransaction({ ...call, ...bid, chainId, nonce, gas });
      const hash = keccak256(encoded);
      const firstRefusal = await this.#sendTransaction(encoded);
      // No higher fee would be accepted either.
      if (firstRefusal && gas * bid.maxFeePerGas > balance) throw firstRefusal;
      if (firstRefusal && offer.isProbe) {
        this.#bidder.recordExpiry(offer, true);
        continue;
      }
      const { hasChanged, refusal } = await this.#waitForNonceChange(state, encoded, firstRefusal);
      if (hasChanged && !refusal) this.#bidder.recordInclusion(offer);
      if (hasChanged) return hash;
      this.#bidder.recordExpiry(offer, refusal !== undefined);
      throw new Problem(
        "transaction_failed",
        `transaction ${hash} was not included within ${inclusionTimeoutMs} ms ${describeOffer(offer, refusal)}`,
      );
    }
  }

  /** Returns the endpoint's JSON-RPC error, if it has one. Any other failure is thrown. */
  async #sendTransaction(serializedTransaction: Hex): Promise<BaseError | undefined> {
    try {
      await this.#rpc.sendRawTransaction({ serializedTransaction });
      return undefined;
    } catch (error) {
      if (error instanceof BaseError && error.walk((cause) => cause instanceof RpcRequestError))
        return error;
      throw error;
    }
  }

  /**
   * Waits up to `inclusionTimeoutMs` for the lowest unused nonce to change. A refusal may be a rate
   * limit, so it sends the `encoded` transaction again until the endpoint accepts it.
   */
  async #waitForNonceChange(
    state: AccountState,
    encoded: Hex,
    firstRefusal: BaseError | undefined,
  ): Promise<{ hasChanged: boolean; refusal: BaseError | undefined }> {
    const deadlineMs = performance.now() + this.#options.inclusionTimeoutMs;
    let [hasChanged, refusal, sendTimeMs] = [false, firstRefusal, performance.now()];
    for (
      let delayMs = MIN_POLL_DELAY_MS;
      !hasChanged && performance.now() < deadlineMs;
      delayMs *= 1.5
    ) {
      await setTimeout(Math.min(delayMs, MAX_POLL_DELAY_MS));
      try {
        if (refusal && performance.now() > sendTimeMs + RESEND_INTERVAL_MS) {
          refusal = await this.#sendTransaction(encoded);
          sendTimeMs = performance.now();
        }
        hasChanged = await this.#hasNonceChanged(state);
        this.#pollProblem = refusal && Problem.fromError(refusal);
      } catch (error) {
        this.#pollProblem = Problem.fromError(error);
      }
    }
    this.#pollProblem = undefined;
    return { hasChanged, refusal };
  }

  async #hasNonceChanged({ blockNumber, nonce }: AccountState): Promise<boolean> {
    const latestNonce = await this.#rpc.getTransactionCount({ address: this.address });
    if (latestNonce >= nonce) return latestNonce > nonce;
    // Either a backend lags, or a reorganization has dropped the transaction before the pending one.
    const latest = await this.#readAccountState();
    return latest.blockNumber >= blockNumber && latest.nonce !== nonce;
  }
}

/** viem's own function answers a timeout with the difference of two other replies. */
export async function getSuggestedFee(rpc: PublicClient): Promise<bigint> {
  return BigInt(await rpc.request({ method: "eth_maxPriorityFeePerGas" }));
}

function describeOffer({ bid, request }: Offer, refusal: BaseError | undefined): string {
  return (
    `at up to ${formatGwei(bid.maxFeePerGas)} gwei per gas, with a priority fee of ` +
    formatGwei(bid.maxPriorityFeePerGas) +
    (request.suggestedFee > bid.maxPriorityFeePerGas
      ? `; the endpoint suggests ${formatGwei(request.suggestedFee)}, see --max-priority-fee-gwei`
      : "") +
    (bid.maxFeePerGas === request.affordableFee
      ? "; the balance covers no higher fee, so fund the account or lower --max-fee-gwei"
      : "") +
    (refusal ? `; the endpoint answered: ${describeError(refusal)}` : "")
  );
}
