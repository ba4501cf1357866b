// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title The two gateways that exchange messages
/// @notice A message's id is 24 bytes that name both gateways and both chains, in the message's
/// direction, and then its 8-byte nonce. So it is valid at one gateway of one chain.
abstract contract GatewayPair {
    uint256 public immutable REMOTE_CHAIN_ID;
    address public immutable REMOTE_GATEWAY;

    error InvalidRemote(uint256 remoteChainId, address remoteGateway);

    constructor(uint256 remoteChainId, address remoteGateway) {
        if (remoteChainId == 0 || remoteChainId == block.chainid || remoteGateway == address(0)) {
            revert InvalidRemote(remoteChainId, remoteGateway);
        }
        REMOTE_CHAIN_ID = remoteChainId;
        REMOTE_GATEWAY = remoteGateway;
    }

    function computeOutgoingId(uint64 nonce) internal view returns (bytes32) {
        bytes memory route = abi.encode(block.chainid, this, REMOTE_CHAIN_ID, REMOTE_GATEWAY);
        return bytes24(keccak256(route)) | bytes32(uint256(nonce));
    }

    function computeIncomingId(uint64 nonce) internal view returns (bytes32) {
        bytes memory route = abi.encode(REMOTE_CHAIN_ID, REMOTE_GATEWAY, block.chainid, this);
        return bytes24(keccak256(route)) | bytes32(uint256(nonce));
    }

    function getNonce(bytes32 sendId) internal pure returns (uint64) {
        return uint64(uint256(sendId));
    }
}
