/** A chain endpoint in memory, whose replies by tag and by number can come from different forks. */
import { setImmediate } from "node:timers/promises";
import type { PublicClient } from "viem";
import { Chain } from "../src/adapter/chain.ts";

/** Fork 0 is the canonical chain. Any other leaves it at the height `forkHeight`. */
export function computeBlockHash(height: number, forkHeight = 0): string {
  return [height < forkHeight ? 0 : forkHeight, height]
    .map((value) => String(value).padStart(32, "0"))
    .join("");
}

export class MockChain {
  /** The block that each tag names. */
  headHash: string;
  /** The fork that answers requests by number. */
  numberForkHeight = 0;
  requestCount = 0;
  /** How often a request has started while none was pending. */
  roundTripCount = 0;
  #pendingCount = 0;
  readonly chain = new Chain(this as unknown as PublicClient);

  constructor(headHeight: number) {
    this.headHash = computeBlockHash(headHeight);
  }

  async getBlock({
    blockHash,
    blockNumber,
  }: {
    blockHash?: string;
    blockNumber?: bigint;
  }): Promise<object> {
    this.requestCount++;
    if (this.#pendingCount++ === 0) this.roundTripCount++;
    await setImmediate();
    this.#pendingCount--;
    const hash =
      blockNumber === undefined
        ? (blockHash?.slice(2) ?? this.headHash)
        : computeBlockHash(Number(blockNumber), this.numberForkHeight);
    const [forkHeight, height] = [Number(hash.slice(0, 32)), Number(hash.slice(32))];
    return {
      number: BigInt(height),
      timestamp: BigInt(height),
      hash: `0x${hash}`,
      parentHash: `0x${computeBlockHash(Math.max(height - 1, 0), forkHeight)}`,
    };
  }
}
