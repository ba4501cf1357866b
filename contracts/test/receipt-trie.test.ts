/** `ReceiptTrie` accepts exactly the proofs that OpenZeppelin's `TrieProof` accepts. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Hex, maxUint256, toHex } from "viem";
import { buildListTrie } from "../../clients/provider/src/trie.ts";
import { compileContract } from "../../clients/provider/test/contracts.ts";
import { createFileScope } from "../../clients/test-support/helpers.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { startAnvil } from "../../ethereum/test-support/anvil.ts";

const { abi, bytecode } = compileContract(
  "Tries",
  "prague",
  `pragma solidity ^0.8.28;
  import {RLP} from "@openzeppelin/contracts/utils/RLP.sol";
  import {TrieProof} from "@openzeppelin/contracts/utils/cryptography/TrieProof.sol";
  import {ReceiptTrie} from "pelagic-contracts/src/ReceiptTrie.sol";
  contract Tries {
    function verifyOwn(bytes32 root, uint256 index, bytes[] calldata nodes) external pure returns (bytes memory) {
      return ReceiptTrie.verifyInclusion(root, index, nodes);
    }
    function verifyGeneral(bytes32 root, uint256 index, bytes[] calldata nodes) external pure returns (bytes memory) {
      return TrieProof.traverse(root, RLP.encode(index), nodes);
    }
    /// Returns the result of each implementation for each of indices. It is empty after a revert.
    function verifyEach(bytes32 root, uint256[] calldata indices, bytes[] calldata nodes) external view returns (bytes[2][] memory results) {
      results = new bytes[2][](indices.length);
      for (uint256 position = 0; position < indices.length; position++) {
        try this.verifyOwn(root, indices[position], nodes) returns (bytes memory value) { results[position][0] = value; } catch {}
        try this.verifyGeneral(root, indices[position], nodes) returns (bytes memory value) { results[position][1] = value; } catch {}
      }
    }
  }`,
);
const { client, waitForReceipt } = await startAnvil(createFileScope(), { "gas-limit": 10 ** 9 });
const { contractAddress } = await waitForReceipt(client.deployContract({ abi, bytecode }));
/** At each boundary of the key's nibbles and length. 130 and 258 items give extension nodes. */
const INDICES = [0, 1, 2, 15, 16, 17, 127, 128, 129, 144, 255, 256, 257, 272, 512, 4096];

for (const count of [1, 2, 3, 17, 129, 130, 257, 258, 600, 4097]) {
  test(`agrees with TrieProof in a block of ${count} receipts`, async () => {
    const values = listIntegers(0, count).map((index) =>
      Buffer.from(String(index).padEnd(264, ".")),
    );
    const provedIndices = INDICES.filter((index) => index < count);
    const { root, proofs } = buildListTrie(values, provedIndices);
    const assertResults = async (indices: bigint[], nodes: Hex[], validIndex?: number) => {
      const call = { abi, address: contractAddress as Hex, functionName: "verifyEach" };
      const expected = indices.map((index) =>
        Array(2).fill(Number(index) === validIndex ? toHex(values[validIndex] as Buffer) : "0x"),
      );
      assert.deepEqual(
        await client.readContract({ ...call, args: [root, indices, nodes] }),
        expected,
      );
    };
    for (const [index, proof] of proofs) {
      const nodes = proof.map((node) => toHex(node));
      await assertResults([...INDICES.map(BigInt), 0x80n << 8n, maxUint256], nodes, index);
      const leaf = nodes.at(-1) as Hex;
      const altered = nodes.with(-1, `0x${leaf.slice(2, -2)}00`);
      for (const other of [nodes.slice(1), nodes.slice(0, -1), [...nodes, leaf], altered])
        await assertResults([BigInt(index)], other);
    }
  });
}
