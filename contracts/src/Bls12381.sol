// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title BLS signatures in G1 on the EIP-2537 precompiles
/// @dev Points are in EIP-2537 encoding: 128 bytes in G1 and 256 bytes in G2.
library Bls12381 {
    uint160 private constant SHA256 = 0x02;
    uint160 private constant MODEXP = 0x05;
    uint160 private constant G1_ADD = 0x0b;
    uint160 private constant G1_MSM = 0x0c;
    uint160 private constant PAIRING_CHECK = 0x0f;
    uint160 private constant MAP_FP_TO_G1 = 0x10;

    /// @dev The ciphersuite followed by its length: the 44 bytes of `DST_prime` in RFC 9380.
    bytes32 private constant DST_PRIME_HEAD = "BLS_SIG_BLS12381G1_XMD:SHA-256_S";
    bytes32 private constant DST_PRIME_TAIL = "SWU_RO_NUL_\x2b";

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
    error PrecompileUnavailable(uint160 precompile);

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

    /// @dev `hash_to_curve` of RFC 9380. Assembly avoids the allocations and copies of ten
    /// precompile calls; `journal/design/solidity-verifier.md` has the figures.
    function hashToCurve(bytes32 message) internal view returns (bytes memory point) {
        point = new bytes(128);
        // solhint-disable-next-line no-inline-assembly
        assembly ("memory-safe") {
            // No input makes these precompiles fail, so a failure means that gas ran out.
            function callChecked(precompile, input, inputSize, output, outputSize) {
                if iszero(staticcall(gas(), precompile, input, inputSize, output, outputSize)) {
                    revert(0, 0)
                }
            }
            // Returns SHA-256 of the `size` bytes at `input`, then `index`, then `DST_prime`.
            function hashBlock(input, size, index) -> digest {
                let end := add(input, size)
                mstore8(end, index)
                mstore(add(end, 1), DST_PRIME_HEAD)
                mstore(add(end, 33), DST_PRIME_TAIL)
                callChecked(SHA256, input, add(size, 45), 0, 32)
                digest := mload(0)
            }
            // Writes to `output` the image of the 512-bit integer `high || low` modulo p.
            function mapToCurve(buffer, high, low, output) {
                // Lengths of base, exponent and modulus, then their values. The exponent is 1.
                mstore(buffer, 64)
                mstore(add(buffer, 32), 32)
                mstore(add(buffer, 64), 64)
                mstore(add(buffer, 96), high)
                mstore(add(buffer, 128), low)
                mstore(add(buffer, 160), 1)
                mstore(add(buffer, 192), MODULUS_HIGH)
                mstore(add(buffer, 224), MODULUS_LOW)
                callChecked(MODEXP, buffer, 256, output, 64)
                callChecked(MAP_FP_TO_G1, output, 64, output, 128)
            }

            // Unallocated memory: a 256-byte input buffer, then the two mapped points.
            let buffer := mload(0x40)
            let points := add(buffer, 256)
            // `expand_message_xmd` for 128 bytes: b0 hashes 64 zero bytes, the message and 128.
            mstore(buffer, 0)
            mstore(add(buffer, 32), 0)
            mstore(add(buffer, 64), message)
            mstore(add(buffer, 96), shl(240, 128))
            let b0 := hashBlock(buffer, 98, 0)
            let low := 0
            for { let index := 0 } lt(index, 4) { index := add(index, 2) } {
                mstore(buffer, xor(b0, low))
                let high := hashBlock(buffer, 32, add(index, 1))
                mstore(buffer, xor(b0, high))
                low := hashBlock(buffer, 32, add(index, 2))
                mapToCurve(buffer, high, low, add(points, mul(index, 64)))
            }
            callChecked(G1_ADD, points, 256, add(point, 32), 128)
        }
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

    function callPrecompile(
        uint160 precompile,
        bytes memory input
    ) private view returns (bytes memory) {
        (bool hasSucceeded, bytes memory output) = address(precompile).staticcall(input);
        if (!hasSucceeded) revert InvalidPoint();
        // A call to an address without code succeeds and returns nothing.
        if (output.length == 0) revert PrecompileUnavailable(precompile);
        return output;
    }
}
