// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {
    IERC7786GatewaySource,
    IERC7786Recipient
} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";
import {Memory} from "@openzeppelin/contracts/utils/Memory.sol";
import {GatewayPair} from "./GatewayPair.sol";
import {PelagicLightClient} from "./PelagicLightClient.sol";
import {PelagicLogs} from "./PelagicLogs.sol";

/// @title The receiving half of `PelagicGateway`
/// @notice Invariants:
/// - A recipient accepts a message at most once. Its state changes before the recipient is called.
/// - The first call gives the recipient exactly the message's gas limit, whoever submits it.
///   A retry gives it at least that.
/// - No recipient can revert a delivery. A message that it fails stays open to `retryMessage`.
abstract contract GatewayInbox is GatewayPair {
    using Memory for *;

    struct ReceiptProof {
        uint256 transactionIndex;
        bytes[] nodes;
        uint256[] receiptLogIndices;
    }

    struct BlockProof {
        bytes header;
        ReceiptProof[] receipts;
    }

    /// @notice Consecutive blocks in ascending order. The last one has `height`, and its parent
    /// hash authenticates the one before. The other fields are those of `PelagicLogs.LogProof`.
    struct SegmentProof {
        uint64 height;
        bytes finalityProof;
        BlockProof[] blocks;
    }

    enum MessageStatus {
        Pending,
        Delivered,
        Failed
    }

    /// @notice The gas of a recipient if the message has no attribute, or asks for less.
    uint256 public constant DEFAULT_GAS_LIMIT = 200_000;
    /// @dev Covers the access to a cold recipient and to its EIP-7702 delegate, and the encoding
    /// of a retry's arguments.
    uint256 private constant CALL_GAS = 20_000;
    uint256 private constant ADDRESS_SIZE = 20;

    /// @notice Verifies the remote chain. Zero if this gateway only sends.
    PelagicLightClient public immutable LIGHT_CLIENT;
    /// @dev Bit `nonce % 256` of word `nonce / 256` is set once the message has been proved.
    mapping(uint256 wordIndex => uint256 word) private provedWords;
    mapping(bytes32 sendId => bytes32 contentHash) private failedMessages;

    event MessageDelivered(bytes32 indexed sendId);
    /// @notice The fields are the arguments of `retryMessage`.
    event MessageFailed(
        bytes32 indexed sendId,
        bytes sender,
        address recipient,
        bytes payload,
        uint256 gasLimit
    );

    error ReceivingDisabled();
    error MissingLightClient(address lightClient);
    /// @notice The log is not a message of the remote gateway for this gateway.
    error ForeignLog(address emitter);
    error InsufficientGas(bytes32 sendId, uint256 gasLimit);
    error MessageNotFailed(bytes32 sendId);
    error InvalidRecipientResult(bytes4 result);

    constructor(PelagicLightClient lightClient) {
        if (address(lightClient) != address(0) && address(lightClient).code.length == 0) {
            revert MissingLightClient(address(lightClient));
        }
        LIGHT_CLIENT = lightClient;
        // No message has nonce 0. The deployer thus pays for the first word, not the first message.
        provedWords[0] = 1;
    }

    /// @notice Delivers one message. Like `deliverMessages`, it ignores one that is not pending.
    function deliverMessage(PelagicLogs.LogProof calldata proof) external {
        deliverLog(PelagicLogs.verifyLog(getLightClient(), proof));
    }

    /// @notice Delivers messages in the order of the arguments, with one certificate per segment.
    function deliverMessages(SegmentProof[] calldata segments) external {
        for (uint256 segmentIndex = 0; segmentIndex < segments.length; ++segmentIndex) {
            SegmentProof calldata segment = segments[segmentIndex];
            BlockProof[] calldata blocks = segment.blocks;
            bytes32 blockHash = PelagicLogs.verifyBlockHash(
                getLightClient(),
                segment.height,
                segment.finalityProof
            );
            for (uint256 count = blocks.length; count > 0; --count) {
                blockHash = PelagicLogs.verifyHeader(blocks[count - 1].header, blockHash);
            }
            for (uint256 index = 0; index < blocks.length; ++index) deliverBlock(blocks[index]);
        }
    }

    /// @notice Calls the recipient of a failed message with all gas, and reverts if it does.
    function retryMessage(
        bytes32 sendId,
        bytes calldata sender,
        address recipient,
        bytes calldata payload,
        uint256 gasLimit
    ) external {
        if (failedMessages[sendId] != keccak256(abi.encode(sender, recipient, payload, gasLimit))) {
            revert MessageNotFailed(sendId);
        }
        delete failedMessages[sendId];
        // A recipient that catches the failure of an inner call would accept with too little gas.
        requireGas(sendId, gasLimit);
        bytes4 result = IERC7786Recipient(recipient).receiveMessage(sendId, sender, payload);
        if (result != IERC7786Recipient.receiveMessage.selector) {
            revert InvalidRecipientResult(result);
        }
        emit MessageDelivered(sendId);
    }

    function getMessageStatus(bytes32 sendId) external view returns (MessageStatus) {
        uint64 nonce = getNonce(sendId);
        if (nonce == 0 || sendId != computeIncomingId(nonce) || !isProved(nonce)) {
            return MessageStatus.Pending;
        }
        return failedMessages[sendId] == 0 ? MessageStatus.Delivered : MessageStatus.Failed;
    }

    /// @notice Returns `wordCount` words of the bitmap of the nonces that are no longer pending.
    function getProvedWords(
        uint256 firstIndex,
        uint256 wordCount
    ) external view returns (uint256[] memory words) {
        words = new uint256[](wordCount);
        for (uint256 offset = 0; offset < wordCount; ++offset) {
            words[offset] = provedWords[firstIndex + offset];
        }
    }

    function deliverBlock(BlockProof calldata proof) private {
        // Memory costs grow quadratically, so each receipt reuses that of the one before.
        Memory.Pointer pointer = Memory.getFreeMemoryPointer();
        for (uint256 receiptIndex = 0; receiptIndex < proof.receipts.length; ++receiptIndex) {
            ReceiptProof calldata receipt = proof.receipts[receiptIndex];
            Memory.Slice[] memory logs = PelagicLogs.verifyReceipt(
                proof.header,
                receipt.transactionIndex,
                receipt.nodes
            );
            for (uint256 index = 0; index < receipt.receiptLogIndices.length; ++index) {
                deliverLog(PelagicLogs.decodeLog(logs, receipt.receiptLogIndices[index]));
            }
            Memory.unsafeSetFreeMemoryPointer(pointer);
        }
    }

    function deliverLog(PelagicLogs.Log memory log) private {
        if (
            log.emitter != REMOTE_GATEWAY ||
            log.topics.length != 2 ||
            log.topics[0] != IERC7786GatewaySource.MessageSent.selector ||
            log.topics[1] != computeIncomingId(getNonce(log.topics[1]))
        ) revert ForeignLog(log.emitter);
        bytes32 sendId = log.topics[1];
        uint64 nonce = getNonce(sendId);
        if (isProved(nonce)) return;
        provedWords[nonce >> 8] |= 1 << (nonce & 0xff);

        // `GatewayOutbox` has validated the recipient and the attributes.
        (bytes memory sender, bytes memory to, bytes memory payload, , bytes[] memory attributes) = abi
            .decode(log.data, (bytes, bytes, bytes, uint256, bytes[]));
        address recipient = address(bytes20(to.asSlice().load(to.length - ADDRESS_SIZE)));
        uint256 gasLimit = attributes.length == 0 ? 0 : uint256(attributes[0].asSlice().load(4));
        if (gasLimit < DEFAULT_GAS_LIMIT) gasLimit = DEFAULT_GAS_LIMIT;
        bytes memory data = abi.encodeCall(
            IERC7786Recipient.receiveMessage,
            (sendId, sender, payload)
        );
        requireGas(sendId, gasLimit);
        if (callRecipient(recipient, gasLimit, data)) {
            emit MessageDelivered(sendId);
        } else {
            failedMessages[sendId] = keccak256(abi.encode(sender, recipient, payload, gasLimit));
            emit MessageFailed(sendId, sender, recipient, payload, gasLimit);
        }
    }

    /// @dev Copies one word of the output, whose size the recipient chooses.
    function callRecipient(
        address recipient,
        uint256 gasLimit,
        bytes memory data
    ) private returns (bool isAccepted) {
        bytes32 expected = IERC7786Recipient.receiveMessage.selector;
        // solhint-disable-next-line no-inline-assembly
        assembly ("memory-safe") {
            isAccepted := call(gasLimit, recipient, 0, add(data, 32), mload(data), 0, 32)
            isAccepted := and(isAccepted, and(gt(returndatasize(), 31), eq(mload(0), expected)))
        }
    }

    function requireGas(bytes32 sendId, uint256 gasLimit) private view {
        // EIP-150: a call gets at most 63/64 of the remaining gas.
        if (gasleft() < (gasLimit * 64) / 63 + CALL_GAS) revert InsufficientGas(sendId, gasLimit);
    }

    function isProved(uint64 nonce) private view returns (bool) {
        return (provedWords[nonce >> 8] >> (nonce & 0xff)) & 1 != 0;
    }

    function getLightClient() private view returns (PelagicLightClient) {
        if (address(LIGHT_CLIENT) == address(0)) revert ReceivingDisabled();
        return LIGHT_CLIENT;
    }
}
