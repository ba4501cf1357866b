/**
 * Log filters. Without them, ethers polls overlapping ranges, and repeats events.
 *
 * Invariant: the polls of a filter that are delivered return each matching final log once, in order.
 * If a process ends during a delivery, the next poll fails once, and names that poll's blocks.
 */
import { randomBytes } from "@noble/hashes/utils.js";
import { LRUCache } from "lru-cache";
import pLimit, { type LimitFunction } from "p-limit";
import { parseHeight } from "./block-selector.ts";
import { FormatError, type Hex, parseObject, QUANTITY, toHex, toQuantity } from "./codec.ts";
import { hasReason, ProviderError } from "./errors.ts";
import type { FinalChain } from "./final-chain.ts";
import { selectMaximum, selectMinimum } from "./integers.ts";
import { collectLogs, LogFilter } from "./logs.ts";
import type { RpcLog } from "./receipt.ts";

/** A longer backlog takes several polls, so that each ends within a client's timeout. */
const MAX_POLLED_BLOCK_COUNT = 1024n;
/** In addresses and topics. No filter expires with time: ethers polls none during a stall. */
const FILTER_CACHE_SIZE = 1 << 18;
const FILTER_OVERHEAD_SIZE = 16;
/** Polls without logs are stored only once they have passed this many blocks. */
const CHECKPOINT_BLOCK_COUNT = 64n;

/** Keeps filters across processes. After a write resolves, no read may return an earlier record. */
export interface FilterStore {
  readRecord(id: Hex): Promise<string | undefined>;
  /** If `isPending`, another write follows when a response has been sent. */
  writeRecord(id: Hex, record: string, isPending: boolean): Promise<void>;
  /** Returns whether the record existed. */
  deleteRecord(id: Hex): Promise<boolean>;
}

export interface RequestOptions {
  /** Ends `pelagic_waitForFinalReceipt`, and undoes a filter's poll. */
  readonly signal?: AbortSignal;
  /** For a server: resolves to whether it has sent the whole response. If not, a poll is undone. */
  readonly isDelivered?: Promise<boolean>;
  /**
   * For a server: takes a step that it must await just before it sends the response. If the process
   * ends before that, as during another call of a batch, the poll is undone.
   */
  readonly deferStep?: (runStep: () => Promise<void>) => void;
}

/** The heights are quantities. */
interface FilterRecord {
  readonly criteria: Record<string, unknown>;
  readonly nextHeight: Hex;
  /** The `nextHeight` after a poll whose delivery has not ended, or 0. */
  readonly pendingHeight: Hex;
}

interface InstalledFilter {
  readonly criteria: Record<string, unknown>;
  readonly filter: LogFilter;
  readonly lastHeight: bigint | "latest";
  readonly runExclusively: LimitFunction;
  nextHeight: bigint;
  isDelivering: boolean;
}

