/**
 * Sends transactions from one account, one at a time.
 *
 * Invariants:
 * - A transaction takes the account's lowest unused nonce. One that is stuck, even from an earlier
 *   process, is therefore replaced by the next, and none ever waits behind it.
 * - Fees rise above the market's only after `inclusionTimeoutMs`, never after an RPC error.
 * - The nonce and the need for a transaction are read at the same block. A backend that lags
 *   therefore yields a used nonce, and cannot cause a second payment.
 */
import { setTimeout } from "node:timers/promises";
import {
  type Address,
  formatGwei,
  type Hash,
  type Hex,
  keccak256,
  type LocalAccount,
  type PublicClient,
} from "viem";
import { describeError, Problem } from "../problem.ts";
import { type Bid, computeBid, type FeeLimits } from "./fees.ts";

const MIN_POLL_DELAY_MS = 10;
const MAX_POLL_DELAY_MS = 500;
/** How often one call lets another transaction use the nonce that it chose. */
const MAX_ATTEMPT_COUNT = 5;
/** How execution clients refuse a transaction whose nonce is pending or used, or whose fee is low. */
const NONCE_CONFLICT_PATTERN =
  /underpriced|replace|already ?(known|imported|exists)|known transaction|nonce too low|old ?nonce/i;

export interface SenderOptions {
  readonly account: LocalAccount;
  readonly feeLimits: FeeLimits;
  readonly inclusionTimeoutMs: number;
}

export interface AccountState {
  readonly blockNumber: bigint;
  /** The lowest unused nonce at that block. */
  readonly nonce: number;
}

export interface Operation {
  readonly call: { readonly to?: Address; readonly data: Hex };
  /** Returns whether the chain has the effect of `call` at `state.blockNumber`. */
  isApplied(state: AccountState): Promise<boolean>;
}

/** A transaction was included, paid its fee and reverted. */
export class RevertError extends Problem {
  constructor(hash: Hash) {
    super("transaction_failed", `transaction ${hash} reverted`);
  }
}

export class TransactionSender {
  readonly #rpc: PublicClient;
  readonly #options: SenderOptions;
  /** The last bid that was not included within `inclusionTimeoutMs`. */
  #expired: { readonly nonce: number; readonly bid: Bid } | undefined;

  constructor(rpc: PublicClient, options: SenderOptions) {
    this.#rpc = rpc;
    this.#options = options;
  }

  get address(): Address {
    return this.#options.account.address;
  }

  /**
   * Returns once `operation` is applied: with the hash of the transaction that this call sent, or
   * with null if another one applied it or its receipt is unavailable. Calls must not overlap.
   */
  async applyOperation({ call, isApplied }: Operation): Promise<Hash | null> {
    for (let attemptCount = 0; ; attemptCount++) {
      const { number: blockNumber, baseFeePerGas: baseFee } = await this.#rpc.getBlock();
      if (blockNumber === null || baseFee === null) {
        throw new Problem("rpc_failed", "the latest block has no number or no EIP-1559 base fee");
      }
      const nonce = await this.#rpc.getTransactionCount({ address: this.address, blockNumber });
      if (await isApplied({ blockNumber, nonce })) return null;
      if (attemptCount === MAX_ATTEMPT_COUNT) {
        throw new Problem(
          "transaction_failed",
          `${attemptCount} attempts had no effect: the endpoint lags, or another program uses ${this.address}`,
        );
      }
      const hash = await this.#spendNonce(call, { blockNumber, nonce }, baseFee);
      const receipt = await this.#rpc.getTransactionReceipt({ hash }).catch(() => undefined);
      if (receipt?.status === "success") return hash;
      if (receipt?.status === "reverted") throw new RevertError(hash);
    }
  }

  /** Sends `call`, and returns its hash once it or another transaction has used `nonce`. */
  async #spendNonce(
    call: Operation["call"],
    { blockNumber, nonce }: AccountState,
    baseFee: bigint,
  ): Promise<Hash> {
    const { account, feeLimits, inclusionTimeoutMs } = this.#options;
    const [chainId, gas, priorityFee] = await Promise.all([
      this.#rpc.getChainId(),
      this.#rpc.estimateGas({ ...call, account: account.address, blockNumber, prepare: false }),
      this.#rpc.estimateMaxPriorityFeePerGas(),
    ]);
    const replaced = this.#expired?.nonce === nonce ? this.#expired.bid : undefined;
    const bid = computeBid({ baseFee, priorityFee }, feeLimits, replaced);
    const serializedTransaction = await account.signTransaction({
      ...call,
      ...bid,
      chainId,
      nonce,
      // Another sender's transaction can change the execution path before this one is included.
      gas: gas + gas / 4n,
    });
    const hash = keccak256(serializedTransaction);
    let refusal = "";
    await this.#rpc.sendRawTransaction({ serializedTransaction }).catch((error: unknown) => {
      if (!NONCE_CONFLICT_PATTERN.test(describeError(error))) throw error;
      refusal = `; the endpoint answered: ${describeError(error)}`;
    });
    if (await this.#waitUntilUsed(nonce)) return hash;
    this.#expired = { nonce, bid };
    throw new Problem(
      "transaction_failed",
      `transaction ${hash} was not included within ${inclusionTimeoutMs} ms at up to ` +
        `${formatGwei(bid.maxFeePerGas)} gwei per gas, with a priority fee of ` +
        `${formatGwei(bid.maxPriorityFeePerGas)}${refusal}`,
    );
  }

  /** Returns false if `nonce` is not known to be used within `inclusionTimeoutMs`. */
  async #waitUntilUsed(nonce: number): Promise<boolean> {
    const deadlineMs = performance.now() + this.#options.inclusionTimeoutMs;
    for (let delayMs = MIN_POLL_DELAY_MS; performance.now() < deadlineMs; delayMs *= 1.5) {
      await setTimeout(Math.min(delayMs, MAX_POLL_DELAY_MS));
      const request = this.#rpc.getTransactionCount({ address: this.address });
      if ((await request.catch(() => nonce)) > nonce) return true;
    }
    return false;
  }
}
