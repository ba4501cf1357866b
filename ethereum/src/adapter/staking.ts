/** Reads the registrations of a past height from the `ExampleStaking` contract. */
import pLimit from "p-limit";
import { ExampleStaking } from "pelagic-contracts";
import { type Address, decodeAbiParameters, type PublicClient } from "viem";
import { Problem } from "../problem.ts";
import { type BlockSelector, readConfirmed } from "../rpc.ts";
import type { Header } from "./chain.ts";

export const PAGE_SIZE = 500;
/** One call reads two current registrations, and the ended ones between, if their ids differ by at most this. */
const MAX_ID_DISTANCE = 16;
const MAX_PENDING_CALL_COUNT = 8;
/** Creation code that returns `block.number`: NUMBER, 0, MSTORE, 32, 0, RETURN. */
const BLOCK_NUMBER_CODE = "0x4360005260206000f3";
const { abi } = ExampleStaking;

export interface Registration {
  readonly id: number;
  readonly owner: Address;
  /** Any text that a staker has sent. */
  readonly identityText: string;
}

interface StakeRecord {
  readonly owner: Address;
  readonly joinHeight: bigint;
  readonly leaveHeight: bigint;
  readonly stake: bigint;
}

interface Entry {
  record: StakeRecord;
  /** The snapshot height for which `record` was read. */
  readHeight: number;
  identityText?: string;
}

/**
 * What a certified block has registered or ended cannot change. So each snapshot reads only the
 * registrations that the last one had or that are new, and a call that fails keeps what it read.
 */
export class StakingContract {
  readonly #rpc: PublicClient;
  readonly #address: Address;
  /** By ascending id, the registrations below `#nextId` that have not been reported as ended. */
  readonly #entries = new Map<number, Entry>();
  #nextId = 0;
  /** Every registration up to this height is below `#nextId`. */
  #listedHeight = -1;

  constructor(rpc: PublicClient, address: Address) {
    this.#rpc = rpc;
    this.#address = address;
  }

  /**
   * Returns the registrations that are current at the certified `snapshotHeight`, which must not fall
   * between calls: highest stake first, then lowest id. `onEnded` gets each other one up to that height,
   * once in this object's life. It reads the state of `head`, which must descend from that height's block.
   */
  async rankRegistrations(
    head: Header,
    snapshotHeight: number,
    onEnded: (registration: Registration) => void,
  ): Promise<Registration[]> {
    const block: BlockSelector = { blockHash: `0x${head.block_hash}`, requireCanonical: true };
    await this.#checkBlockNumber(block, head.height);
    await this.#refreshRecords(block, snapshotHeight);
    await this.#listNewRecords(block, snapshotHeight);
    const current: (Registration & { stake: bigint })[] = [];
    await runInParallel([...this.#entries], async ([id, entry]) => {
      entry.identityText ??= await this.#readIdentity(block, id);
      const { owner, stake, leaveHeight } = entry.record;
      const registration = { id, owner, stake, identityText: entry.identityText };
      if (leaveHeight > snapshotHeight) current.push(registration);
      else {
        this.#entries.delete(id);
        onEnded(registration);
      }
    });
    return current.sort((left, right) => Number(right.stake - left.stake) || left.id - right.id);
  }

  /** The contract records `block.number`, which on Arbitrum chains is the parent chain's height. */
  async #checkBlockNumber(block: BlockSelector, height: number): Promise<void> {
    const { data = "0x" } = await this.#rpc.call({ ...block, data: BLOCK_NUMBER_CODE });
    const [blockNumber] = decodeAbiParameters([{ type: "uint256" }], data);
    if (blockNumber === BigInt(height)) return;
    throw new Problem(
      "unsupported_chain",
      `block.number is ${blockNumber} at height ${height}; --staking-contract requires them to be equal`,
    );
  }

  async #refreshRecords(block: BlockSelector, height: number): Promise<void> {
    const staleIds = [...this.#entries].flatMap(([id, { record, readHeight }]) =>
      readHeight < height && record.leaveHeight > readHeight ? id : [],
    );
    await runInParallel(groupIds(staleIds), async ({ firstId, count }) => {
      for (const [index, record] of (await this.#readRecords(block, firstId, count)).entries()) {
        const entry = this.#entries.get(firstId + index);
        if (entry) [entry.record, entry.readHeight] = [record, height];
      }
    });
  }

  async #listNewRecords(block: BlockSelector, height: number): Promise<void> {
    while (this.#listedHeight < height) {
      const page = await this.#readRecords(block, this.#nextId, PAGE_SIZE);
      const records = page.filter(({ joinHeight }) => joinHeight <= height);
      for (const record of records)
        this.#entries.set(this.#nextId++, { record, readHeight: height });
      if (records.length < PAGE_SIZE) this.#listedHeight = height;
    }
  }

  #readRecords(
    block: BlockSelector,
    firstId: number,
    count: number,
  ): Promise<readonly StakeRecord[]> {
    const call = {
      ...block,
      abi,
      address: this.#address,
      args: [BigInt(firstId), BigInt(count)],
    } as const;
    return readConfirmed(`listRegistrations(${firstId}, ${count})`, () =>
      this.#rpc.readContract({ ...call, functionName: "listRegistrations" }),
    );
  }

  #readIdentity(block: BlockSelector, id: number): Promise<string> {
    const call = { ...block, abi, address: this.#address, args: [BigInt(id)] } as const;
    return readConfirmed(`identities(${id})`, () =>
      this.#rpc.readContract({ ...call, functionName: "identities" }),
    );
  }
}

/** Covers the ascending `ids` with ranges of at most one page. */
function groupIds(ids: readonly number[]): { firstId: number; count: number }[] {
  const ranges: { firstId: number; count: number }[] = [];
  for (const id of ids) {
    const last = ranges.at(-1);
    if (last && id - last.firstId < Math.min(last.count + MAX_ID_DISTANCE, PAGE_SIZE))
      last.count = id - last.firstId + 1;
    else ranges.push({ firstId: id, count: 1 });
  }
  return ranges;
}

/** After a failure it starts no further call, and throws once the pending ones have ended. */
async function runInParallel<Item>(
  items: readonly Item[],
  runCall: (item: Item) => Promise<void>,
): Promise<void> {
  const errors: unknown[] = [];
  await pLimit(MAX_PENDING_CALL_COUNT).map(items, async (item) => {
    if (errors.length === 0) await runCall(item).catch((error: unknown) => errors.push(error));
  });
  if (errors.length > 0) throw errors[0];
}
