/** Sends the queue's messages to the destination gateway, one batch at a time. */

import { PelagicGateway, PelagicVerifier } from "pelagic-contracts";
import type { Logger } from "pino";
import {
  type Address,
  BaseError,
  ContractFunctionRevertedError,
  encodeFunctionData,
  formatEther,
  getContractError,
  type Hash,
  type PublicClient,
} from "viem";
import { Problem } from "../../problem.ts";
import type { AccountState, Call, TransactionSender } from "../transaction-sender.ts";
import {
  computeCallGas,
  describeExcess,
  encodeSegment,
  selectBatch,
  splitSegments,
} from "./batch.ts";
import { Budget } from "./budget.ts";
import type { DestinationGateway } from "./destination.ts";
import type { Message } from "./message.ts";
import type { MessageQueue } from "./queue.ts";
import type { SourceGateway } from "./source.ts";

/** The rest of a transaction's gas is left for what the bounds of a batch omit, such as L1 data. */
const BATCH_GAS_SHARE = 0.75;

export interface DeliveryPolicy {
  /** The contracts whose messages are delivered. Default: all. */
  readonly sender?: readonly Address[];
  readonly maxMessageGas: number;
  readonly dailyBudgetPercent: number;
}

export interface DeliveryRoute {
  readonly source: SourceGateway;
  readonly destination: DestinationGateway;
  readonly queue: MessageQueue;
  readonly rpc: PublicClient;
  readonly sender: TransactionSender;
}

export class Deliverer {
  readonly #route: DeliveryRoute;
  readonly #policy: DeliveryPolicy;
  readonly #logger: Logger;
  readonly #budget: Budget;

  constructor(route: DeliveryRoute, policy: DeliveryPolicy, logger: Logger) {
    this.#route = route;
    this.#policy = policy;
    this.#logger = logger;
    this.#budget = new Budget(policy.dailyBudgetPercent);
  }

  /** Returns whether it has sent a transaction. */
  async deliverBatch(): Promise<boolean> {
    const { queue, sender } = this.#route;
    const messages = await queue.loadMessages();
    if (messages.length === 0) return false;
    let batch: Message[] = [];
    let accepted: Message[] | undefined;
    const hash = await sender
      .applyOperation(async (state) => {
        const maxGas = Math.floor(Number(state.maxGas) * BATCH_GAS_SHARE);
        // A further attempt completes the same batch.
        const candidates = accepted
          ? batch
          : messages.filter((item) => this.#admitMessage(item, maxGas));
        accepted = await this.#listPending(candidates, state);
        if (accepted.length === 0) return undefined;
        batch = selectBatch(accepted, Math.min(maxGas, await this.#getAffordableGas(state)));
        return this.#encodeCall(batch);
      })
      .catch((error: unknown) => this.#throwRejection(error));
    if (batch.length > 0) this.#logBatch(batch, hash);
    return batch.length > 0;
  }

  #admitMessage(message: Message, maxGas: number): boolean {
    const { sender: senders, maxMessageGas } = this.#policy;
    const reason =
      senders && !senders.some((address) => address.toLowerCase() === message.sender)
        ? `${message.sender} is no --sender`
        : describeExcess(message, { maxMessageGas, maxBatchGas: maxGas });
    if (reason === undefined) return true;
    this.#route.queue.skipMessage(message);
    const { sendId, proof } = message;
    const fields = { send_id: sendId, source_transaction_hash: proof.log.transactionHash };
    this.#logger.warn(fields, `skipped a message: ${reason}`);
    return false;
  }

  async #listPending(messages: readonly Message[], { block }: AccountState): Promise<Message[]> {
    const [first, last] = [messages[0], messages.at(-1)];
    if (!first || !last) return [];
    const nonces = new Set<number>();
    const { destination } = this.#route;
    for await (const nonce of destination.iteratePending(first.nonce, last.nonce + 1, block))
      nonces.add(nonce);
    return messages.filter(({ nonce }) => nonces.has(nonce));
  }

  /** Throws `budget_exhausted` if nothing may be spent. */
  async #getAffordableGas({ block, baseFee }: AccountState): Promise<number> {
    const { rpc, sender } = this.#route;
    const [balance, priorityFee] = await Promise.all([
      rpc.getBalance({ address: sender.address, ...block }),
      rpc.estimateMaxPriorityFeePerGas(),
    ]);
    const allowance = this.#budget.computeAllowance(balance, performance.now());
    if (allowance > 0n) return Number(allowance / (2n * baseFee + priorityFee + 1n));
    throw new Problem(
      "budget_exhausted",
      `the balance of ${sender.address} is ${formatEther(balance)}, so --daily-budget-percent ` +
        `${this.#policy.dailyBudgetPercent} is spent; fund the account, or narrow --sender`,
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
