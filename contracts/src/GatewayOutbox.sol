// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IERC7786GatewaySource} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";
import {InteroperableAddress} from "@openzeppelin/contracts/utils/draft-InteroperableAddress.sol";
import {GatewayPair} from "./GatewayPair.sol";

/// @title The sending half of `PelagicGateway`
/// @notice It accepts only messages that the remote gateway can decode and deliver.
abstract contract GatewayOutbox is GatewayPair, IERC7786GatewaySource {
    uint256 public constant MAX_PAYLOAD_SIZE = 16_384;
    /// @notice The highest value of the attribute `minGasLimit(uint256)`.
    uint256 public constant MAX_GAS_LIMIT = 5_000_000;
    bytes4 private constant GAS_ATTRIBUTE = bytes4(keccak256("minGasLimit(uint256)"));
    uint256 private constant GAS_ATTRIBUTE_SIZE = 36;

    /// @notice False if no gateway verifies this chain, so that a message would be lost.
    bool public immutable CAN_SEND;
    /// @dev By nonce. Six share a storage slot.
    uint40[] private sendHeights;
    /// @dev Whole hashes: a sender chooses both messages of a collision.
    mapping(uint64 nonce => bytes32 contentHash) private contentHashes;

    error SendingDisabled();
    error ValueNotSupported(uint256 value);
    error InvalidRecipient(bytes recipient, uint256 expectedChainId);
    error PayloadTooLarge(uint256 payloadSize, uint256 maxPayloadSize);
    /// @notice `minGasLimit` is repeated, malformed or above `maxGasLimit`.
    error InvalidGasAttribute(bytes attribute, uint256 maxGasLimit);
    error MessageNotSent(bytes32 sendId);

    constructor(bool canSend) {
        CAN_SEND = canSend;
        // No message has nonce 0.
        sendHeights.push();
    }

    /// @inheritdoc IERC7786GatewaySource
    function supportsAttribute(bytes4 selector) external pure returns (bool) {
        return selector == GAS_ATTRIBUTE;
    }

    /// @inheritdoc IERC7786GatewaySource
    /// @return sendId Never zero, since someone must still submit the proof to the remote gateway.
    function sendMessage(
        bytes calldata recipient,
        bytes calldata payload,
        bytes[] calldata attributes
    ) external payable returns (bytes32 sendId) {
        if (!CAN_SEND) revert SendingDisabled();
        if (msg.value != 0) revert ValueNotSupported(msg.value);
        if (payload.length > MAX_PAYLOAD_SIZE) {
            revert PayloadTooLarge(payload.length, MAX_PAYLOAD_SIZE);
        }
        validateRecipient(recipient);
        validateAttributes(attributes);
        uint64 nonce = nextNonce();
        sendHeights.push(uint40(block.number));
        sendId = computeOutgoingId(nonce);
        bytes memory sender = InteroperableAddress.formatEvmV1(block.chainid, msg.sender);
        contentHashes[nonce] = emitMessage(sendId, sender, recipient, payload, attributes);
    }

    /// @notice Emits a sent message again; it is still delivered only once. A proof contains the
    /// transaction's whole receipt, which other calls of a bundle can make too large to submit.
    function repeatMessage(
        bytes32 sendId,
        bytes calldata sender,
        bytes calldata recipient,
        bytes calldata payload,
        bytes[] calldata attributes
    ) external {
        bytes32 contentHash = emitMessage(sendId, sender, recipient, payload, attributes);
        if (contentHash != contentHashes[getNonce(sendId)]) revert MessageNotSent(sendId);
    }

    /// @notice Returns the block number of each of `nonces`, or 0 if it is unused. With it, a
    /// relayer needs neither a database nor a scan of the chain.
    function getSendHeights(
        uint64[] calldata nonces
    ) external view returns (uint64[] memory heights) {
        heights = new uint64[](nonces.length);
        for (uint256 index = 0; index < nonces.length; ++index) {
            if (nonces[index] < sendHeights.length) heights[index] = sendHeights[nonces[index]];
        }
    }

    function nextNonce() public view returns (uint64) {
        return uint64(sendHeights.length);
    }

    function emitMessage(
        bytes32 sendId,
        bytes memory sender,
        bytes calldata recipient,
        bytes calldata payload,
        bytes[] calldata attributes
    ) private returns (bytes32 contentHash) {
        emit MessageSent(sendId, sender, recipient, payload, 0, attributes);
        return keccak256(abi.encode(sendId, sender, recipient, payload, attributes));
    }

    function validateRecipient(bytes calldata recipient) private view {
        (, , address target) = InteroperableAddress.tryParseEvmV1Calldata(recipient);
        bytes memory expected = InteroperableAddress.formatEvmV1(REMOTE_CHAIN_ID, target);
        if (target == address(0) || keccak256(recipient) != keccak256(expected)) {
            revert InvalidRecipient(recipient, REMOTE_CHAIN_ID);
        }
    }

    function validateAttributes(bytes[] calldata attributes) private pure {
        for (uint256 index = 0; index < attributes.length; ++index) {
            bytes calldata attribute = attributes[index];
            if (bytes4(attribute) != GAS_ATTRIBUTE) revert UnsupportedAttribute(bytes4(attribute));
            if (
                index > 0 ||
                attribute.length != GAS_ATTRIBUTE_SIZE ||
                uint256(bytes32(attribute[4:])) > MAX_GAS_LIMIT
            ) revert InvalidGasAttribute(attribute, MAX_GAS_LIMIT);
        }
    }
}
