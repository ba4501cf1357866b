// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {BlockHeader} from "@openzeppelin/contracts/utils/BlockHeader.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";
import {Memory} from "@openzeppelin/contracts/utils/Memory.sol";
import {RLP} from "@openzeppelin/contracts/utils/RLP.sol";
import {TrieProof} from "@openzeppelin/contracts/utils/cryptography/TrieProof.sol";

/// Shows that OpenZeppelin's libraries accept the result of `proveLog`.
contract LogVerifier {
    function readLog(bytes memory header, uint256 transactionIndex, bytes[] memory proof, uint256 logIndex)
        external
        pure
        returns (bytes32 blockHash, address emitter, bytes memory data)
    {
        bytes memory receipt =
            TrieProof.traverse(BlockHeader.getReceiptsRoot(header), RLP.encode(transactionIndex), proof);
        if (uint8(receipt[0]) < 0x80) receipt = Bytes.splice(receipt, 1);
        Memory.Slice[] memory log = RLP.readList(RLP.readList(RLP.decodeList(receipt)[3])[logIndex]);
        return (keccak256(header), RLP.readAddress(log[0]), RLP.readBytes(log[2]));
    }
}
