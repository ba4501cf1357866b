/**
 * Reads block headers over Ethereum JSON-RPC.
 *
 * Two replies can come from different forks, after a reorganization or from two backends of one
 * endpoint. Only parent hashes prove that one block descends from another.
 */
import { LRUCache } from "lru-cache";
import type { Hash, PublicClient } from "viem";
import { Problem } from "../problem.ts";
import type { Block } from "./validator-client.ts";

/** How many headers one search for an ancestor fetches, so that its caller's inputs stay current. */
const MAX_FETCH_COUNT = 128;
const HEADER_CACHE_SIZE = 16_384;
const SEGMENT_LENGTH = 1024;
const SEGMENT_CACHE_SIZE = 131_072;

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
  /** By hash. A step that fails leaves what it has fetched for the next. */
  readonly #headers = new LRUCache<string, Header>({ max: HEADER_CACHE_SIZE });
  /** By the hash of a block at a multiple of `SEGMENT_LENGTH`, its ancestor at the preceding one. */
  readonly #segmentStarts = new LRUCache<string, Header>({ max: SEGMENT_CACHE_SIZE });

  constructor(rpc: PublicClient) {
    this.#rpc = rpc;
  }

  /** Returns the highest canonical block that has `confirmations`. */
  async getHead(confirmations: Confirmations): Promise<Header> {
    const isTag = typeof confirmations === "string";
    const head = await this.#fetchHeader({ blockTag: isTag ? confirmations : "latest" });
    return isTag ? head : this.limitHeight(head, Math.max(head.height - confirmations, 0));
  }

  /**
   * Returns `head`, or its ancestor at `maxHeight` if that is lower. It throws `headers_loading`
   * after `MAX_FETCH_COUNT` requests, and the next call continues from the cached headers.
   */
  async limitHeight(head: Header, maxHeight: number): Promise<Header> {
    let [header, fetchCount] = [head, 0];
    let segmentEnd: Header | undefined;
    while (header.height > maxHeight) {
      const segmentStart = this.#segmentStarts.get(header.block_hash);
      if (segmentStart && segmentStart.height >= maxHeight) {
        header = segmentStart;
        continue;
      }
      if (!this.#headers.has(header.parent_hash) && ++fetchCount > MAX_FETCH_COUNT) {
        throw new Problem(
          "headers_loading",
          `following parent hashes from height ${head.height} to ${maxHeight}, now at ${header.height}`,
        );
      }
      if (header.height % SEGMENT_LENGTH === 0) segmentEnd = header;
      header = await this.getParent(header);
      if (segmentEnd?.height === header.height + SEGMENT_LENGTH) {
        this.#segmentStarts.set(segmentEnd.block_hash, header);
      }
    }
    return header;
  }

  async getParent({ height, block_hash, parent_hash }: Header): Promise<Header> {
    const parent = await this.getBlockByHash(parent_hash);
    if (parent.height === height - 1) return parent;
    for (const hash of [block_hash, parent_hash]) this.#headers.delete(hash);
    throw new Problem(
      "rpc_failed",
      `the parent of the block at height ${height} has height ${parent.height}`,
    );
  }

  /** The result need not be an ancestor of any head that was read before. */
  getBlockByHeight(height: number): Promise<Header> {
    return this.#fetchHeader({ blockNumber: BigInt(height) });
  }

  async getBlockByHash(hash: string): Promise<Header> {
    return this.#headers.get(hash) ?? this.#fetchHeader({ blockHash: `0x${hash}` });
  }

  async #fetchHeader(query: Query): Promise<Header> {
    const { number, timestamp, hash, parentHash } = await this.#rpc.getBlock(query);
    const header = {
      height: Number(number),
      timeMs: Number(timestamp) * 1000,
      block_hash: hash.slice(2),
      parent_hash: parentHash.slice(2),
    };
    this.#headers.set(header.block_hash, header);
    return header;
  }
}
