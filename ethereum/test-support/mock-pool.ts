/** One account on a chain whose transaction pool follows Geth's rules, in the test's process. */
import {
  type Hex,
  numberToHex,
  type PublicClient,
  parseEther,
  parseGwei,
  parseTransaction,
  RpcRequestError,
  zeroAddress,
  zeroHash,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";
import type { Bid, FeeLimits } from "../src/relayer/fees.ts";
import { TransactionSender } from "../src/relayer/transaction-sender.ts";
import { FUNDED_KEY } from "./anvil.ts";

/** The sender adds a third. */
const ESTIMATED_GAS = 187_500n;

export class MockPool {
  balance = parseEther("1");
  baseFee = parseGwei("1");
  suggestedFee = parseGwei("1");
  /** The lowest priority fee that producers include. */
  requiredFee = parseGwei("1");
  /** The node's limit on the gas limit times `maxFeePerGas`. */
  feeCap = parseEther("1");
  /** The estimate of an empty transfer. By default, it is as unaffordable as a call. */
  transferGas = ESTIMATED_GAS;
  /** The included empty transfers. Each spends a nonce, and is not `included`. */
  transferCount = 0;
  /** Whether producers include only empty transfers. */
  isIgnoringCalls = false;
  /** The reply to `eth_getTransactionCount`. */
  nonce = 0;
  isPaused = false;
  pending: Bid | undefined;
  included: Bid | undefined;
  /** The last bid, whether or not the pool has accepted it. */
  offered: (Bid & { nonce?: number; data?: Hex }) | undefined;
  #blockNumber = 1n;
  #callCount = 0;
  #isTransferPending = false;

  /** Returns a new process's sender, for which each wait ends at once. */
  createSender(feeLimits: FeeLimits): TransactionSender {
    const rpc = {
      getBlock: async () => ({
        hash: zeroHash,
        number: this.#blockNumber,
        baseFeePerGas: this.baseFee,
        gasLimit: 30_000_000n,
      }),
      getTransactionCount: async () => this.nonce,
      getChainId: async () => 1,
      estimateGas: async ({ data }: { data: Hex }) =>
        data === "0x" ? this.transferGas : ESTIMATED_GAS,
      request: async () => numberToHex(this.suggestedFee),
      getBalance: async () => this.balance,
      sendRawTransaction: async (request: { serializedTransaction: Hex }) =>
        this.#addTransaction(request.serializedTransaction),
    } as unknown as PublicClient;
    const account = privateKeyToAccount(FUNDED_KEY);
    return new TransactionSender(rpc, { account, feeLimits, inclusionTimeoutMs: 0 });
  }

  /** Lets `sender` bid up to `count` times, with a block after each unless the chain is paused. */
  async runTimeouts(sender: TransactionSender, count: number): Promise<void> {
    for (let index = 0; index < count && !this.included; index++) {
      // Each update has a newer certificate.
      const call = { to: zeroAddress, data: numberToHex(this.#callCount++, { size: 4 }) };
      await sender
        .applyOperation(async () => call)
        .catch((error: Error) => {
          if (!/not included|insufficient funds/.test(error.message)) throw error;
        });
      if (!this.isPaused) this.produceBlock();
    }
  }

  produceBlock(): void {
    this.#blockNumber++;
    const { pending, baseFee, requiredFee } = this;
    if (!pending || pending.maxPriorityFeePerGas < requiredFee) return;
    if (pending.maxFeePerGas < baseFee + requiredFee) return;
    if (this.#isTransferPending) {
      this.pending = undefined;
      this.nonce++;
      this.transferCount++;
    } else if (!this.isIgnoringCalls) this.included = pending;
  }

  #addTransaction(text: Hex): void {
    const { gas, maxFeePerGas, maxPriorityFeePerGas } = parseTransaction(text) as Bid & {
      gas: bigint;
    };
    const [bid, pending] = [{ maxFeePerGas, maxPriorityFeePerGas }, this.pending];
    this.offered = { ...parseTransaction(text), ...bid };
    if (gas * maxFeePerGas > this.feeCap) refuseTransaction("the fee is above the cap");
    if (gas * maxFeePerGas > this.balance) refuseTransaction("insufficient funds");
    const names = ["maxFeePerGas", "maxPriorityFeePerGas"] as const;
    if (pending && names.some((name) => bid[name] * 10n < pending[name] * 11n))
      refuseTransaction("an existing transaction had higher priority");
    this.pending = bid;
    this.#isTransferPending = this.offered.data === undefined;
  }
}

function refuseTransaction(message: string): never {
  throw new RpcRequestError({ body: {}, error: { code: -32000, message }, url: "" });
}
