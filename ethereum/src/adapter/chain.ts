/**
 * Reads block headers over Ethereum JSON-RPC.
 *
 * Two replies can come from different forks, after a reorganization or from two backends of one
 * endpoint. Only parent hashes prove that one block descends from another. Reads by number, which
 * can run in parallel, only fill the cache in which a search looks up those hashes.
 */
import { LRUCache } from "lru-cache";
import type { Hash, PublicClient } from "viem";
import { Problem, type ProblemCode } from "../problem.ts";
import type { Block } from "./validator-client.ts";

/** How many headers one search for an ancestor fetches, so that its caller's inputs stay current. */
const MAX_FETCH_COUNT = 128;
/** The limits of the number of parallel requests, which doubles while they all succeed. */
const [MIN_BATCH_SIZE, MAX_BATCH_SIZE] = [2, 64];
const HEADER_CACHE_SIZE = 16_384;
const SEGMENT_LENGTH = 1024;
const SEGMENT_CACHE_SIZE = 131_072;
/** One wrong reply in the cache of headers can cause each of these. */
const HEADER_PROBLEM_CODES: readonly ProblemCode[] = [
  "chain_diverged",
  "round_mismatch",
  "finality_stalled",
];

/** How many blocks must be built on a block before it is submitted, or a JSON-RPC block tag. */
export type Confirmations = number | "safe" | "finalized";

export interface Header extends Omit<Block, "round"> {
  /** The block's timestamp. */
  readonly timeMs: number;
}

interface HeaderFields {
  readonly number: bigint | string;
  readonly timestamp: bigint | string;
  readonly hash: string;
  readonly parentHash: string;
}

type Query =
  | { readonly blockTag: "latest" | "safe" | "finalized" }
  | { readonly blockNumber: bigint }
  | { readonly blockHash: Hash };

export function convertHeader({ number, timestamp, hash, parentHash }: HeaderFields): Header {
  return {
    height: Number(number),
    timeMs: Number(timestamp) * 1000,
    block_hash: hash.slice(2).toLowerCase(),
    parent_hash: parentHash.slice(2).toLowerCase(),
  };
}

export class Chain {
  readonly #rpc: PublicClient;
  /** By hash. A step that fails leaves what it has fetched for the next. */
  readonly #headers = new LRUCache<string, Header>({ max: HEADER_CACHE_SIZE });
  /** By hash, the headers whose hash the chain node has verified. They need no second read. */
  readonly #verifiedHeaders = new LRUCache<string, Header>({ max: HEADER_CACHE_SIZE });
  /** By the hash of a block at a multiple of `SEGMENT_LENGTH`, its ancestor at the preceding one. */
  readonly #segmentStarts = new LRUCache<string, Header>({ max: SEGMENT_CACHE_SIZE });
  /** By query. Concurrent searches share these. */
  readonly #pendingRequests = new Map<string, Promise<Header>>();
  #batchSize = MIN_BATCH_SIZE;
  #recheckedMessage: string | undefined;

  constructor(rpc: PublicClient) {
    this.#rpc = rpc;
  }

