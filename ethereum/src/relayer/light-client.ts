/** A deployed `PelagicLightClient`. The contract is the only record of what has been submitted. */
import { encodeCertificateArguments, type FinalCertificate } from "pelagic-client";
import { CertificateBatch, PelagicLightClient } from "pelagic-contracts";
import {
  type Address,
  BaseError,
  ContractFunctionRevertedError,
  encodeDeployData,
  encodeFunctionData,
  type Hash,
  type PublicClient,
} from "viem";
import { Problem } from "../problem.ts";
import type { AccountState, Call, TransactionSender } from "./transaction-sender.ts";

const { abi } = PelagicLightClient;
/** At 1,000 members, 64 would exceed the size of creation code (EIP-3860). */
const MAX_BATCH_SIZE = 32;
/** With the margin of the estimate. */
const MAX_SUBMISSION_GAS = 250_000n;

interface Submission {
  readonly selectCertificate: () => FinalCertificate;
  readonly resolve: (hash: Hash | null) => void;
  readonly reject: (error: unknown) => void;
}

export class LightClient {
  readonly #rpc: PublicClient;
  readonly #address: Address;
  readonly #sender: TransactionSender;
  readonly #queue: Submission[] = [];
  #isSending = false;
  #isAnchorChecked = false;

  constructor(rpc: PublicClient, address: Address, sender: TransactionSender) {
    this.#rpc = rpc;
    this.#address = address;
    this.#sender = sender;
  }

  /** Returns 0 before the first submission. */
  getLatestHeight(): Promise<bigint> {
    return this.#rpc.readContract({ abi, address: this.#address, functionName: "latestHeight" });
  }

  /** Throws `anchor_mismatch` unless the contract, whose anchor is immutable, accepts a certificate. */
  async checkAnchor({ height, encoded }: FinalCertificate): Promise<void> {
    if (this.#isAnchorChecked) return;
    const args = encodeCertificateArguments(encoded);
    await this.#rpc
      .readContract({ abi, address: this.#address, functionName: "verifyCertificate", args })
      .catch((error: unknown) => this.#throwRejection(error, height));
    this.#isAnchorChecked = true;
  }

  /**
   * Returns once a block is recorded: with the hash of the transaction that was sent for it, or
   * null. It calls `selectCertificate` once no other transaction is pending. All callers that
   * wait then share one transaction.
   */
  recordCertificate(selectCertificate: () => FinalCertificate): Promise<Hash | null> {
    return new Promise((resolve, reject) => {
      this.#queue.push({ selectCertificate, resolve, reject });
      if (!this.#isSending) void this.#drainQueue();
    });
  }

  async #drainQueue(): Promise<void> {
    this.#isSending = true;
    while (this.#queue.length > 0) {
      const batch = new Map<Submission, FinalCertificate>();
      let sent: Submission[] = [];
      try {
        const hash = await this.#sender.applyOperation(async (state) => {
          // A further attempt completes the same batch.
          if (sent.length === 0) this.#fillBatch(batch, state);
          await this.#removeRecorded(batch, state);
          // A repeated height is sent once, for its first caller.
          const entries = [...batch].reverse();
          sent = [...new Map(entries.map(([item, { height }]) => [height, item])).values()];
          return this.#encodeCall(sent.map((item) => batch.get(item) as FinalCertificate));
        });
        for (const item of batch.keys()) item.resolve(sent.includes(item) ? hash : null);
      } catch (error) {
        // A failure before the batch was filled concerns all callers.
        const failed = batch.size > 0 ? [...batch.keys()] : this.#queue.splice(0);
        for (const item of failed) item.reject(error);
      }
    }
    this.#isSending = false;
  }

  #fillBatch(batch: Map<Submission, FinalCertificate>, { maxGas }: AccountState): void {
    const size = Math.min(MAX_BATCH_SIZE, Number(maxGas / MAX_SUBMISSION_GAS) || 1);
    for (const item of this.#queue.splice(0, size - batch.size))
      batch.set(item, item.selectCertificate());
  }

  /** Answers each caller whose block is recorded, or whose height has another block. */
  async #removeRecorded(
    batch: Map<Submission, FinalCertificate>,
    state: AccountState,
  ): Promise<void> {
    const [first] = batch.values();
    if (first) await this.checkAnchor(first);
    const checkSubmission = async ([item, certificate]: [Submission, FinalCertificate]) => {
      try {
        if (!(await this.#isRecorded(certificate, state))) return;
        item.resolve(null);
      } catch (error) {
        item.reject(error);
      }
      batch.delete(item);
    };
    await Promise.all(Array.from(batch, checkSubmission));
  }

  #encodeCall(certificates: readonly FinalCertificate[]): Call | undefined {
    const submissions = certificates.map(({ encoded }) => encodeCertificateArguments(encoded));
    const [args] = submissions;
    if (!args) return undefined;
    if (submissions.length > 1)
      return {
        data: encodeDeployData({ ...CertificateBatch, args: [this.#address, submissions] }),
      };
    const data = encodeFunctionData({ abi, functionName: "submitCertificate", args });
    return { to: this.#address, data };
  }

  /** Throws `anchor_mismatch` if the contract has another block at `height`. */
  async #isRecorded(
    { height, blockHash }: FinalCertificate,
    { block }: AccountState,
  ): Promise<boolean> {
    const query = { abi, address: this.#address, args: [height], ...block } as const;
    if (!(await this.#rpc.readContract({ ...query, functionName: "isCertified" }))) return false;
    const recordedHash = await this.#rpc.readContract({ ...query, functionName: "blockHashes" });
    if (recordedHash === `0x${blockHash}`) return true;
    throw new Problem(
      "anchor_mismatch",
      `contract ${this.#address} has block ${recordedHash} at height ${height}, and the certified ` +
        `block is 0x${blockHash}; the group key has signed both`,
    );
  }

  /** Throws `anchor_mismatch` if `error` is one of the contract's errors, and otherwise `error`. */
  #throwRejection(error: unknown, height: bigint): never {
    const cause = error instanceof BaseError && error.cause;
    if (!(cause instanceof ContractFunctionRevertedError && cause.data)) throw error;
    throw new Problem(
      "anchor_mismatch",
      `contract ${this.#address} rejects the valid certificate of height ${height} with ` +
        `${cause.data.errorName}; check that it was deployed with this trust anchor`,
    );
  }
}
