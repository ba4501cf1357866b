/**
 * Sends the queue's messages to the destination gateway, one batch at a time.
 *
 * No message blocks another: a batch that fails in any way is halved, a single message that fails
 * is deferred, and deferred messages take turns with the others.
 */

import { PelagicGateway, PelagicVerifier } from "pelagic-contracts";
import type { Logger } from "pino";
import {
  BaseError,
  ContractFunctionRevertedError,
  encodeFunctionData,
  formatEther,
  getContractError,
  type Hash,
  type PublicClient,
} from "viem";
import { Problem } from "../../problem.ts";
import { readConfirmed } from "../../rpc.ts";
import {
  type AccountState,
  type Call,
  getSuggestedFee,
  type TransactionSender,
} from "../transaction-sender.ts";
import {
  computeCallGas,
  computeMessageGas,
  encodeSegment,
  selectBatch,
  splitSegments,
} from "./batch.ts";
import type { Budget } from "./budget.ts";
import type { DestinationGateway } from "./destination.ts";
import type { Message } from "./message.ts";
import { type DeliveryPolicy, describeExclusion } from "./policy.ts";
import { type Candidates, type MessageQueue, WINDOW_SIZE } from "./queue.ts";
import type { SourceGateway } from "./source.ts";

/** The rest of a transaction's gas is left for what the bounds of a batch omit, such as L1 data. */
const BATCH_GAS_SHARE = 0.75;
/** A failure can take a whole inclusion timeout, so a batch grows more slowly than it shrinks. */
const BATCH_GROWTH_FACTOR = 1.25;

export interface DeliveryRoute {
  readonly source: SourceGateway;
  readonly destination: DestinationGateway;
  readonly queue: MessageQueue;
  readonly budget: Budget;
  readonly rpc: PublicClient;
  readonly sender: TransactionSender;
}

export class Deliverer {
  readonly #route: DeliveryRoute;
  readonly #policy: DeliveryPolicy;
  readonly #logger: Logger;
  readonly #maxBatchSizes = { fresh: WINDOW_SIZE, deferred: WINDOW_SIZE };
  #lastKind: keyof Candidates = "deferred";

  constructor(route: DeliveryRoute, policy: DeliveryPolicy, logger: Logger) {
    this.#route = route;
    this.#policy = policy;
    this.#logger = logger;
  }