  /** Returns the highest canonical block that has `confirmations`. It reads `latest` unless given. */
  async getHead(confirmations: Confirmations, latest?: Header): Promise<Header> {
    if (typeof confirmations === "string") return this.#fetchHeader({ blockTag: confirmations });
    const head = latest ?? (await this.#fetchHeader({ blockTag: "latest" }));
    return this.limitHeight(head, Math.max(head.height - confirmations, 0));
  }

  recordVerifiedHeader(header: Header): void {
    this.#verifiedHeaders.set(header.block_hash, header);
  }

  /** Runs `step`. After a new problem that a wrong header can cause, later steps read every header again. */
  async runWithRecheck<Result>(step: () => Promise<Result>): Promise<Result> {
    try {
      return await step();
    } catch (error) {
      const { code, message } = Problem.fromError(error);
      if (HEADER_PROBLEM_CODES.includes(code) && message !== this.#recheckedMessage) {
        this.#recheckedMessage = message;
        this.#headers.clear();
        this.#segmentStarts.clear();
      }
      throw error;
    }
  }

  async fetchLatestHeight(): Promise<number> {
    return Number(await this.#rpc.request({ method: "eth_blockNumber" }));
  }

  /**
   * Returns `head`, or its ancestor at `maxHeight` if that is lower. It throws `headers_loading`
   * after `MAX_FETCH_COUNT` requests, and the next call continues from the cached headers.
   */
  async limitHeight(head: Header, maxHeight: number): Promise<Header> {
    let [header, remainingCount, isParallel] = [head, MAX_FETCH_COUNT, true];
    let segmentEnd: Header | undefined;
    while (header.height > maxHeight) {
      const segmentStart = this.#segmentStarts.get(header.block_hash);
      if (segmentStart && segmentStart.height >= maxHeight) {
        header = segmentStart;
        continue;
      }
      if (!this.#getCachedHeader(header.parent_hash)) {
        if (remainingCount === 0) {
          throw new Problem(
            "headers_loading",
            `following parent hashes from height ${head.height} to ${maxHeight}, now at ${header.height}`,
          );
        }
        const batchSize = isParallel ? this.#batchSize : 1;
        const count = Math.min(batchSize, remainingCount, header.height - maxHeight);
        remainingCount -= count;
        if (count > 1) isParallel = await this.#prefetchAncestors(header, count);
      }
      if (header.height % SEGMENT_LENGTH === 0) segmentEnd = header;
      header = await this.getParent(header);
      if (segmentEnd?.height === header.height + SEGMENT_LENGTH) {
        this.#segmentStarts.set(segmentEnd.block_hash, header);
      }
    }
    return header;
  }

  /** Returns `tip` and its ancestors above `baseHeight`, lowest first. */
  async listBranch(tip: Header, baseHeight: number): Promise<Header[]> {
    if (tip.height <= baseHeight) return [];
    await this.limitHeight(tip, baseHeight + 1);
    const branch = [tip];
    for (let header = tip; header.height > baseHeight + 1; branch.push(header))
      header = await this.getParent(header);
    return branch.reverse();
  }

  async getParent({ height, block_hash, parent_hash }: Header): Promise<Header> {
    const parent = await this.getBlockByHash(parent_hash).catch((error: unknown) => {
      // The reply that named this parent may have been wrong.
      this.#headers.delete(block_hash);
      throw error;
    });
    if (parent.height === height - 1) return parent;
    for (const hash of [block_hash, parent_hash]) this.#headers.delete(hash);
    throw new Problem(
      "rpc_failed",
      `the parent of the block at height ${height} has height ${parent.height}`,
    );
  }

  /** The result need not be an ancestor of any head that was read before. */
  getBlockByHeight(height: number): Promise<Header> {
    return this.#shareRequest(String(height), { blockNumber: BigInt(height) });
  }

  async getBlockByHash(hash: string): Promise<Header> {
    return (
      this.#getCachedHeader(hash) ?? this.#shareRequest(`0x${hash}`, { blockHash: `0x${hash}` })
    );
  }

  /** Requests the `count` heights below `child` at once. Returns whether all are its ancestors. */
  async #prefetchAncestors(child: Header, count: number): Promise<boolean> {
    const parentRequest = this.getParent(child);
    const requests = Array.from({ length: count }, (_, index) =>
      index === 0 ? parentRequest : this.getBlockByHeight(child.height - 1 - index),
    );
    const headers = await Promise.all(requests.map((request) => request.catch(() => undefined)));
    const isLinked = headers.every(
      (header, index) => header && header.block_hash === (headers[index - 1] ?? child).parent_hash,
    );
    this.#batchSize = isLinked
      ? Math.min(Math.max(2 * count, this.#batchSize), MAX_BATCH_SIZE)
      : MIN_BATCH_SIZE;
    await parentRequest;
    return isLinked;
  }

  #getCachedHeader(hash: string): Header | undefined {
    return this.#verifiedHeaders.get(hash) ?? this.#headers.get(hash);
  }

  #shareRequest(key: string, query: Query): Promise<Header> {
    const request =
      this.#pendingRequests.get(key) ??
      this.#fetchHeader(query).finally(() => this.#pendingRequests.delete(key));
    this.#pendingRequests.set(key, request);
    return request;
  }

  async #fetchHeader(query: Query): Promise<Header> {
    const header = convertHeader(await this.#rpc.getBlock(query));
    this.#headers.set(header.block_hash, header);
    return header;
  }
}
