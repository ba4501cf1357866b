/**
 * Log filters. Without them, ethers polls overlapping ranges, and repeats events.
 *
 * Invariant: the polls of a filter that succeed return each matching final log once, in order.
 */
import { randomBytes } from "@noble/hashes/utils.js";
import { LRUCache } from "lru-cache";
import pLimit, { type LimitFunction } from "p-limit";
import { parseHeight } from "./block-selector.ts";
import { FormatError, type Hex, toHex, toQuantity } from "./codec.ts";
import { hasReason, ProviderError } from "./errors.ts";
import type { FinalChain } from "./final-chain.ts";
import { selectMinimum } from "./integers.ts";
import { collectLogs, LogFilter } from "./logs.ts";
import type { RpcLog } from "./receipt.ts";

/** A longer backlog takes several polls, so that each ends within a client's timeout. */
const MAX_POLLED_BLOCK_COUNT = 1024n;
/** In addresses and topics. No filter expires with time: ethers polls none during a stall. */
const FILTER_CACHE_SIZE = 1 << 18;
const FILTER_OVERHEAD_SIZE = 16;

interface InstalledFilter {
  readonly filter: LogFilter;
  readonly lastHeight: bigint | "latest";
  readonly runExclusively: LimitFunction;
  nextHeight: bigint;
}

export class InstalledFilters {
  readonly #chain: FinalChain;
  readonly #filters = new LRUCache<Hex, InstalledFilter>({
    maxSize: FILTER_CACHE_SIZE,
    sizeCalculation: ({ filter }) => filter.countAlternatives() + FILTER_OVERHEAD_SIZE,
  });

  constructor(chain: FinalChain) {
    this.#chain = chain;
  }

  /** Returns the filter's id. It starts at a numeric `fromBlock`, or else after the latest final block. */
  async installFilter(criteria: Record<string, unknown>): Promise<Hex> {
    if ((criteria.blockHash ?? null) !== null)
      throw new FormatError("filter.blockHash is only valid in eth_getLogs");
    const filter = new LogFilter(criteria);
    const from = parseHeight(criteria.fromBlock, "filter.fromBlock");
    const lastHeight = parseHeight(criteria.toBlock, "filter.toBlock");
    if (from !== "latest" && lastHeight !== "latest" && from > lastHeight)
      throw new FormatError(`filter.fromBlock ${from} is above toBlock ${lastHeight}`);
    const nextHeight =
      from === "latest" ? (await this.#chain.headers.fetchLatestHeight()) + 1n : from;
    // One client of a proxy must not guess another's id.
    const id = toQuantity(BigInt(toHex(randomBytes(16))));
    this.#filters.set(id, { filter, lastHeight, nextHeight, runExclusively: pLimit(1) });
    return id;
  }

  uninstallFilter(id: Hex): boolean {
    return this.#filters.delete(id);
  }

  /** Returns the logs since the last poll. One that fails, or whose `signal` aborts, consumes none. */
  async pollFilter(id: Hex, signal: AbortSignal | undefined): Promise<RpcLog[]> {
    const installed = this.#filters.get(id);
    if (!installed) throw new ProviderError("filter_unknown", `filter not found: ${id}`);
    return installed.runExclusively(async () => {
      const { filter, lastHeight, nextHeight } = installed;
      const { headers, blocks } = this.#chain;
      const latest = await headers.fetchLatestHeight();
      const endHeight = lastHeight === "latest" ? latest : selectMinimum(latest, lastHeight);
      let blockCount = selectMinimum(endHeight - nextHeight + 1n, MAX_POLLED_BLOCK_COUNT);
      for (; blockCount > 0n; blockCount /= 2n) {
        try {
          const logs = await collectLogs(
            headers,
            blocks,
            filter,
            nextHeight,
            nextHeight + blockCount - 1n,
          );
          signal?.throwIfAborted();
          installed.nextHeight += blockCount;
          return logs;
        } catch (error) {
          if (blockCount === 1n || !hasReason(error, "limit_exceeded")) throw error;
        }
      }
      return [];
    });
  }
}
