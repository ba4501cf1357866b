/**
 * Reads what an account has paid for a gateway's messages, for a budget whose file has no values.
 *
 * Most nodes have no state of a day ago, but they have its logs and receipts. A transaction that has
 * reverted has no log, and is not found.
 */
import { setTimeout } from "node:timers/promises";
import {
  type Address,
  BaseError,
  type Hash,
  isAddressEqual,
  MethodNotFoundRpcError,
  type PublicClient,
  withRetry,
} from "viem";
import { readConfirmed } from "../../rpc.ts";
import { getMaximum } from "../fees.ts";
import { type BalanceSample, WINDOW_MS } from "./budget.ts";

/** Providers limit the blocks of one `eth_getLogs`, so each failure divides this by `RANGE_DIVISOR`. */
const MAX_RANGE_SIZE = 1000n;
const RANGE_DIVISOR = 10n;
/** Messages wait for the search. */
const SEARCH_TIMEOUT_MS = 120_000;
const RETRY_DELAY_MS = 1000;

interface Payment {
  readonly fee: bigint;
  readonly timeMs: number;
}

/** It keeps its progress across calls, since the search itself can exhaust an endpoint's quota. */
export class SpendingHistory {
  readonly #rpc: PublicClient;
  readonly #gateway: Address;
  readonly #account: Address;
  readonly #payments = new Map<Hash, Payment | undefined>();
  readonly #samples: BalanceSample[] = [];
  #remainingMs = SEARCH_TIMEOUT_MS;

  constructor(rpc: PublicClient, gateway: Address, account: Address) {
    this.#rpc = rpc;
    this.#gateway = gateway;
    this.#account = account;
  }

  /**
   * Returns a sample for each transaction of the last day: the present balance, plus the fees paid
   * since. It repeats a search that fails. After `SEARCH_TIMEOUT_MS`, or if the endpoint lacks a
   * method, it calls `onFailure` and returns the newest ones. It throws if the endpoint fails altogether.
   */
  async listBalances(onFailure: (error: unknown) => void): Promise<BalanceSample[]> {
    const [rpc, address, samples] = [this.#rpc, this.#account, this.#samples];
    // Each search starts at the head, since a reorganization can have removed a transaction.
    for (; ; await setTimeout(RETRY_DELAY_MS)) {
      const { hash: blockHash, number } = await rpc.getBlock();
      const block = { blockHash, requireCanonical: true } as const;
      const readNonce = () => rpc.getTransactionCount({ address, ...block });
      if ((await readConfirmed("the account's nonce", readNonce)) === 0) return [];
      let balance = await readConfirmed("the balance", () => rpc.getBalance({ address, ...block }));
      const deadlineMs = performance.now() + this.#remainingMs;
      try {
        for await (const hash of this.#iterateTransactions(number, deadlineMs)) {
          const payment = this.#payments.has(hash)
            ? this.#payments.get(hash)
            : await withRetry(() => readConfirmed("a receipt", () => this.#readPayment(hash)));
          this.#payments.set(hash, payment);
          if (payment === undefined) continue;
          balance += payment.fee;
          samples.push({ balance, timeMs: payment.timeMs });
        }
        return samples;
      } catch (error) {
        this.#remainingMs = deadlineMs - performance.now() - RETRY_DELAY_MS;
        await rpc.getBlock();
        if (this.#remainingMs < 0 || isUnknownMethod(error)) {
          onFailure(error);
          return samples;
        }
      }
    }
  }

  /** Yields the transactions with a log of the gateway, newest first, for at least a day. */
  async *#iterateTransactions(lastHeight: bigint, deadlineMs: number): AsyncGenerator<Hash> {
    const checkDeadline = (height: bigint): void => {
      if (performance.now() > deadlineMs)
        throw new Error(`the search was at block ${height} after ${SEARCH_TIMEOUT_MS} ms`);
    };
    let [toBlock, rangeSize] = [lastHeight, MAX_RANGE_SIZE];
    while (toBlock >= 0n && (await this.#readTimeMs(toBlock)) >= Date.now() - WINDOW_MS) {
      checkDeadline(toBlock);
      const fromBlock = getMaximum(toBlock - rangeSize + 1n, 0n);
      const logs = await this.#rpc
        .getLogs({ address: this.#gateway, fromBlock, toBlock })
        .catch((error: unknown) => {
          if (rangeSize === 1n) throw error;
          rangeSize /= RANGE_DIVISOR;
        });
      if (logs === undefined) continue;
      for (const hash of new Set(logs.map((log) => log.transactionHash).reverse())) {
        checkDeadline(toBlock);
        yield hash;
      }
      toBlock = fromBlock - 1n;
    }
  }

  /** Returns undefined for a transaction of another account. */
  async #readPayment(hash: Hash): Promise<Payment | undefined> {
    const receipt = await this.#rpc.getTransactionReceipt({ hash });
    if (!isAddressEqual(receipt.from, this.#account)) return undefined;
    // Rollups of the OP Stack charge for a transaction's data beside its gas.
    const fee = receipt.gasUsed * receipt.effectiveGasPrice + BigInt(Object(receipt).l1Fee ?? 0);
    return { fee, timeMs: await this.#readTimeMs(receipt.blockNumber) };
  }

  async #readTimeMs(blockNumber: bigint): Promise<number> {
    return Number((await this.#rpc.getBlock({ blockNumber })).timestamp) * 1000;
  }
}

function isUnknownMethod(error: unknown): boolean {
  const isUnknownCause = (cause: unknown): boolean => cause instanceof MethodNotFoundRpcError;
  return error instanceof BaseError && error.walk(isUnknownCause) !== null;
}
