//! The names of erasable secrets.

use std::fmt;

use pelagic_dkg::DecryptionKey;

use crate::bytes::{Bytes, Hash};
use crate::identifiers::{CeremonyId, ControlLogId, LogPosition};
use crate::legacy_identity::Validity;

/// The content of every [`SecretName::RepairRecord`], so that a store can restore it from its name.
pub const REPAIR_RECORD_CONTENT: [u8; 32] = [1; 32];

/// The name of a secret in the [`crate::store::SecretStore`]. Each secret is a 32-byte scalar.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the variants' documentation names the fields")]
pub enum SecretName {
    /// The share of the sharing `root`, which `ceremony` produced.
    Share { ceremony: CeremonyId, root: Hash },
    /// The decryption key that was registered for an Open at this position.
    FreshKey(LogPosition),
    /// The decryption key that `keygen` of version 0.2 or 0.3 made. `prefix` starts its encryption key. `validity` is that of its
    /// identity; version 0.2 signed none.
    InitialKey { prefix: Bytes<8>, validity: Option<Validity> },
    /// The copy that version 0.2 made of an initial key which this ceremony named. It is erased like a fresh key.
    InheritedKey(CeremonyId),
    /// The secret from which the dealing of this genesis ceremony derives.
    DealerSeed(CeremonyId),
    /// Signs a founder's commits in the genesis log (M5).
    LaunchKey,
    /// The lowest ceremony that the authentication key may decrypt (M4). Only its name matters. It is among the secrets so
    /// that it is lost with them.
    Floor(CeremonyId),
    /// The member `index` has asked for a repair of its share from `ceremony` (S20). Only its name matters. It is among the
    /// secrets so that it is lost only with the key that lets this validator help.
    RepairRecord { ceremony: CeremonyId, index: u16 },
}

impl SecretName {
    /// Returns the name under which a driver stores the initial `key` of an identity that has `validity`.
    pub fn from_initial_key(key: &DecryptionKey, validity: Option<Validity>) -> Self {
        let prefix = Bytes(*key.get_encryption_key().first_chunk().expect("a point has 8 bytes"));
        Self::InitialKey { prefix, validity }
    }

    /// Parses the result of `to_string`.
    pub fn parse_name(name: &str) -> Option<Self> {
        let parse_position = |log: &str, index: &str| {
            Some(LogPosition { log: ControlLogId(log.parse().ok()?), index: index.parse().ok()? })
        };
        Some(match name.split('-').collect::<Vec<_>>()[..] {
            ["share", log, index, root] => {
                Self::Share { ceremony: parse_position(log, index)?, root: root.parse().ok()? }
            }
            ["fresh", log, index] => Self::FreshKey(parse_position(log, index)?),
            ["initial", prefix] => Self::InitialKey { prefix: prefix.parse().ok()?, validity: None },
            ["initial", prefix, sequence, first_epoch, last_epoch] => Self::InitialKey {
                prefix: prefix.parse().ok()?,
                validity: Some(Validity {
                    sequence: sequence.parse().ok()?,
                    first_epoch: first_epoch.parse().ok()?,
                    last_epoch: last_epoch.parse().ok()?,
                }),
            },
            ["inherited", log, index] => Self::InheritedKey(parse_position(log, index)?),
            ["seed", log, index] => Self::DealerSeed(parse_position(log, index)?),
            ["launch"] => Self::LaunchKey,
            ["floor", log, index] => Self::Floor(parse_position(log, index)?),
            ["repair", log, index, member] => {
                Self::RepairRecord { ceremony: parse_position(log, index)?, index: member.parse().ok()? }
            }
            _ => return None,
        })
    }
}

impl fmt::Display for SecretName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Share { ceremony, root } => write!(formatter, "share-{ceremony}-{root}"),
            Self::FreshKey(position) => write!(formatter, "fresh-{position}"),
            Self::InitialKey { prefix, validity: None } => write!(formatter, "initial-{prefix}"),
            Self::InitialKey { prefix, validity: Some(Validity { sequence, first_epoch, last_epoch }) } => {
                write!(formatter, "initial-{prefix}-{sequence}-{first_epoch}-{last_epoch}")
            }
            Self::InheritedKey(ceremony) => write!(formatter, "inherited-{ceremony}"),
            Self::DealerSeed(ceremony) => write!(formatter, "seed-{ceremony}"),
            Self::LaunchKey => write!(formatter, "launch"),
            Self::Floor(ceremony) => write!(formatter, "floor-{ceremony}"),
            Self::RepairRecord { ceremony, index } => write!(formatter, "repair-{ceremony}-{index}"),
        }
    }
}
