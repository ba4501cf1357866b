// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title BLS signatures in G1 on the EIP-2537 precompiles
/// @dev Points are in EIP-2537 encoding: 128 bytes in G1 and 256 bytes in G2.
library Bls12381 {
    address private constant MODEXP = address(0x05);
    address private constant G1_ADD = address(0x0b);
    address private constant G1_MSM = address(0x0c);
    address private constant PAIRING_CHECK = address(0x0f);
    address private constant MAP_FP_TO_G1 = address(0x10);

    /// @dev The ciphersuite followed by its length: `DST_prime` in RFC 9380.
    bytes private constant DST_PRIME = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_\x2b";

    /// @dev The field modulus p, and (p - 1) / 2, as their high 128 and low 256 bits.
    uint256 private constant MODULUS_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant MODULUS_LOW =
        0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;
    uint256 private constant HALF_MODULUS_HIGH = 0xd0088f51cbff34d258dd3db21a5d66b;
    uint256 private constant HALF_MODULUS_LOW =
        0xb23ba5c279c2895fb39869507b587b120f55ffff58a9ffffdcff7fffffffd555;

    uint256 private constant COMPRESSION_FLAG = 1 << 127;
    uint256 private constant SIGN_FLAG = 1 << 125;

    bytes private constant NEGATED_G2_GENERATOR =
        hex"00000000000000000000000000000000024aa2b2f08f0a91260805272dc51051"
        hex"c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
        hex"0000000000000000000000000000000013e02b6052719f607dacd3a088274f65"
        hex"596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        hex"000000000000000000000000000000000d1b3cc2c7027888be51d9ef691d77bc"
        hex"b679afda66c73f17f9ee3837a55024f78c71363275a75d75d86bab79f74782aa"
        hex"0000000000000000000000000000000013fa4d4a0ad8b1ce186ed5061789213d"
        hex"993923066dddaf1040bc3ff59f825c78df74f2d75467e25e0f55f8a00fa030ed";

    /// @notice A point is non-canonical, off the curve, outside the subgroup or the identity, or
    /// its two encodings differ. A precompile that runs out of gas is reported in the same way.
    error InvalidPoint();
    /// @notice The chain does not implement EIP-2537.
    error PrecompileUnavailable(address precompile);

    /// @dev Converts a 96-byte `uncompressed` point, which must compress to the 48 bytes
    /// `compressed`. The precompiles check the coordinate range, the curve and the subgroup.
    function decodePoint(
        bytes calldata compressed,
        bytes calldata uncompressed
    ) internal pure returns (bytes memory) {
        uint256 xHigh = uint128(bytes16(uncompressed[0:16]));
        uint256 xLow = uint256(bytes32(uncompressed[16:48]));
        uint256 yHigh = uint128(bytes16(uncompressed[48:64]));
        uint256 yLow = uint256(bytes32(uncompressed[64:96]));
        bool isLargerRoot = yHigh > HALF_MODULUS_HIGH ||
            (yHigh == HALF_MODULUS_HIGH && yLow > HALF_MODULUS_LOW);
        uint256 flags = COMPRESSION_FLAG | (isLargerRoot ? SIGN_FLAG : 0);
        if (
            xHigh | xLow | yHigh | yLow == 0 ||
            uint128(bytes16(compressed[0:16])) != xHigh | flags ||
            uint256(bytes32(compressed[16:48])) != xLow
        ) revert InvalidPoint();
        return abi.encode(xHigh, xLow, yHigh, yLow);
    }

    /// @dev `hash_to_curve` of RFC 9380, with `expand_message_xmd` unrolled for 128 bytes.
    function hashToCurve(bytes32 message) internal view returns (bytes memory) {
        bytes32 b0 = sha256(
            abi.encodePacked(uint256(0), uint256(0), message, uint16(128), uint8(0), DST_PRIME)
        );
        bytes32 b1 = sha256(abi.encodePacked(b0, uint8(1), DST_PRIME));
        bytes32 b2 = sha256(abi.encodePacked(b0 ^ b1, uint8(2), DST_PRIME));
        bytes32 b3 = sha256(abi.encodePacked(b0 ^ b2, uint8(3), DST_PRIME));
        bytes32 b4 = sha256(abi.encodePacked(b0 ^ b3, uint8(4), DST_PRIME));
        return addPoints(mapToCurve(b1, b2), mapToCurve(b3, b4));
    }

    /// @dev Does not check the subgroup.
    function addPoints(bytes memory left, bytes memory right) internal view returns (bytes memory) {
        return callPrecompile(G1_ADD, bytes.concat(left, right));
    }

    /// @dev Checks that `point` is in the subgroup.
    function multiplyPoint(bytes memory point, bytes32 scalar) internal view returns (bytes memory) {
        return callPrecompile(G1_MSM, bytes.concat(point, scalar));
    }

    /// @dev Returns whether e(signature, -g2) * e(hash, publicKey) = 1. Checks every subgroup.
    function checkPairing(
        bytes memory signature,
        bytes memory hash,
        bytes memory publicKey
    ) internal view returns (bool) {
        bytes memory input = bytes.concat(signature, NEGATED_G2_GENERATOR, hash, publicKey);
        return abi.decode(callPrecompile(PAIRING_CHECK, input), (bool));
    }

    /// @dev Reverts unless `publicKey` is a non-identity point of the G2 subgroup.
    function validatePublicKey(bytes memory publicKey) internal view {
        if (publicKey.length != 256 || keccak256(publicKey) == keccak256(new bytes(256))) {
            revert InvalidPoint();
        }
        callPrecompile(PAIRING_CHECK, bytes.concat(new bytes(128), publicKey));
    }

    /// @dev Reduces the 512-bit integer `high || low` modulo p, and maps it into the subgroup.
    function mapToCurve(bytes32 high, bytes32 low) private view returns (bytes memory) {
        bytes memory input = abi.encode(64, 32, 64, high, low, 1, MODULUS_HIGH, MODULUS_LOW);
        return callPrecompile(MAP_FP_TO_G1, callPrecompile(MODEXP, input));
    }

    function callPrecompile(
        address precompile,
        bytes memory input
    ) private view returns (bytes memory) {
        (bool hasSucceeded, bytes memory output) = precompile.staticcall(input);
        if (!hasSucceeded) revert InvalidPoint();
        // A call to an address without code succeeds and returns nothing.
        if (output.length == 0) revert PrecompileUnavailable(precompile);
        return output;
    }
}
