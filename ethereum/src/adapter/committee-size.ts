/** Reads the target size of a past height from the `ExampleCommitteeSize` contract. */
import { ExampleCommitteeSize } from "pelagic-contracts";
import type { Address, PublicClient } from "viem";
import { type BlockSelector, readConfirmed } from "../rpc.ts";
import type { Header } from "./chain.ts";

/** It reads the state of `head`, which must descend from the block of `snapshotHeight`. */
export type TargetSizeReader = (
  head: Header,
  snapshotHeight: number,
) => Promise<number | undefined>;

export function createTargetSizeReader(rpc: PublicClient, address: Address): TargetSizeReader {
  return async (head, snapshotHeight) => {
    const block: BlockSelector = { blockHash: `0x${head.block_hash}`, requireCanonical: true };
    const call = {
      ...block,
      abi: ExampleCommitteeSize.abi,
      address,
      args: [BigInt(snapshotHeight)],
    } as const;
    const readSize = () => rpc.readContract({ ...call, functionName: "getTargetSize" });
    return (await readConfirmed(`getTargetSize(${snapshotHeight})`, readSize)) || undefined;
  };
}
