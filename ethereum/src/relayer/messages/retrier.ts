/**
 * Retries the messages whose recipient has failed. Anyone can deliver a message at a time at which
 * its recipient must fail, as from inside its reentrancy guard.
 *
 * The search runs beside the deliveries, and only a retry whose estimate succeeds is paid for.
 */
import type { Logger } from "pino";
import { describeError, Problem } from "../../problem.ts";
import { getMinimum } from "../fees.ts";
import { RevertError } from "../transaction-sender.ts";
import { createDeferral, type Deferral } from "./deferral.ts";
import type { Deliverer, DeliveryRoute } from "./deliverer.ts";
import type { Pairing } from "./destination.ts";
import { encodeRetry, type Message } from "./message.ts";
import { type DeliveryPolicy, describeExclusion } from "./policy.ts";

/** The statuses of one request. The result of more than 153 would exceed the size of code (EIP-170). */
const PAGE_SIZE = 128;
const MAX_ESTIMATE_DELAY_MS = 3_600_000;
/**
 * Without a receipt, a retry that has reverted looks like one that another transaction has replaced.
 * So one message takes at most this many of the account's nonces per `NONCE_LIMIT_DELAY_MS`.
 * A nonce that this process has spent with another call does not count.
 */
const MAX_NONCE_COUNT = 2;
const NONCE_LIMIT_DELAY_MS = 86_400_000;

class NonceLimitError extends Problem {
  constructor(sendId: string) {
    super(
      "transaction_failed",
      `${MAX_NONCE_COUNT} retries of message ${sendId} had no effect; the next one is in a day`,
    );
  }
}

export interface RetryRoute extends DeliveryRoute {
  readonly pairing: Pairing;
  readonly deliverer: Deliverer;
}

export class Retrier {
  readonly #route: RetryRoute;
  readonly #policy: DeliveryPolicy;
  readonly #logger: Logger;
  /** The nonces of failed messages. */
  readonly #failures = new Map<number, Deferral | undefined>();
  /** The account's nonces with which each failed message has been retried. */
  readonly #accountNonces = new Map<number, Set<number>>();
  #scanNonce = 1;
  #retry: { readonly message: Message; readonly gas: bigint } | undefined;

  constructor(route: RetryRoute, policy: DeliveryPolicy, logger: Logger) {
    this.#route = route;
    this.#policy = policy;
    this.#logger = logger;
  }

  /** Reads the newest statuses and one page of older ones, and estimates one retry. */
  async findRetry(): Promise<void> {
    const nextNonce = await this.#route.source.getNextNonce();
    const recentNonce = Math.max(nextNonce - PAGE_SIZE, 1);
    await this.#scanStatuses(recentNonce, nextNonce - recentNonce);
    if (this.#scanNonce >= recentNonce) this.#scanNonce = 1;
    if (recentNonce > 1) await this.#scanStatuses(this.#scanNonce, PAGE_SIZE);
    this.#scanNonce += PAGE_SIZE;

    let [dueNonce, dueTimeMs] = [0, performance.now()];
    for (const [nonce, { endTimeMs = 0 } = {}] of this.#failures)
      if (endTimeMs <= dueTimeMs) [dueNonce, dueTimeMs] = [nonce, endTimeMs];
    if (dueNonce === 0 || this.#retry) return;
    try {
      const message = await this.#loadMessage(dueNonce);
      this.#retry = { message, gas: await this.#estimateGas(message) };
    } catch (error) {
      if (!this.#failures.get(dueNonce))
        this.#logger.info(
          { nonce: dueNonce },
          `cannot retry a failed message: ${describeError(error)}`,
        );
      this.#deferRetry(dueNonce, error);
    }
  }

  /** Sends what `findRetry` has found, and returns whether there was anything. */
  async sendRetry(): Promise<boolean> {
    if (!this.#retry) return false;
    const { message, gas } = this.#retry;
    const { deliverer, destination, sender } = this.#route;
    try {
      const hash = await sender.applyOperation(async (state) => {
        if (!(await destination.hasFailed(message.sendId, state.block))) return undefined;
        await deliverer.getAffordableGas(state, Number(gas));
        this.#recordAccountNonce(message, state.nonce);
        return {
          to: destination.address,
          data: encodeRetry(message),
          gas: getMinimum(gas, state.maxGas),
          onReplace: () => this.#accountNonces.get(message.nonce)?.delete(state.nonce),
        };
      });
      this.#deleteFailure(message.nonce);
      this.#logger.info({ send_id: message.sendId, transaction_hash: hash }, "retried a message");
      return true;
    } catch (error) {
      this.#deferRetry(message.nonce, error);
      throw error;
    } finally {
      this.#retry = undefined;
    }
  }

  #recordAccountNonce({ nonce, sendId }: Message, accountNonce: number): void {
    const accountNonces = (this.#accountNonces.get(nonce) ?? new Set()).add(accountNonce);
    this.#accountNonces.set(nonce, accountNonces);
    if (accountNonces.size <= MAX_NONCE_COUNT) return;
    this.#accountNonces.delete(nonce);
    throw new NonceLimitError(sendId);
  }

  #deleteFailure(nonce: number): void {
    this.#failures.delete(nonce);
    this.#accountNonces.delete(nonce);
  }

  async #scanStatuses(firstNonce: number, count: number): Promise<void> {
    if (count <= 0) return;
    const { destination, pairing } = this.#route;
    const nonces = Array.from(
      { length: Math.min(count, PAGE_SIZE) },
      (_, offset) => firstNonce + offset,
    );
    const flags = await destination.listFailureFlags(
      nonces.map((nonce) => destination.computeSendId(pairing, nonce)),
    );
    for (const [index, nonce] of nonces.entries()) {
      if (flags[index]) this.#failures.set(nonce, this.#failures.get(nonce));
      else this.#deleteFailure(nonce);
    }
  }

  async #loadMessage(nonce: number): Promise<Message> {
    const { source } = this.#route;
    const [height] = await source.listSendHeights([nonce]);
    const message = (await source.listMessages(height ?? 0n)).find((item) => item.nonce === nonce);
    if (!message) throw new Error(`block ${height} of the source has no message ${nonce}`);
    const reason = describeExclusion(message, this.#policy);
    if (reason !== undefined) throw new Error(reason);
    return message;
  }

  /** Returns the gas limit of a retry, of at most `maxMessageGas`. Throws if the recipient still fails. */
  async #estimateGas(message: Message): Promise<bigint> {
    const { destination, rpc, sender } = this.#route;
    const maxGas = BigInt(this.#policy.maxMessageGas);
    const baseFee = (await rpc.getBlock()).baseFeePerGas ?? 0n;
    const estimate = await rpc.estimateGas({
      account: sender.address,
      to: destination.address,
      data: encodeRetry(message),
      gas: maxGas,
      // A recipient could otherwise tell the estimate from a transaction by its price.
      maxFeePerGas: 2n * baseFee + 1n,
      maxPriorityFeePerGas: 1n,
      prepare: false,
    });
    return getMinimum((estimate * 4n) / 3n, maxGas);
  }

  #deferRetry(nonce: number, error: unknown): void {
    const deferral = createDeferral(error, this.#failures.get(nonce), MAX_ESTIMATE_DELAY_MS);
    // A recipient that fails only in a transaction is paid for once.
    let endTimeMs = error instanceof RevertError ? Infinity : deferral.endTimeMs;
    if (error instanceof NonceLimitError) endTimeMs += NONCE_LIMIT_DELAY_MS;
    this.#failures.set(nonce, { ...deferral, endTimeMs });
  }
}
