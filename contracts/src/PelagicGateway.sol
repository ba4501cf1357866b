// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {GatewayInbox} from "./GatewayInbox.sol";
import {GatewayOutbox} from "./GatewayOutbox.sol";
import {GatewayPair} from "./GatewayPair.sol";
import {PelagicLightClient} from "./PelagicLightClient.sol";

/// @title An ERC-7786 gateway that trusts only a Pelagic trust anchor
/// @notice It has no owner, and anyone may deliver its messages. Both halves share one address,
/// since OpenZeppelin's `CrosschainLinked` has one gateway per remote chain.
contract PelagicGateway is GatewayOutbox, GatewayInbox {
    /// @param lightClient Has the remote chain's trust anchor, or is zero to receive nothing.
    /// @param canSend Whether `remoteGateway` has a light client of this chain.
    constructor(
        uint256 remoteChainId,
        address remoteGateway,
        PelagicLightClient lightClient,
        bool canSend
    ) GatewayPair(remoteChainId, remoteGateway) GatewayOutbox(canSend) GatewayInbox(lightClient) {}
}
