/**
 * Deploys each contract of a chain once, without relying on a receipt.
 *
 * A later contract may name an earlier one, whose address depends on its nonce. So a creation that
 * a reorganization drops is sent again with the same nonce, and no other transaction takes that.
 */
import { setTimeout } from "node:timers/promises";
import { encodeConstructorArguments, type TrustAnchor } from "pelagic-client";
import { PelagicLightClient } from "pelagic-contracts";
import {
  type Address,
  encodeDeployData,
  getContractAddress,
  type Hex,
  type PublicClient,
  withRetry,
} from "viem";
import { describeError, Problem } from "../problem.ts";
import type { Finality } from "./finality.ts";
import {
  type AccountState,
  type Call,
  RevertError,
  type TransactionSender,
} from "./transaction-sender.ts";

const RETRY_COUNT = 9;
const RETRY_DELAY_MS = 500;
const FINALITY_POLL_INTERVAL_MS = 1000;

export interface Chain {
  readonly rpc: PublicClient;
  readonly sender: TransactionSender;
}

interface Creation {
  readonly data: Hex;
  /** Each nonce that its transaction may have been sent with. */
  readonly candidateNonces: Set<number>;
  /** Set once the contract's code has been read. */
  nonce?: number;
}

export class Deployment {
  readonly #chain: Chain;
  readonly #creations: Creation[] = [];
  /** The last state that had every contract. */
  #completeState: AccountState | undefined;
  /** How long the last transaction took. A chain that mines on a schedule adds a block within twice that. */
  #inclusionTimeMs = 0;

  constructor(chain: Chain) {
    this.#chain = chain;
  }

  deployLightClient(anchor: TrustAnchor): Promise<Address> {
    const args = encodeConstructorArguments(anchor);
    return this.deployContract(encodeDeployData({ ...PelagicLightClient, args }));
  }

  /** Returns the address of the contract that the creation code `data` has created. */
  async deployContract(data: Hex): Promise<Address> {
    const creation: Creation = { data, candidateNonces: new Set() };
    this.#creations.push(creation);
    const startTimeMs = performance.now();
    await this.#completeCreations();
    this.#inclusionTimeMs = performance.now() - startTimeMs;
    return this.#computeAddress(creation.nonce as number);
  }

  /** Returns once one block has every contract of this deployment, at its address. */
  async #completeCreations(): Promise<void> {
    let isComplete = false;
    const applyCreation = () =>
      this.#chain.sender.applyOperation(async (state) => {
        const call = await this.#findMissingCreation(state);
        isComplete = call === undefined;
        if (isComplete) this.#completeState = state;
        return call;
      });
    let failureCount = 0;
    for (let sendCount = 0; !isComplete; sendCount++) {
      if (sendCount > RETRY_COUNT)
        throw new Problem(
          "transaction_failed",
          `a contract is missing after ${sendCount} attempts`,
        );
      await withRetry(applyCreation, {
        retryCount: RETRY_COUNT - failureCount,
        delay: RETRY_DELAY_MS,
        shouldRetry: ({ error }) => {
          if (error instanceof RevertError) return false;
          failureCount++;
          console.error(`retrying: ${describeError(error)}`);
          return true;
        },
      });
    }
  }

  /**
   * Resends dropped creations until a final block has every contract. A chain that mines only on
   * demand gets up to `finality.getMaxDepth()` empty transfers, since it finalizes nothing without blocks.
   */
  async waitForFinality(finality: Finality): Promise<void> {
    let [lastHeight, lastBlockMs, transferCount] = [-1n, 0, 0n];
    // One false reply must not end the wait, so two reads in a row must show finality.
    for (let finalCount = 0; finalCount < 2;) {
      const { latestHeight, finalHeight } = await finality.readHeights();
      const { blockNumber, block } = this.#completeState as AccountState;
      const isCanonical =
        latestHeight >= blockNumber &&
        (await finality.readBlockHash(blockNumber)) === block.blockHash;
      finalCount = isCanonical && finalHeight >= blockNumber ? finalCount + 1 : 0;
      if (finalCount > 0) continue;
      if (!isCanonical) await this.#completeCreations();
      if (latestHeight !== lastHeight)
        [lastHeight, lastBlockMs] = [latestHeight, performance.now()];
      const idleDelayMs = lastBlockMs + 2 * this.#inclusionTimeMs - performance.now();
      if (transferCount === finality.getMaxDepth() || idleDelayMs > FINALITY_POLL_INTERVAL_MS)
        await setTimeout(FINALITY_POLL_INTERVAL_MS);
      else {
        await setTimeout(Math.max(idleDelayMs, 0));
        if (await this.#requestBlock(latestHeight)) transferCount++;
      }
    }
  }

  /** Sends an empty transfer if the head is still at `idleHeight`, and returns whether one was needed. */
  async #requestBlock(idleHeight: bigint): Promise<boolean> {
    const { sender } = this.#chain;
    const startTimeMs = performance.now();
    let isNeeded = false;
    await sender
      .applyOperation(async ({ blockNumber, nonce }) => {
        // A lower nonce is that of a dropped creation.
        const { nonce: minNonce } = this.#completeState as AccountState;
        if (blockNumber !== idleHeight || nonce < minNonce) return undefined;
        isNeeded = true;
        return { to: sender.address, data: "0x", isResend: true };
      })
      .catch((error: unknown) => console.error(`retrying: ${describeError(error)}`));
    if (isNeeded) this.#inclusionTimeMs = performance.now() - startTimeMs;
    return isNeeded;
  }

  async #findMissingCreation(state: AccountState): Promise<Call | undefined> {
    for (const creation of this.#creations) {
      const { data, candidateNonces, nonce } = creation;
      const usedNonce = await this.#findUsedNonce(
        data,
        nonce === undefined ? candidateNonces : [nonce],
        state,
      );
      if (usedNonce !== undefined) creation.nonce = usedNonce;
      else if (nonce === undefined) {
        candidateNonces.add(state.nonce);
        return { data };
      } else if (nonce >= state.nonce) return { data, isResend: nonce === state.nonce };
      else {
        throw new Problem(
          "transaction_failed",
          `the contract ${this.#computeAddress(nonce)} is missing in block ${state.blockNumber}: after a ` +
            `reorganization, another transaction has nonce ${nonce}. Use no contract of this command, and repeat it`,
        );
      }
    }
    return undefined;
  }

  /** Returns the one of `nonces` with which `data` has created a contract at `state.block`. */
  async #findUsedNonce(
    data: Hex,
    nonces: Iterable<number>,
    state: AccountState,
  ): Promise<number | undefined> {
    const { rpc } = this.#chain;
    for (const nonce of [...nonces].filter((candidate) => candidate < state.nonce)) {
      // A pending transaction of an earlier process may have deployed another trust anchor there.
      const [code, expected] = await Promise.all([
        rpc.getCode({ address: this.#computeAddress(nonce), ...state.block }),
        rpc.call({ data }),
      ]);
      if (!expected.data) throw new Problem("rpc_failed", "eth_call returned no runtime code");
      if (code === expected.data) return nonce;
    }
    return undefined;
  }

  #computeAddress(nonce: number): Address {
    return getContractAddress({ from: this.#chain.sender.address, nonce: BigInt(nonce) });
  }
}
