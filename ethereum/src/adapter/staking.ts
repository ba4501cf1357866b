/** Reads the registrations of a past height from the `ExampleStaking` contract. */
import { ExampleStaking } from "pelagic-contracts";
import { type Address, decodeAbiParameters, type PublicClient } from "viem";
import { Problem } from "../problem.ts";
import type { BlockSelector } from "../rpc.ts";
import type { Header } from "./chain.ts";

export const PAGE_SIZE = 500;
/** Creation code that returns `block.number`: NUMBER, 0, MSTORE, 32, 0, RETURN. */
const BLOCK_NUMBER_CODE = "0x4360005260206000f3";
const { abi } = ExampleStaking;

export interface Registration {
  readonly id: number;
  readonly owner: Address;
  readonly joinHeight: number;
  /** Whether it was deregistered at or below the snapshot's height. */
  readonly hasEnded: boolean;
  /** Any text that a staker has sent. */
  readonly identityText: string;
}

interface StakeRecord {
  readonly owner: Address;
  readonly joinHeight: bigint;
  readonly leaveHeight: bigint;
  readonly stake: bigint;
}

/** What a certified block has registered cannot change, so a call that fails keeps what it read. */
export class StakingContract {
  readonly #rpc: PublicClient;
  readonly #address: Address;
  /** By registration id. */
  readonly #identityTexts = new Map<number, string>();
  #snapshot: { readonly height: number; readonly pages: (readonly StakeRecord[])[] } | undefined;

  constructor(rpc: PublicClient, address: Address) {
    this.#rpc = rpc;
    this.#address = address;
  }

  /**
   * Returns the registrations up to the certified `snapshotHeight`: highest stake first, then
   * lowest id. It reads the state of `head`, which must descend from that height's block.
   */
  async rankRegistrations(head: Header, snapshotHeight: number): Promise<Registration[]> {
    const block: BlockSelector = { blockHash: `0x${head.block_hash}`, requireCanonical: true };
    await this.#checkBlockNumber(block, head.height);
    const ranking = (await this.#readRecords(block, snapshotHeight))
      .map((record, id) => ({ ...record, id }))
      .filter((entry) => entry.joinHeight <= snapshotHeight)
      .sort((left, right) => Number(right.stake - left.stake) || left.id - right.id);
    const registrations: Registration[] = [];
    for (const { id, owner, joinHeight, leaveHeight } of ranking) {
      const identityText = await this.#readIdentity(block, id);
      registrations.push({
        id,
        owner,
        joinHeight: Number(joinHeight),
        hasEnded: leaveHeight <= snapshotHeight,
        identityText,
      });
    }
    return registrations;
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

  async #readRecords(block: BlockSelector, height: number): Promise<StakeRecord[]> {
    if (this.#snapshot?.height !== height) this.#snapshot = { height, pages: [] };
    const { pages } = this.#snapshot;
    while (pages.every((page) => page.length === PAGE_SIZE)) {
      const args = [BigInt(pages.length * PAGE_SIZE), BigInt(PAGE_SIZE)] as const;
      const call = { ...block, abi, address: this.#address, args };
      pages.push(await this.#rpc.readContract({ ...call, functionName: "listRegistrations" }));
    }
    return pages.flat();
  }

  async #readIdentity(block: BlockSelector, id: number): Promise<string> {
    const call = { ...block, abi, address: this.#address, args: [BigInt(id)] } as const;
    const text =
      this.#identityTexts.get(id) ??
      (await this.#rpc.readContract({ ...call, functionName: "identities" }));
    this.#identityTexts.set(id, text);
    return text;
  }
}
