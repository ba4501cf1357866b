// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Memory} from "@openzeppelin/contracts/utils/Memory.sol";
import {RLP} from "@openzeppelin/contracts/utils/RLP.sol";
import {PelagicLightClient} from "./PelagicLightClient.sol";
import {ReceiptTrie} from "./ReceiptTrie.sol";

/// @title Verifies the logs of a chain that Pelagic certifies
/// @notice A proof can be repeated. The caller checks the emitter and prevents replays.
library PelagicLogs {
    using Memory for *;
    using RLP for *;

    /// @notice The result of the provider's `proveLog`.
    struct LogProof {
        uint64 height;
        /// For `verifyFinality`.
        bytes finalityProof;
        bytes header;
        uint256 transactionIndex;
        bytes[] receiptProof;
        uint256 receiptLogIndex;
    }

    struct Log {
        address emitter;
        bytes32[] topics;
        bytes data;
    }

    // A header's list prefix and its fields up to the bloom filter have fixed sizes. Decoding all
    // fields, as `BlockHeader` does, would cost more than the header's calldata.
    uint256 private constant PARENT_HASH_OFFSET = 4;
    uint256 private constant RECEIPTS_ROOT_OFFSET = 157;
    uint256 private constant STATUS_INDEX = 0;
    uint256 private constant LOGS_INDEX = 3;

    error HeightMismatch(uint64 height, uint64 certifiedHeight);
    error HeaderMismatch(bytes32 headerHash, bytes32 expectedHash);
    error TransactionFailed(uint256 transactionIndex);
    error LogIndexOutOfRange(uint256 receiptLogIndex, uint256 logCount);

    /// @notice Returns a log of a successful transaction, and reverts on an invalid `proof`.
    function verifyLog(
        PelagicLightClient lightClient,
        LogProof calldata proof
    ) internal view returns (Log memory) {
        verifyHeader(proof.header, verifyBlockHash(lightClient, proof.height, proof.finalityProof));
        Memory.Slice[] memory logs = verifyReceipt(
            proof.header,
            proof.transactionIndex,
            proof.receiptProof
        );
        return decodeLog(logs, proof.receiptLogIndex);
    }

    /// @notice Returns the block hash of `height`, which `finalityProof` must prove final.
    /// @dev A recorded hash is no substitute: the light client records one without a receipt.
    function verifyBlockHash(
        PelagicLightClient lightClient,
        uint64 height,
        bytes calldata finalityProof
    ) internal view returns (bytes32 blockHash) {
        PelagicLightClient.Certificate memory fields = lightClient.verifyFinality(finalityProof);
        if (fields.height != height) revert HeightMismatch(height, fields.height);
        return fields.blockHash;
    }

    /// @notice Reverts unless the RLP `header` has `blockHash`.
    function verifyHeader(
        bytes calldata header,
        bytes32 blockHash
    ) internal pure returns (bytes32 parentHash) {
        bytes32 headerHash = keccak256(header);
        if (headerHash != blockHash) revert HeaderMismatch(headerHash, blockHash);
        return bytes32(header[PARENT_HASH_OFFSET:]);
    }

    /// @notice Returns the encoded logs of a successful transaction.
    /// @param header Must have passed `verifyHeader`.
    function verifyReceipt(
        bytes calldata header,
        uint256 transactionIndex,
        bytes[] calldata receiptProof
    ) internal pure returns (Memory.Slice[] memory logs) {
        bytes memory receipt = ReceiptTrie.verifyInclusion(
            bytes32(header[RECEIPTS_ROOT_OFFSET:]),
            transactionIndex,
            receiptProof
        );
        // EIP-2718: a typed receipt starts with its type.
        uint256 typeSize = uint8(receipt[0]) < RLP.SHORT_OFFSET ? 1 : 0;
        Memory.Slice[] memory fields = receipt.asSlice().slice(typeSize).readList();
        if (fields[STATUS_INDEX].readUint256() != 1) revert TransactionFailed(transactionIndex);
        return fields[LOGS_INDEX].readList();
    }

    /// @param logs The result of `verifyReceipt`.
    function decodeLog(
        Memory.Slice[] memory logs,
        uint256 receiptLogIndex
    ) internal pure returns (Log memory log) {
        if (receiptLogIndex >= logs.length) revert LogIndexOutOfRange(receiptLogIndex, logs.length);
        Memory.Slice[] memory fields = logs[receiptLogIndex].readList();
        Memory.Slice[] memory topics = fields[1].readList();
        log = Log(fields[0].readAddress(), new bytes32[](topics.length), fields[2].readBytes());
        for (uint256 index = 0; index < topics.length; ++index) {
            log.topics[index] = topics[index].readBytes32();
        }
    }
}
