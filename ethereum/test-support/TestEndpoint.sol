// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IERC7786GatewaySource} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";

/// Sends messages, and receives them as the first byte of the payload says.
contract TestEndpoint {
    mapping(bytes32 => uint256) public receiptCounts;
    bool public isRepaired;

    event Padding(bytes data);

    function repairRecipient() external {
        isRepaired = true;
    }

    function sendMessages(IERC7786GatewaySource gateway, bytes memory recipient, uint256 count, uint256 paddingSize)
        external
    {
        emit Padding(new bytes(paddingSize));
        for (uint256 index = 0; index < count; index++) gateway.sendMessage(recipient, hex"00", new bytes[](0));
    }

    /// Makes `calls` of `gateway` in one large receipt.
    function callWithPadding(address gateway, bytes[] memory calls, uint256 paddingSize) external {
        emit Padding(new bytes(paddingSize));
        for (uint256 index = 0; index < calls.length; index++) {
            (bool isSuccess,) = gateway.call(calls[index]);
            require(isSuccess);
        }
    }

    function emitLog(bytes32 firstTopic, bytes32 secondTopic, bytes memory data) external {
        assembly {
            log2(add(data, 32), mload(data), firstTopic, secondTopic)
        }
    }

    function receiveMessage(bytes32 id, bytes calldata, bytes calldata payload) external payable returns (bytes4) {
        uint8 behavior = isRepaired ? 0 : uint8(payload[0]);
        require(behavior != 1, "refused");
        // Behavior 3 is cheap in an estimate, which has no priority fee.
        if (behavior == 2 || (behavior == 3 && tx.gasprice > block.basefee)) while (true) {}
        if (behavior == 4) {
            assembly {
                revert(0, 250000)
            }
        }
        if (behavior == 5) return 0;
        if (behavior == 6) require(gasleft() > 900_000);
        // Behavior 8 passes only the estimate of a retry, whose priority fee is 1 wei.
        if (behavior == 8) require(tx.gasprice == block.basefee + 1);
        if (behavior == 7 && receiptCounts[id] == 0 && replayData.length > 0) {
            receiptCounts[id]++;
            (bool isSuccess,) = msg.sender.call(replayData);
            require(isSuccess);
        } else {
            receiptCounts[id]++;
        }
        return this.receiveMessage.selector;
    }

    bytes private replayData;

    /// Behavior 7 calls the gateway with `data`.
    function setReplayData(bytes calldata data) external {
        replayData = data;
    }
}