  /** Returns whether it has sent a transaction. */
  async deliverBatch(): Promise<boolean> {
    const { budget, queue, sender } = this.#route;
    const candidates = await queue.loadMessages();
    const otherKind = this.#lastKind === "fresh" ? "deferred" : "fresh";
    const kind = candidates[otherKind].length > 0 ? otherKind : this.#lastKind;
    this.#lastKind = kind;
    const messages = candidates[kind].filter((message) => this.#admitMessage(message));
    if (messages.length === 0) return false;
    const maxSize = this.#maxBatchSizes[kind];
    let batch: Message[] = [];
    try {
      const hash = await sender
        .applyOperation(async (state) => {
          // A further attempt completes the same batch.
          const pending = await this.#listPending(batch.length > 0 ? batch : messages, state);
          const maxGas = Math.floor(Number(state.maxGas) * BATCH_GAS_SHARE);
          const eligible = pending.filter((message) => this.#checkGas(message, maxGas));
          if (pending.length > 0 && eligible.length === 0) batch = [];
          if (eligible.length === 0) return undefined;
          const minGas = Math.min(...eligible.map(computeMessageGas));
          const affordableGas = await this.getAffordableGas(state, minGas, eligible);
          const selected = eligible
            .filter((message) => budget.isStored || computeMessageGas(message) <= affordableGas)
            .slice(0, maxSize)
            .sort((left, right) => left.nonce - right.nonce);
          batch = selectBatch(selected, Math.min(maxGas, affordableGas));
          return this.#encodeCall(batch);
        })
        .catch((error: unknown) => this.#throwRejection(error));
      if (batch.length === 0) return false;
      this.#maxBatchSizes[kind] = Math.min(Math.ceil(maxSize * BATCH_GROWTH_FACTOR), WINDOW_SIZE);
      this.#logBatch(batch, hash);
      return true;
    } catch (error) {
      if (batch.length > 1) this.#maxBatchSizes[kind] = Math.ceil(batch.length / 2);
      else if (batch[0]) queue.deferMessage(batch[0].nonce, error);
      throw error;
    }
  }

  /** Defers `message` if it exceeds `maxGas`. That comes from one reply, and can change. */
  #checkGas(message: Message, maxGas: number): boolean {
    const gas = computeMessageGas(message);
    if (gas <= maxGas) return true;
    const text = `message ${message.sendId} can take ${gas} gas, and the chain's limit for a batch is ${maxGas}; lower --max-message-gas to skip it`;
    this.#route.queue.deferMessage(message.nonce, new Problem("transaction_failed", text));
    return false;
  }

  #admitMessage(message: Message): boolean {
    const reason = describeExclusion(message, this.#policy);
    if (reason === undefined) return true;
    this.#route.queue.skipMessage(message);
    const { sendId, proof } = message;
    const fields = { send_id: sendId, source_transaction_hash: proof.log.transactionHash };
    this.#logger.warn(fields, `skipped a message: ${reason}`);
    return false;
  }

  async #listPending(messages: readonly Message[], { block }: AccountState): Promise<Message[]> {
    const candidateNonces = messages.map(({ nonce }) => nonce);
    const [first, last] = [Math.min(...candidateNonces), Math.max(...candidateNonces)];
    const nonces = new Set<number>();
    const { destination } = this.#route;
    for await (const nonce of destination.iteratePending(first, last + 1, block)) nonces.add(nonce);
    return messages.filter(({ nonce }) => nonces.has(nonce));
  }

  /** Throws `budget_exhausted` if no transaction of `minGas` may be sent. An unstored budget postpones the `messages` above it. */
  async getAffordableGas(
    { block, baseFee }: AccountState,
    minGas: number,
    messages: readonly Message[] = [],
  ): Promise<number> {
    const { budget, queue, rpc, sender } = this.#route;
    const [balance, priorityFee] = await Promise.all([
      readConfirmed("the balance", () => rpc.getBalance({ address: sender.address, ...block })),
      getSuggestedFee(rpc),
    ]);
    const allowance = budget.computeAllowance(balance, Date.now());
    const gas = Number(allowance / (2n * baseFee + priorityFee + 1n));
    if (!budget.isStored) queue.postponeMessages(messages, gas);
    // Without a stored budget, each restart would repeat an overshoot.
    if (budget.isStored ? allowance > 0n : gas >= minGas) return gas;
    const advice = budget.isStored
      ? "narrow --sender"
      : "restart with a writable --state-directory";
    throw new Problem(
      "budget_exhausted",
      `the balance of ${sender.address} is ${formatEther(balance)}, so --daily-budget-percent ` +
        `${this.#policy.dailyBudgetPercent} is spent; fund the account, or ${advice}`,
    );
  }

  async #encodeCall(batch: readonly Message[]): Promise<Call> {
    const { source, destination } = this.#route;
    const segments = await Promise.all(
      splitSegments(batch).map(async (segment) =>
        encodeSegment(segment, await source.listHeaders(segment)),
      ),
    );
    const { abi } = PelagicGateway;
    return {
      to: destination.address,
      data: encodeFunctionData({ abi, functionName: "deliverMessages", args: [segments] }),
      // A recipient can be cheap in the estimate, and then use all its gas to revert the batch.
      gasMargin: BigInt(batch.reduce((sum, message) => sum + computeCallGas(message), 0)),
    };
  }

  #logBatch(batch: readonly Message[], hash: Hash | null): void {
    const fields = { nonces: batch.map(({ nonce }) => nonce), transaction_hash: hash };
    this.#logger.info(fields, "delivered messages");
  }

  /** Throws `anchor_mismatch` if `error` is one of the verifier's errors, and otherwise `error`. */
  #throwRejection(error: unknown): never {
    const call = { abi: PelagicVerifier.abi, functionName: "verifyFinality", args: ["0x"] };
    const cause = error instanceof BaseError && getContractError(error, call).cause;
    if (!(cause instanceof ContractFunctionRevertedError && cause.data)) throw error;
    throw new Problem(
      "anchor_mismatch",
      `the light client of gateway ${this.#route.destination.address} rejects a valid certificate ` +
        `with ${cause.data.errorName}; check that it was deployed with this trust anchor`,
    );
  }
}