export class InstalledFilters {
  readonly #chain: FinalChain;
  readonly #store: FilterStore | undefined;
  readonly #filters = new LRUCache<Hex, InstalledFilter>({
    maxSize: FILTER_CACHE_SIZE,
    sizeCalculation: ({ filter }) => filter.countAlternatives() + FILTER_OVERHEAD_SIZE,
    dispose: (_installed, id, reason) => {
      if (reason === "evict") this.#store?.deleteRecord(id).catch(() => false);
    },
  });

  constructor(chain: FinalChain, store: FilterStore | undefined) {
    this.#chain = chain;
    this.#store = store;
  }

  /** Returns the filter's id. It starts at a numeric `fromBlock`, or else after the latest final block. */
  async installFilter(criteria: Record<string, unknown>): Promise<Hex> {
    if ((criteria.blockHash ?? null) !== null)
      throw new FormatError("filter.blockHash is only valid in eth_getLogs");
    const installed = createFilter(criteria);
    const { lastHeight } = installed;
    const from = parseHeight(criteria.fromBlock, "filter.fromBlock");
    if (from !== "latest" && lastHeight !== "latest" && from > lastHeight)
      throw new FormatError(`filter.fromBlock ${from} is above toBlock ${lastHeight}`);
    installed.nextHeight =
      from === "latest" ? (await this.#chain.headers.fetchLatestHeight()) + 1n : from;
    // One client of a proxy must not guess another's id.
    const id = toQuantity(BigInt(toHex(randomBytes(16))));
    await this.#writeRecord(id, installed);
    this.#filters.set(id, installed);
    return id;
  }

  async uninstallFilter(id: Hex): Promise<boolean> {
    const installed = this.#filters.get(id);
    const deleteFilter = async (): Promise<boolean> => {
      const wasStored = (await this.#store?.deleteRecord(id)) ?? false;
      return this.#filters.delete(id) || wasStored;
    };
    return installed ? installed.runExclusively(deleteFilter) : deleteFilter();
  }

  /** Returns the logs since the last poll. One that fails, aborts or is not delivered consumes none. */
  async pollFilter(id: Hex, options: RequestOptions): Promise<RpcLog[]> {
    const { signal } = options;
    const installed = this.#filters.get(id) ?? (await this.#loadFilter(id));
    return installed.runExclusively(async () => {
      // Later logs must not overtake those of a delivery that may still fail.
      if (installed.isDelivering || !this.#filters.has(id)) return [];
      // Another process may have polled the filter.
      const record = await this.#readRecord(id);
      const storedHeight = BigInt(record?.nextHeight ?? 0);
      installed.nextHeight = selectMaximum(installed.nextHeight, storedHeight);
      const pendingHeight = BigInt(record?.pendingHeight ?? 0);
      if (pendingHeight > installed.nextHeight) {
        const message = `the previous poll of filter ${id} was interrupted, and may not have delivered its logs of blocks ${installed.nextHeight} to ${pendingHeight - 1n}; read them with eth_getLogs`;
        signal?.throwIfAborted();
        await this.#consumeBlocks(id, installed, pendingHeight, options, pendingHeight);
        throw new ProviderError("poll_interrupted", message);
      }
      const [logs, nextHeight] = await this.#collectNewLogs(installed);
      signal?.throwIfAborted();
      if (logs.length > 0) await this.#consumeBlocks(id, installed, nextHeight, options);
      else {
        installed.nextHeight = nextHeight;
        if (nextHeight - storedHeight >= CHECKPOINT_BLOCK_COUNT)
          await this.#writeRecord(id, installed);
      }
      return logs;
    });
  }

  /** Returns the logs from `nextHeight` on, and the height after their range. */
  async #collectNewLogs(installed: InstalledFilter): Promise<[RpcLog[], bigint]> {
    const { filter, lastHeight, nextHeight } = installed;
    const { headers, blocks } = this.#chain;
    const latest = await headers.fetchLatestHeight();
    const endHeight = lastHeight === "latest" ? latest : selectMinimum(latest, lastHeight);
    let blockCount = selectMinimum(endHeight - nextHeight + 1n, MAX_POLLED_BLOCK_COUNT);
    for (; blockCount > 0n; blockCount /= 2n) {
      const toHeight = nextHeight + blockCount - 1n;
      try {
        return [await collectLogs(headers, blocks, filter, nextHeight, toHeight), toHeight + 1n];
      } catch (error) {
        if (blockCount === 1n || !hasReason(error, "limit_exceeded")) throw error;
      }
    }
    return [[], nextHeight];
  }

  /**
   * Stores `nextHeight` as pending, and moves the filter there once `isDelivered` is true. If that
   * is false, `undeliveredHeight` is pending instead.
   */
  async #consumeBlocks(
    id: Hex,
    installed: InstalledFilter,
    nextHeight: bigint,
    { isDelivered = Promise.resolve(true), deferStep }: RequestOptions,
    undeliveredHeight?: bigint,
  ): Promise<void> {
    let hasEnded = false;
    const startDelivery = async (): Promise<void> => {
      if (!hasEnded && this.#filters.has(id)) await this.#writeRecord(id, installed, nextHeight);
    };
    if (deferStep) deferStep(() => installed.runExclusively(startDelivery));
    else await startDelivery();
    installed.isDelivering = true;
    const endDelivery = async (hasSucceeded: boolean): Promise<void> => {
      [hasEnded, installed.isDelivering] = [true, false];
      if (hasSucceeded) installed.nextHeight = nextHeight;
      if (this.#filters.has(id))
        await this.#writeRecord(id, installed, hasSucceeded ? undefined : undeliveredHeight);
    };
    // If this write fails, the record stays pending, which a later poll reports.
    isDelivered
      .then((hasSucceeded) => installed.runExclusively(endDelivery, hasSucceeded))
      .catch(() => undefined);
  }

  async #loadFilter(id: Hex): Promise<InstalledFilter> {
    const record = await this.#readRecord(id);
    if (!record) throw new ProviderError("filter_unknown", `filter not found: ${id}`);
    const installed = this.#filters.get(id) ?? createFilter(record.criteria);
    this.#filters.set(id, installed);
    return installed;
  }

  async #readRecord(id: Hex): Promise<FilterRecord | undefined> {
    const text = await this.#store?.readRecord(id);
    if (text === undefined) return undefined;
    try {
      const { criteria, nextHeight, pendingHeight } = JSON.parse(text);
      return {
        criteria: parseObject(criteria, "criteria"),
        nextHeight: QUANTITY.parse(nextHeight, "nextHeight"),
        pendingHeight: QUANTITY.parse(pendingHeight, "pendingHeight"),
      };
    } catch (cause) {
      const message = `filter not found: the stored record of ${id} is corrupt`;
      throw new ProviderError("filter_unknown", message, { cause });
    }
  }

  async #writeRecord(id: Hex, installed: InstalledFilter, pendingHeight?: bigint): Promise<void> {
    const record: FilterRecord = {
      criteria: installed.criteria,
      nextHeight: toQuantity(installed.nextHeight),
      pendingHeight: toQuantity(pendingHeight ?? 0n),
    };
    await this.#store?.writeRecord(id, JSON.stringify(record), pendingHeight !== undefined);
  }
}

function createFilter({ address, topics, toBlock }: Record<string, unknown>): InstalledFilter {
  const filter = new LogFilter({ address, topics });
  const lastHeight = parseHeight(toBlock, "filter.toBlock");
  return {
    criteria: {
      ...filter.formatCriteria(),
      toBlock: lastHeight === "latest" ? lastHeight : toQuantity(lastHeight),
    },
    filter,
    lastHeight,
    runExclusively: pLimit(1),
    nextHeight: 0n,
    isDelivering: false,
  };
}
