// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Memory} from "@openzeppelin/contracts/utils/Memory.sol";
import {RLP} from "@openzeppelin/contracts/utils/RLP.sol";

/// @title Inclusion proofs in a block's receipt trie
/// @dev OpenZeppelin's general `TrieProof` decodes all 17 items of each branch, which nearly doubles
/// the gas of a message from a large block (journal/design/message-gateway.md). Here each node is
/// authenticated before it is read, so it has the form that this trie guarantees:
/// - A receipt has a 256-byte bloom filter, so no node is embedded in its parent.
/// - No key is a prefix of another, so no branch has a value.
/// - A key has at most 9 bytes, so the path of a leaf or extension starts unlike a branch's child.
library ReceiptTrie {
    using RLP for *;

    bytes1 private constant EMPTY_ITEM = 0x80;
    bytes1 private constant HASH_ITEM = 0xa0;
    uint256 private constant HASH_ITEM_SIZE = 33;
    uint8 private constant MAX_SHORT_LIST_PREFIX = 0xf7;
    /// @dev In the first nibble of a hex-prefix path.
    uint256 private constant ODD_FLAG = 1;
    uint256 private constant LEAF_FLAG = 2;

    /// @notice The node of `nodeIndex` is altered, missing, superfluous, or not on the key's path.
    error InvalidReceiptProof(uint256 nodeIndex);

    /// @notice Returns the receipt of `transactionIndex`, and reverts on an invalid proof.
    /// @param hash The header's `receiptsRoot`.
    function verifyInclusion(
        bytes32 hash,
        uint256 transactionIndex,
        bytes[] calldata nodes
    ) internal pure returns (bytes memory receipt) {
        bytes memory key = RLP.encode(transactionIndex);
        // The nibbles that remain of the key, from the most significant one.
        (uint256 path, uint256 nibbleCount) = (uint256(bytes32(key)), 2 * key.length);
        uint256 index = 0;
        for (; index < nodes.length && keccak256(nodes[index]) == hash; ++index) {
            bytes calldata items = removeListPrefix(nodes[index]);
            uint256 stepSize = 1;
            if (items[0] == EMPTY_ITEM || items[0] == HASH_ITEM) {
                hash = readChild(items, path >> 252);
            } else {
                Memory.Slice[] memory fields = nodes[index].decodeList();
                bool isLeaf;
                (stepSize, isLeaf) = matchPath(fields[0].readBytes(), path);
                if (isLeaf) {
                    if (stepSize != nibbleCount || index != nodes.length - 1) break;
                    return fields[1].readBytes();
                }
                hash = fields[1].readBytes32();
            }
            if (stepSize > nibbleCount) break;
            path <<= 4 * stepSize;
            nibbleCount -= stepSize;
        }
        revert InvalidReceiptProof(index);
    }

    /// @dev Returns the length of the hex-prefix path `encoded` in nibbles, or more than any key
    /// has if `path` does not start with it.
    function matchPath(
        bytes memory encoded,
        uint256 path
    ) private pure returns (uint256 nibbleCount, bool isLeaf) {
        uint256 flags = uint8(encoded[0]) >> 4;
        uint256 prefixSize = 2 - (flags & ODD_FLAG);
        nibbleCount = 2 * encoded.length - prefixSize;
        uint256 difference = (uint256(bytes32(encoded)) << (4 * prefixSize)) ^ path;
        if (difference >> (256 - 4 * nibbleCount) != 0) nibbleCount = type(uint256).max;
        isLeaf = flags & LEAF_FLAG != 0;
    }

    /// @dev Returns zero, which is no node's hash, if the branch lacks that child.
    function readChild(bytes calldata items, uint256 nibble) private pure returns (bytes32) {
        uint256 offset = 0;
        // `nibble` is below 16.
        unchecked {
            for (; nibble > 0; --nibble) offset += items[offset] == HASH_ITEM ? HASH_ITEM_SIZE : 1;
            return items[offset] == HASH_ITEM ? bytes32(items[offset + 1:]) : bytes32(0);
        }
    }

    function removeListPrefix(bytes calldata node) private pure returns (bytes calldata items) {
        uint8 prefix = uint8(node[0]);
        return node[prefix > MAX_SHORT_LIST_PREFIX ? prefix - MAX_SHORT_LIST_PREFIX + 1 : 1:];
    }
}
