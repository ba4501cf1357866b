// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {PelagicVerifier} from "./PelagicVerifier.sol";

/// @title Verifies the participation reports of a Pelagic committee
/// @notice An epoch can have several valid reports. A contract that pays must accept one per epoch.
contract PelagicParticipation is PelagicVerifier {
    /// @notice The fields of a verified report.
    struct Participation {
        uint64 epoch;
        uint16 witnessCount;
        bytes32 committeeRoot;
        /// @dev One percentage per member, by its index under `committeeRoot`.
        bytes scores;
    }

    uint256 private constant REPORT_HEADER_SIZE = 77;

    constructor(
        string memory chainId,
        bytes memory groupPublicKey,
        uint64 firstHeight,
        uint64 epochLength
    ) PelagicVerifier(chainId, groupPublicKey, firstHeight, epochLength) {}

    /// @notice Returns the fields of a report that the group has signed, and reverts on any other
    /// input. Correct members sign no field outside its range, so this checks only the layout.
    /// @param encoded The report in its wire format.
    /// @param point Its signature as 96 bytes: x, y.
    function verifyParticipation(
        bytes calldata encoded,
        bytes calldata point
    ) public view returns (Participation memory report) {
        if (encoded.length < REPORT_HEADER_SIZE) revert InvalidLength(encoded.length);
        if (encoded[0] != 0x01) revert UnsupportedVersion(uint8(encoded[0]));
        uint256 bodySize = REPORT_HEADER_SIZE + uint16(bytes2(encoded[75:77]));
        if (encoded.length != bodySize + COMPRESSED_SIZE) revert InvalidLength(encoded.length);
        if (point.length != UNCOMPRESSED_SIZE) {
            revert InvalidPointsLength(point.length, UNCOMPRESSED_SIZE);
        }
        bytes32 digest = sha256(
            abi.encodePacked("PELAGIC-PARTICIPATION-V1", CHAIN_ID_HASH, encoded[:bodySize])
        );
        verifySignatures(digest, encoded[bodySize:], point);
        report.epoch = uint64(bytes8(encoded[1:9]));
        report.witnessCount = uint16(bytes2(encoded[73:75]));
        report.committeeRoot = bytes32(encoded[9:41]);
        report.scores = encoded[REPORT_HEADER_SIZE:bodySize];
    }
}
