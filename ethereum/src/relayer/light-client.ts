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
import type { TransactionSender } from "./transaction-sender.ts";

const { abi } = PelagicLightClient;

export class LightClient {
  readonly #rpc: PublicClient;
  readonly #address: Address;
  readonly #sender: TransactionSender;
  readonly #runExclusively = pLimit(1);

  constructor(rpc: PublicClient, address: Address, sender: TransactionSender) {
    this.#rpc = rpc;
    this.#address = address;
    this.#sender = sender;
  }

  /** Returns 0 before the first submission. */
  getLatestHeight(): Promise<bigint> {
    return this.#rpc.readContract({ abi, address: this.#address, functionName: "latestHeight" });
  }

  /** Returns once the height is recorded, with the result of `TransactionSender.applyOperation`. */
  recordCertificate({ height, encoded }: FinalCertificate): Promise<Hash | null> {
    return this.#runExclusively(async () => {
      const address = this.#address;
      const query = { abi, address, functionName: "isCertified", args: [height] } as const;
      const args = encodeCertificateArguments(encoded);
      const call = { abi, functionName: "submitCertificate", args } as const;
      try {
        return await this.#sender.applyOperation({
          call: { to: address, data: encodeFunctionData(call) },
          isApplied: ({ blockNumber }) => this.#rpc.readContract({ ...query, blockNumber }),
        });
      } catch (error) {
        const cause = error instanceof BaseError && getContractError(error, call).cause;
        if (!(cause instanceof ContractFunctionRevertedError && cause.data)) throw error;
        throw new Problem(
          "anchor_mismatch",
          `contract ${address} rejects the valid certificate of height ${height} with ` +
            `${cause.data.errorName}; check that it was deployed with this trust anchor`,
        );
      }
    });
  }
}
