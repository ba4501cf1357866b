/**
 * Complete logs. The server's index is never used: each header of the range is verified, and so are
 * all receipts of each block whose bloom filter may match.
 */
import { keccak_256 } from "@noble/hashes/sha3.js";
import pLimit from "p-limit";
import type { FinalBlocks } from "./blocks.ts";
import { ADDRESS, type Codec, FormatError, HASH, type Hex, parseArray, toBytes } from "./codec.ts";
import { ProviderError } from "./errors.ts";
import type { Header } from "./header.ts";
import type { FinalHeaders } from "./headers.ts";
import { formatLogs, type Log, type Receipt, type RpcLog } from "./receipt.ts";

const MAX_BLOCK_COUNT = 10_000n;
/** About 90,000 token transfers. */
const MAX_RESULT_SIZE = 64 << 20;
/** The JSON of a log without its data. */
const LOG_OVERHEAD_SIZE = 640;
const MAX_TOPIC_COUNT = 4;
const MAX_ALTERNATIVE_COUNT = 1000;
/** Bounds the receipts that are in memory at once. */
const CONCURRENT_BLOCK_COUNT = 8;

export class LogFilter {
  /** The accepted addresses, then the accepted values of each topic. An empty set accepts all. */
  readonly #alternatives: Set<Hex>[];
  readonly #bloomBits: number[][][];

  constructor({ address, topics }: Record<string, unknown>) {
    const topicList = parseArray(topics ?? [], "filter.topics");
    if (topicList.length > MAX_TOPIC_COUNT)
      throw new FormatError(`filter.topics has more than ${MAX_TOPIC_COUNT} items`);
    this.#alternatives = [
      parseAlternatives(ADDRESS, address, "filter.address"),
      ...topicList.map((topic, index) => parseAlternatives(HASH, topic, `filter.topics[${index}]`)),
    ];
    this.#bloomBits = this.#alternatives
      .filter((values) => values.size > 0)
      .map((values) => Array.from(values, computeBloomBits));
  }

  /** Returns the `address` and `topics` of an equal filter. */
  formatCriteria(): { address: Hex[] | undefined; topics: Hex[][] } {
    const [address, ...topics] = this.#alternatives.map((values) => [...values]);
    return { address, topics };
  }

  countAlternatives(): number {
    return this.#alternatives.reduce((count, values) => count + values.size, 0);
  }

  matchesBloom(logsBloom: Hex): boolean {
    if (/^0x0*$/.test(logsBloom)) return false;
    const bloom = toBytes(logsBloom);
    const hasBit = (bit: number): boolean =>
      ((bloom[255 - (bit >> 3)] as number) & (1 << (bit & 7))) !== 0;
    return this.#bloomBits.every((values) => values.some((bits) => bits.every(hasBit)));
  }

  matchesLog({ address, topics }: Log): boolean {
    return this.#alternatives.every((values, index) => {
      const value = index === 0 ? address : topics[index - 1];
      return value !== undefined && (values.size === 0 || values.has(value));
    });
  }
}

/** Returns the matching logs of the blocks `firstHeight` to `lastHeight`, in order. */
export async function collectLogs(
  headers: FinalHeaders,
  blocks: FinalBlocks,
  filter: LogFilter,
  firstHeight: bigint,
  lastHeight: bigint,
): Promise<RpcLog[]> {
  const blockCount = lastHeight - firstHeight + 1n;
  if (blockCount < 1n)
    throw new FormatError(`filter.fromBlock ${firstHeight} is above toBlock ${lastHeight}`);
  if (blockCount > MAX_BLOCK_COUNT) {
    const message = `the block range is too large: it has ${blockCount} blocks, and the limit is ${MAX_BLOCK_COUNT}`;
    throw new ProviderError("limit_exceeded", message);
  }
  let resultSize = 0;
  const listBlockLogs = async (header: Header): Promise<RpcLog[]> => {
    const logs = await listMatchingLogs(blocks, filter, header);
    for (const { data } of logs) resultSize += data.length + LOG_OVERHEAD_SIZE;
    if (resultSize <= MAX_RESULT_SIZE) return logs;
    const message = `the block range is too large: its logs exceed ${MAX_RESULT_SIZE} bytes`;
    throw new ProviderError("limit_exceeded", message);
  };
  const candidates: Header[] = [];
  for await (const header of headers.iterateHeaders(
    await headers.getHeader(lastHeight),
    blockCount,
  ))
    if (filter.matchesBloom(header.fields.logsBloom)) candidates.push(header);
  const limitConcurrency = pLimit(CONCURRENT_BLOCK_COUNT);
  try {
    return (await limitConcurrency.map(candidates.reverse(), listBlockLogs)).flat();
  } finally {
    limitConcurrency.clearQueue();
  }
}

export async function listMatchingLogs(
  blocks: FinalBlocks,
  filter: LogFilter,
  header: Header,
): Promise<RpcLog[]> {
  const matchesLog = (log: Log): boolean => filter.matchesLog(log);
  const receipts = await blocks.listReceipts(header);
  // Only a match needs the body, for its transaction's hash.
  if (!receipts.some(({ logs }) => logs.some(matchesLog))) return [];
  return (await blocks.listInclusions(header)).flatMap((inclusion, index) =>
    formatLogs(inclusion, receipts[index] as Receipt).filter(matchesLog),
  );
}

function parseAlternatives(codec: Codec<Hex>, json: unknown, name: string): Set<Hex> {
  const values = Array.isArray(json) ? json : [json ?? null];
  if (values.length > MAX_ALTERNATIVE_COUNT)
    throw new FormatError(`${name} has more than ${MAX_ALTERNATIVE_COUNT} items`);
  return new Set(values.includes(null) ? [] : values.map((value) => codec.parse(value, name)));
}

function computeBloomBits(value: Hex): number[] {
  const view = new DataView(keccak_256(toBytes(value)).buffer);
  return [0, 2, 4].map((offset) => view.getUint16(offset) % 2048);
}
