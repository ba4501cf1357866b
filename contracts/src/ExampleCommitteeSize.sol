// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title An example schedule of the committee size toward which the adapters move
/// @notice Each validator still limits the size by its own `committee_size_range`.
/// @dev A change is never deleted, so the present state determines the size of every past height.
contract ExampleCommitteeSize {
    struct Change {
        uint64 height;
        uint16 size;
    }

    uint16 public constant MIN_SIZE = 4;
    uint16 public constant MAX_SIZE = 1000;

    /// @notice The only account that may change the size.
    address public immutable GOVERNOR;

    Change[] private changes;

    event TargetSizeSet(uint16 indexed size);

    error NotGovernor(address sender);
    error SizeOutOfRange(uint16 size, uint16 minSize, uint16 maxSize);

    constructor(address governor) {
        GOVERNOR = governor;
    }

    /// @notice Sets the target from this block on.
    function setTargetSize(uint16 size) external {
        if (msg.sender != GOVERNOR) revert NotGovernor(msg.sender);
        if (size < MIN_SIZE || size > MAX_SIZE) revert SizeOutOfRange(size, MIN_SIZE, MAX_SIZE);
        changes.push(Change(uint64(block.number), size));
        emit TargetSizeSet(size);
    }

    /// @notice Returns the target at the end of block `height`, or 0 if there was none.
    function getTargetSize(uint256 height) external view returns (uint16 size) {
        for (uint256 index = changes.length; index > 0; --index) {
            if (changes[index - 1].height <= height) return changes[index - 1].size;
        }
    }
}
