// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// The contract that the provider's tests read and call.
contract Sample {
    event Stored(address indexed sender, uint256 indexed key, uint256 value);
    error Refused(uint256 code);

    uint256 public total = 7;
    mapping(uint256 => uint256) public values;

    function storeValues(uint256 first, uint256 count) external payable {
        for (uint256 key = first; key < first + count; key++) {
            total += values[key] = key + 1;
            emit Stored(msg.sender, key, key + 1);
        }
    }

    function sumValues(uint256 count) external view returns (uint256 sum) {
        for (uint256 key = 0; key < count; key++) sum += values[key];
    }

    function refuseCall(uint256 code) external pure {
        revert Refused(code);
    }

    function readEnvironment() external view returns (bytes memory) {
        return abi.encode(
            block.number, block.timestamp, block.chainid, block.coinbase, block.prevrandao,
            blockhash(block.number - 1), msg.sender, msg.sender.balance, address(this).codehash, sha256("a")
        );
    }

    /// Nested calls, a creation, a transfer, and a write that a revert undoes.
    function runNested(address payable recipient) external payable returns (bytes memory) {
        this.storeValues(500, 2);
        try this.storeAndRevert() {} catch {}
        recipient.transfer(msg.value);
        Child child = new Child();
        return abi.encode(total, values[1], recipient.balance, child, child.value());
    }

    function storeAndRevert() external {
        values[1] = 99;
        revert Refused(0);
    }
}

contract Child {
    uint256 public value = 5;
}
