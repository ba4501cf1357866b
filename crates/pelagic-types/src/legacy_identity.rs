//! The signed fields of the identities of versions 0.2 and 0.3, which genesis files and registrations still hold.

use borsh::BorshSerialize;
use pelagic_dkg::Registration;
use serde::{Deserialize, Serialize};

use crate::bytes::{Bytes, Hash};
use crate::identity::PublicIdentity;

/// The encoded [`Registration`] of an encryption key that `keygen` made. Its signature covers the identity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitialKey(pub Bytes<208>);

/// The sequence number of an identity of version 0.3, and a range of epochs that no longer limits it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Validity {
    pub sequence: u64,
    pub first_epoch: u64,
    pub last_epoch: u64,
}

impl InitialKey {
    pub(crate) fn to_registration(self) -> Registration {
        borsh::from_slice(&self.0.0).expect("a registration has 208 bytes")
    }

    /// Returns the compressed encryption key.
    pub fn get_encryption_key(&self) -> Bytes<48> {
        Bytes(self.to_registration().encryption_key)
    }
}

impl PublicIdentity {
    /// Returns what the signature and the proof in `initial_key` are bound to. Version 0.2 signed only `transport_key`.
    pub(crate) fn compute_legacy_context(&self) -> [u8; 32] {
        match self.validity {
            Some(validity) => {
                Hash::compute_tagged(
                    "PELAGIC-IDENTITY-V1",
                    &(self, validity, &self.staker, self.genesis_hash),
                )
                .0
            }
            None => Hash::compute_tagged("PELAGIC-INITIAL-KEY-V1", &self.transport_key).0,
        }
    }
}

/// Signs `unsigned` as version 0.3 did.
#[cfg(any(test, feature = "test-support"))]
pub fn sign_legacy_identity(
    keys: &crate::identity::IdentityKeys,
    unsigned: PublicIdentity,
    validity: Validity,
) -> PublicIdentity {
    let (identity, rng) =
        (PublicIdentity { validity: Some(validity), ..unsigned }, &mut crate::test_support::create_rng());
    let key = pelagic_dkg::DecryptionKey::generate(rng);
    let registration =
        Registration::create(&identity.compute_legacy_context(), &key, &keys.authentication_key, rng);
    let encoded = crate::bytes::encode_value(&registration).try_into().expect("a registration has 208 bytes");
    PublicIdentity { initial_key: Some(InitialKey(Bytes(encoded))), ..identity }
}
