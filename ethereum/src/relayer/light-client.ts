/** A deployed `PelagicLightClient`. The contract is the only record of what has been submitted. */
import pLimit from "p-limit";
import { encodeCertificateArguments, type FinalCertificate } from "pelagic-client";
import { PelagicLightClient } from "pelagic-contracts";
import {
  type Address,
  BaseError,
  ContractFunctionRevertedError,
  encodeFunctionData,
  getContractError,
  type Hash,
  type PublicClient,
} from "viem";
import { Problem } from "../problem.ts";
import type { AccountState, TransactionSender } from "./transaction-sender.ts";

const { abi } = PelagicLightClient;

export class LightClient {
  readonly #rpc: PublicClient;
  readonly #address: Address;
  readonly #sender: TransactionSender;
  readonly #runExclusively = pLimit(1);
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
   * Returns once a block is recorded, with the result of `TransactionSender.applyOperation`. It calls
   * `selectCertificate` once no other transaction is pending.
   */
  recordCertificate(selectCertificate: () => FinalCertificate): Promise<Hash | null> {
    return this.#runExclusively(async () => {
      const certificate = selectCertificate();
      await this.checkAnchor(certificate);
      const args = encodeCertificateArguments(certificate.encoded);
      const call = { abi, functionName: "submitCertificate", args } as const;
      try {
        return await this.#sender.applyOperation({
          call: { to: this.#address, data: encodeFunctionData(call) },
          isApplied: (state) => this.#isRecorded(certificate, state),
        });
      } catch (error) {
        const decoded = error instanceof BaseError ? getContractError(error, call) : error;
        return this.#throwRejection(decoded, certificate.height);
      }
    });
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
