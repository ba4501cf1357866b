/** Reads block headers over Ethereum JSON-RPC. */
import { type Hash, isHash, type PublicClient } from "viem";
import { Problem } from "../problem.ts";
import type { Block } from "./validator-client.ts";

/** How many blocks must be built on a block before it is submitted, or a JSON-RPC block tag. */
export type Confirmations = number | "safe" | "finalized";

export interface Header extends Omit<Block, "round"> {
  /** The block's timestamp. */
  readonly timeMs: number;
}

type Query =
  | { readonly blockTag: "latest" | "safe" | "finalized" }
  | { readonly blockNumber: bigint }
  | { readonly blockHash: Hash };

export class Chain {
  readonly #rpc: PublicClient;
  /** The last result of `getHead`, so that a poll without a new block costs one request. */
  #confirmed: { readonly latestHash: string; readonly header: Header } | undefined;

  constructor(rpc: PublicClient) {
    this.#rpc = rpc;
  }

  /** Returns the highest canonical block that has `confirmations`. */
  async getHead(confirmations: Confirmations): Promise<Header> {
    const isTag = typeof confirmations === "string";
    const head = await this.#fetchHeader({ blockTag: isTag ? confirmations : "latest" });
    if (isTag || confirmations === 0) return head;
    const [latestHash, height] = [head.block_hash, Math.max(head.height - confirmations, 0)];
    if (this.#confirmed?.latestHash !== latestHash || this.#confirmed.header.height !== height) {
      this.#confirmed = { latestHash, header: await this.getBlockByHeight(height) };
    }
    return this.#confirmed.header;
  }

  /** Returns `head`, or the canonical block at `maxHeight` if that is lower. */
  async limitHeight(head: Header, maxHeight: number): Promise<Header> {
    return head.height <= maxHeight ? head : this.getBlockByHeight(maxHeight);
  }

  getBlockByHeight(height: number): Promise<Header> {
    return this.#fetchHeader({ blockNumber: BigInt(height) });
  }

  getBlockByHash(hash: string): Promise<Header> {
    return this.#fetchHeader({ blockHash: `0x${hash}` });
  }

  async #fetchHeader(query: Query): Promise<Header> {
    const { number, timestamp, hash, parentHash } = await this.#rpc.getBlock(query);
    const isValid =
      [number, timestamp].every((value) => typeof value === "bigint") &&
      [hash, parentHash].every(isHash) &&
      (!("blockNumber" in query) || query.blockNumber === number) &&
      (!("blockHash" in query) || query.blockHash === hash);
    if (!isValid) {
      throw new Problem(
        "rpc_failed",
        `the reply for block ${Object.values(query)} is incomplete, or is another block`,
      );
    }
    return {
      height: Number(number),
      timeMs: Number(timestamp) * 1000,
      block_hash: hash.slice(2),
      parent_hash: parentHash.slice(2),
    };
  }
}
