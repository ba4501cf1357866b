// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {CrosschainLinked} from "@openzeppelin/contracts/crosschain/CrosschainLinked.sol";
import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC20Crosschain} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Crosschain.sol";
import {InteroperableAddress} from "@openzeppelin/contracts/utils/draft-InteroperableAddress.sol";
import {PelagicGateway} from "./PelagicGateway.sol";

/// @title A token that `crosschainTransfer` burns on one chain and mints on the other
contract ExampleToken is ERC20Crosschain {
    /// @param remoteToken This token's address on the remote chain of `gateway`.
    /// @param supply What the deployer receives on this chain.
    constructor(
        PelagicGateway gateway,
        address remoteToken,
        uint256 supply
    ) ERC20("Example", "EXAMPLE") CrosschainLinked(new Link[](0)) {
        uint256 chainId = gateway.REMOTE_CHAIN_ID();
        _setLink(address(gateway), InteroperableAddress.formatEvmV1(chainId, remoteToken), false);
        _mint(msg.sender, supply);
    }
}
