//! What peers tell each other in the handshake, whatever their wire versions.

use std::fmt;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_types::identifiers::PeerId;
use pelagic_types::membership_proof::MembershipProof;

/// The version of the handshake alone. It does not change with the wire version, so that nodes of different
/// wire versions can still authenticate each other and exchange an [`Announcement`].
pub(crate) const HANDSHAKE_VERSION: u8 = 3;
const MAX_SOFTWARE_VERSION_LENGTH: usize = 32;

/// The versions of a binary. It is displayed as in `pelagic --version`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    /// The version of the peer messages. Nodes exchange messages only if theirs are equal.
    pub wire: u32,
    /// The release, such as `0.2.0`.
    pub software: String,
}

impl Version {
    /// Returns this release with the wire version `wire`.
    pub fn new(wire: u32) -> Self {
        Self { wire, software: env!("CARGO_PKG_VERSION").into() }
    }

    /// Parses the displayed form.
    pub fn parse(text: &str) -> Option<Self> {
        let (software, wire) = text.strip_suffix(')')?.split_once(" (wire version ")?;
        Some(Self { wire: wire.parse().ok()?, software: software.into() })
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (wire version {})", self.software, self.wire)
    }
}

/// The payload of each side's authenticated handshake message. Later releases may only append fields.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The sender's binary.
    pub version: Version,
    /// The height at which the sender will switch to a binary with a higher wire version.
    pub upgrade_height: Option<u64>,
    /// The SHA-256 of the group public key in the sender's trust anchor.
    pub group_key_hash: Option<[u8; 32]>,
    /// The sender's highest final certificate. It is sent only to a peer with a lower wire version.
    pub final_certificate: Option<Vec<u8>>,
    /// Random at each start. It distinguishes two processes with the same identity.
    pub instance_id: u64,
    /// Places the sender in the committee of `final_certificate`. Wire versions below 5 omit the field.
    #[borsh(deserialize_with = "deserialize_appended_option")]
    pub membership_proof: Option<Box<MembershipProof>>,
    /// The URL of the sender's client API, and its unverified signature. Wire versions below 7 omit the field.
    #[borsh(deserialize_with = "deserialize_appended_option")]
    pub client_url: Option<Box<(String, [u8; 48])>>,
    /// The sender's unverified signature on its public keys. Only a probe has it, and none of a wire version below 9.
    #[borsh(deserialize_with = "deserialize_appended_option")]
    pub key_proof: Option<Box<[u8; 48]>>,
    /// The encoded proof of the group key. Only a dialer sends it, to a peer with a lower wire version and no anchor.
    #[borsh(deserialize_with = "deserialize_appended_option")]
    pub genesis_seal: Option<Vec<u8>>,
}

/// The unverified certificate that an authenticated peer has announced.
pub struct AnnouncedCertificate {
    /// The sender.
    pub peer_id: PeerId,
    /// Whether this node neither admits nor dialed the peer. A non-member's key costs nothing to make.
    pub is_from_non_member: bool,
    /// The encoded final certificate.
    pub encoded: Vec<u8>,
    /// Present only if the peer has a higher wire version.
    pub membership_proof: Option<Box<MembershipProof>>,
    /// See [`Announcement::genesis_seal`].
    pub genesis_seal: Option<Vec<u8>>,
}

/// Decodes an option, which is also `None` at the end of `reader`.
fn deserialize_appended_option<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Option<T>> {
    Option::deserialize_reader(&mut reader.chain(&[0][..]))
}

impl Announcement {
    /// Decodes a prefix of `bytes`.
    pub(crate) fn decode(mut bytes: &[u8]) -> Option<Self> {
        Self::deserialize(&mut bytes).ok().filter(|announcement| {
            let software = &announcement.version.software;
            software.len() <= MAX_SOFTWARE_VERSION_LENGTH
                && software.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".+-".contains(&byte))
        })
    }
}
