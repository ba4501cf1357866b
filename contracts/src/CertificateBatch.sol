// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {PelagicLightClient} from "./PelagicLightClient.sol";

/// @title Records several certificates in one transaction
/// @notice It is creation code that leaves no contract. So it needs no deployment, and serves the
/// light clients of every release, which cannot be upgraded.
contract CertificateBatch {
    /// @param submissions The arguments of each `submitCertificate`.
    constructor(PelagicLightClient lightClient, bytes[2][] memory submissions) {
        for (uint256 index = 0; index < submissions.length; ++index) {
            lightClient.submitCertificate(submissions[index][0], submissions[index][1]);
        }
        // solhint-disable-next-line no-inline-assembly
        assembly ("memory-safe") {
            return(0, 0)
        }
    }
}
