// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Bls12381} from "./Bls12381.sol";

/// @title Verifies Pelagic finality certificates under one trust anchor
/// @notice It has no storage and no owner: the anchor is constant across committee handoffs.
contract PelagicVerifier {
    /// @notice The fields of a verified certificate.
    struct Certificate {
        uint64 epoch;
        uint64 height;
        uint64 round;
        bool hasReceipt;
        bytes32 blockHash;
        bytes32 parentHash;
        bytes32 committeeRoot;
        bytes32 transcriptRoot;
        bytes32 digest;
    }

    uint256 private constant HEADER_SIZE = 159;
    uint256 internal constant COMPRESSED_SIZE = 48;
    uint256 internal constant UNCOMPRESSED_SIZE = 96;
    uint256 private constant MIN_COMMITTEE_SIZE = 4;
    uint256 private constant MAX_COMMITTEE_SIZE = 1000;
    /// @dev The value 1 in every byte.
    uint256 private constant BYTE_ONES = type(uint256).max / 0xff;

    bytes32 public immutable CHAIN_ID_HASH;
    uint64 public immutable FIRST_HEIGHT;
    uint64 public immutable EPOCH_LENGTH;

    // Arrays cannot be immutable, and reading the key from storage would cost 16,800 gas.
    bytes32 private immutable KEY_0;
    bytes32 private immutable KEY_1;
    bytes32 private immutable KEY_2;
    bytes32 private immutable KEY_3;
    bytes32 private immutable KEY_4;
    bytes32 private immutable KEY_5;
    bytes32 private immutable KEY_6;
    bytes32 private immutable KEY_7;

    error InvalidAnchor(uint256 chainIdLength, uint64 epochLength);
    error UnsupportedVersion(uint8 version);
    error InvalidLength(uint256 certificateLength);
    error InvalidPointsLength(uint256 pointsLength, uint256 expectedLength);
    error InvalidCommitteeSize(uint256 committeeSize);
    error PaddingBitSet();
    error BelowQuorum(uint256 signerCount, uint256 quorum);
    error HeightBelowFirst(uint64 height, uint64 firstHeight);
    error EpochMismatch(uint64 epoch, uint64 expectedEpoch);
    /// @notice The signature or the receipt is invalid under the group public key.
    error InvalidSignature();

    /// @param groupPublicKey The group key in the 256-byte G2 encoding of EIP-2537.
    constructor(
        string memory chainId,
        bytes memory groupPublicKey,
        uint64 firstHeight,
        uint64 epochLength
    ) {
        uint256 chainIdLength = bytes(chainId).length;
        if (chainIdLength == 0 || chainIdLength > 64 || epochLength == 0) {
            revert InvalidAnchor(chainIdLength, epochLength);
        }
        Bls12381.validatePublicKey(groupPublicKey);
        CHAIN_ID_HASH = sha256(bytes(chainId));
        FIRST_HEIGHT = firstHeight;
        EPOCH_LENGTH = epochLength;
        bytes32[8] memory key = abi.decode(groupPublicKey, (bytes32[8]));
        (KEY_0, KEY_1, KEY_2, KEY_3) = (key[0], key[1], key[2], key[3]);
        (KEY_4, KEY_5, KEY_6, KEY_7) = (key[4], key[5], key[6], key[7]);
    }

    /// @notice Returns the fields of a valid certificate, and reverts on any other input.
    /// @param encoded The certificate in its wire format, with or without the receipt.
    /// @param points The signature, then the receipt if `encoded` has one, each as 96 bytes: x, y.
    function verifyCertificate(
        bytes calldata encoded,
        bytes calldata points
    ) public view returns (Certificate memory certificate) {
        bytes calldata signatures = decodeCertificate(encoded, points, certificate);
        verifySignatures(certificate.digest, signatures, points);
    }

    /// @notice Returns the fields of a final certificate, for the gas of one signature. Members
    /// sign a receipt only for a valid certificate that they have stored, so it proves both.
    /// @param proof The final certificate without its signature, then the receipt as 96 bytes.
    function verifyFinality(
        bytes calldata proof
    ) public view returns (Certificate memory certificate) {
        if (proof.length < UNCOMPRESSED_SIZE) revert InvalidLength(proof.length);
        uint256 encodedSize = proof.length - UNCOMPRESSED_SIZE;
        bytes calldata point = proof[encodedSize:];
        bytes calldata receipt = decodeCertificate(proof[:encodedSize], point, certificate);
        certificate.hasReceipt = true;
        verifySignatures(computeReceiptDigest(certificate.digest), receipt, point);
    }

    /// @dev Fills `certificate`, and checks everything but the `signatures`.
    function decodeCertificate(
        bytes calldata encoded,
        bytes calldata points,
        Certificate memory certificate
    ) private view returns (bytes calldata signatures) {
        uint256 bodySize = validateLayout(encoded);
        signatures = encoded[bodySize:];
        uint256 pointsSize = signatures.length << 1;
        if (points.length != pointsSize) revert InvalidPointsLength(points.length, pointsSize);
        certificate.epoch = uint64(bytes8(encoded[1:9]));
        certificate.height = uint64(bytes8(encoded[9:17]));
        certificate.round = uint64(bytes8(encoded[17:25]));
        certificate.hasReceipt = signatures.length > COMPRESSED_SIZE;
        certificate.blockHash = bytes32(encoded[29:61]);
        certificate.parentHash = bytes32(encoded[61:93]);
        certificate.committeeRoot = bytes32(encoded[93:125]);
        certificate.transcriptRoot = bytes32(encoded[125:157]);
        certificate.digest = sha256(
            abi.encodePacked("PELAGIC-CERTIFICATE-V1", CHAIN_ID_HASH, encoded[:bodySize])
        );
        validateEpoch(certificate.height, certificate.epoch);
    }

    function computeReceiptDigest(bytes32 digest) private pure returns (bytes32) {
        return sha256(abi.encodePacked("PELAGIC-RECEIPT-V1", digest));
    }

    function validateEpoch(uint64 height, uint64 epoch) private view {
        if (height < FIRST_HEIGHT) revert HeightBelowFirst(height, FIRST_HEIGHT);
        unchecked {
            uint64 expectedEpoch = (height - FIRST_HEIGHT) / EPOCH_LENGTH;
            if (epoch != expectedEpoch) revert EpochMismatch(epoch, expectedEpoch);
        }
    }

    function verifySignatures(
        bytes32 digest,
        bytes calldata signatures,
        bytes calldata points
    ) internal view {
        bytes memory signature = Bls12381.decodePoint(
            signatures[:COMPRESSED_SIZE],
            points[:UNCOMPRESSED_SIZE]
        );
        bytes memory hash = Bls12381.hashToCurve(digest);
        if (signatures.length > COMPRESSED_SIZE) {
            bytes memory receipt = Bls12381.decodePoint(
                signatures[COMPRESSED_SIZE:],
                points[UNCOMPRESSED_SIZE:]
            );
            bytes memory receiptHash = Bls12381.hashToCurve(computeReceiptDigest(digest));
            // One pairing check covers both. `weight` depends on the message and on both points,
            // so errors cannot be chosen to cancel. The multiplication checks the subgroup of
            // `receipt` and the pairing that of the sum, which implies that of `signature`.
            bytes32 weight = keccak256(abi.encodePacked(digest, points));
            signature = Bls12381.addPoints(signature, Bls12381.multiplyPoint(receipt, weight));
            hash = Bls12381.addPoints(hash, Bls12381.multiplyPoint(receiptHash, weight));
        }
        if (!Bls12381.checkPairing(signature, hash, getPublicKey())) revert InvalidSignature();
    }

    function getPublicKey() private view returns (bytes memory) {
        return abi.encode(KEY_0, KEY_1, KEY_2, KEY_3, KEY_4, KEY_5, KEY_6, KEY_7);
    }

    /// @dev Checks the version, the length and the signer bitmap, and returns the body's size.
    function validateLayout(bytes calldata encoded) private pure returns (uint256 bodySize) {
        if (encoded.length < HEADER_SIZE) revert InvalidLength(encoded.length);
        if (encoded[0] != 0x01) revert UnsupportedVersion(uint8(encoded[0]));
        uint256 committeeSize = uint16(bytes2(encoded[HEADER_SIZE - 2:HEADER_SIZE]));
        if (committeeSize < MIN_COMMITTEE_SIZE || committeeSize > MAX_COMMITTEE_SIZE) {
            revert InvalidCommitteeSize(committeeSize);
        }
        // `committeeSize` is 4 to 1,000, so nothing below can overflow.
        unchecked {
            bodySize = HEADER_SIZE + (committeeSize + 7) / 8;
            if (
                encoded.length != bodySize + COMPRESSED_SIZE &&
                encoded.length != bodySize + 2 * COMPRESSED_SIZE
            ) revert InvalidLength(encoded.length);
            uint256 usedBitCount = ((committeeSize - 1) % 8) + 1;
            if (uint8(encoded[bodySize - 1]) >> usedBitCount != 0) revert PaddingBitSet();
            uint256 signerCount = countSetBits(encoded[HEADER_SIZE:bodySize]);
            uint256 quorum = committeeSize - (committeeSize - 1) / 3;
            if (signerCount < quorum) revert BelowQuorum(signerCount, quorum);
        }
    }

    /// @dev Counts 256 bits at a time. `bitmap` has at most 125 bytes.
    function countSetBits(bytes calldata bitmap) private pure returns (uint256) {
        unchecked {
            uint256 byteCounts = 0;
            for (uint256 offset = 0; offset < bitmap.length; offset += 32) {
                // The conversion pads a short slice with zeros.
                uint256 word = uint256(bytes32(bitmap[offset:]));
                word -= (word >> 1) & (BYTE_ONES * 0x55);
                word = (word & (BYTE_ONES * 0x33)) + ((word >> 2) & (BYTE_ONES * 0x33));
                byteCounts += (word + (word >> 4)) & (BYTE_ONES * 0x0f);
            }
            // Each byte holds at most 32. Adjacent bytes are added into 16-bit lanes, and a number
            // is congruent to the sum of its 16-bit lanes modulo 2^16 - 1.
            uint256 laneMask = (type(uint256).max / 0xffff) * 0xff;
            return ((byteCounts + (byteCounts >> 8)) & laneMask) % 0xffff;
        }
    }
}
