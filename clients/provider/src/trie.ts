/** Merkle Patricia tries: proofs of state, and the lists of a block. */
import {
  BranchMPTNode,
  ExtensionMPTNode,
  LeafMPTNode,
  MerklePatriciaTrie,
  type MPTNode,
  verifyMPTWithMerkleProof,
} from "@ethereumjs/mpt";
import { RLP } from "@ethereumjs/rlp";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { computeHash, type Hex, toBytes } from "./codec.ts";
import { ProviderError } from "./errors.ts";

export const EMPTY_ROOT = "0x56e81f171bcc55a6ff8345e692c0f86e5b48e01b996cadc001622fb5e363b421";
/** A shorter node is embedded in its parent. */
const MIN_HASHED_NODE_SIZE = 32;

interface Entry {
  readonly index: number;
  readonly key: number[];
  readonly value: Uint8Array;
}

/** Returns the value that `proof` proves under the hash of `key`, or null if it proves absence. */
export async function verifyStateProof(
  description: string,
  root: Hex,
  key: Hex,
  proof: readonly Hex[],
): Promise<Uint8Array | null> {
  if (root === EMPTY_ROOT) return null;
  const [path, nodes] = [keccak_256(toBytes(key)), proof.map(toBytes)];
  try {
    return await verifyMPTWithMerkleProof(new MerklePatriciaTrie(), toBytes(root), path, nodes);
  } catch {
    const message = `the RPC server's proof of ${description} does not match the root ${root}`;
    throw new ProviderError("verification_failed", message);
  }
}

/**
 * Returns the root of the trie that maps each RLP index to its item of `values`, and the nodes from
 * the root to each of `provedIndices`. It builds bottom-up and hashes each node once, whereas the library's
 * `put` hashes a whole path per value (journal/design/verified-reads.md).
 */
export function buildListTrie(
  values: readonly Uint8Array[],
  provedIndices: readonly number[] = [],
): { root: Hex; proofs: Map<number, Uint8Array[]> } {
  const proofs = new Map<number, Uint8Array[]>(provedIndices.map((index) => [index, []]));
  if (values.length === 0) return { root: EMPTY_ROOT, proofs };

  function buildReference(entries: Entry[], depth: number): Uint8Array {
    const node = buildNode(entries, depth);
    const encoded = node.serialize();
    // The library's types omit that a child may be an embedded node.
    if (encoded.length < MIN_HASHED_NODE_SIZE) return node.raw() as never;
    for (const { index } of entries) proofs.get(index)?.unshift(encoded);
    return keccak_256(encoded);
  }

  // No RLP index is a prefix of another, so no branch has a value.
  function buildNode(entries: Entry[], depth: number): MPTNode {
    const { key, value } = entries[0] as Entry;
    if (entries.length === 1) return new LeafMPTNode(key.slice(depth), value);
    let end = depth;
    while (entries.every((entry) => entry.key[end] === key[end])) end++;
    if (end > depth)
      return new ExtensionMPTNode(key.slice(depth, end), buildReference(entries, end));
    const branch = new BranchMPTNode();
    for (let nibble = 0; nibble < 16; nibble++) {
      const children = entries.filter((entry) => entry.key[depth] === nibble);
      if (children.length > 0) branch.setBranch(nibble, buildReference(children, depth + 1));
    }
    return branch;
  }

  const entries = values.map((value, index) => ({
    index,
    key: Array.from(RLP.encode(index)).flatMap((byte) => [byte >> 4, byte & 15]),
    value,
  }));
  const root = buildNode(entries, 0).serialize();
  for (const proof of proofs.values()) proof.unshift(root);
  return { root: computeHash(root), proofs };
}
