// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {PelagicVerifier} from "./PelagicVerifier.sol";

/// @title An example light client, whose height only increases
/// @notice Anyone may submit a certificate, and may skip any number of heights and epochs.
contract PelagicLightClient is PelagicVerifier {
    /// @notice The highest submitted height. Meaningful only if `hasCertificate` is true.
    uint64 public latestHeight;
    /// @notice False until the first submission, whose height may be 0.
    bool public hasCertificate;
    /// @notice The certified block hash of each submitted height, and zero for any other.
    mapping(uint64 height => bytes32 blockHash) public blockHashes;

    event HeightCertified(uint64 indexed height, bytes32 blockHash);

    error StaleHeight(uint64 height, uint64 latestHeight);

    constructor(
        string memory chainId,
        bytes memory groupPublicKey,
        uint64 firstHeight,
        uint64 epochLength
    ) PelagicVerifier(chainId, groupPublicKey, firstHeight, epochLength) {}

    /// @notice Records a certificate above `latestHeight`. See `verifyCertificate` for the format.
    function submitCertificate(bytes calldata encoded, bytes calldata points) external {
        Certificate memory certificate = verifyCertificate(encoded, points);
        uint64 height = certificate.height;
        if (hasCertificate && height <= latestHeight) revert StaleHeight(height, latestHeight);
        latestHeight = height;
        hasCertificate = true;
        blockHashes[height] = certificate.blockHash;
        emit HeightCertified(height, certificate.blockHash);
    }
}
