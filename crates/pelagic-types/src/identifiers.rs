//! Names of heights, views, control logs, instances of agreement and peers.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::Certificate;
use serde::{Deserialize, Serialize};

use super::bytes::{Bytes, Hash, HexError};

/// Defines an integer newtype. Its arithmetic saturates, because peers choose some of the operands.
macro_rules! define_counter {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub struct $name(pub $integer);

        impl Add<$integer> for $name {
            type Output = Self;

            fn add(self, offset: $integer) -> Self {
                Self(self.0.saturating_add(offset))
            }
        }

        impl Sub<$integer> for $name {
            type Output = Self;

            fn sub(self, offset: $integer) -> Self {
                Self(self.0.saturating_sub(offset))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_counter! {
    /// The height of a block.
    Height(u64)
}

define_counter! {
    /// An attempt at one instance of agreement.
    View(u32)
}

define_counter! {
    /// Names a control log and the committee that keeps it. Log 0 runs the genesis ceremony, and the committee of
    /// epoch `e` keeps log `e + 1`.
    ControlLogId(u64)
}

impl Height {
    /// Returns the height of `certificate`.
    pub fn from_certificate(certificate: &Certificate) -> Self {
        Self(certificate.body.height)
    }
}

impl ControlLogId {
    /// The log of the genesis ceremony.
    pub const GENESIS: Self = Self(0);

    /// Returns the log that the committee of `epoch` keeps.
    pub fn from_epoch(epoch: u64) -> Self {
        Self(epoch) + 1
    }

    /// Returns the epoch whose committee keeps this log.
    pub fn get_epoch(self) -> Option<u64> {
        self.0.checked_sub(1)
    }
}

/// Entry `index` of control log `log`.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct LogPosition {
    pub log: ControlLogId,
    pub index: u32,
}

/// Names a ceremony by the position of its Open. In version 0.1, `index` counted the earlier Opens of the log.
pub type CeremonyId = LogPosition;

impl fmt::Display for LogPosition {
    /// Pads with zeros, so that file names sort in log order.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:012}-{:04}", self.log.0, self.index)
    }
}

/// What one set of collectors serves: a height on any fork, or a log entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the type's documentation names the variants")]
pub enum Position {
    Height(Height),
    Entry(LogPosition),
}

/// Names one instance of agreement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum InstanceId {
    /// The block at `height` on `parent`. `parent` is zero at the first height, which has one instance.
    Block { height: Height, parent: Hash },
    /// A control log entry.
    Entry(LogPosition),
}

impl InstanceId {
    /// Returns the height or log position.
    pub fn get_position(&self) -> Position {
        match *self {
            Self::Block { height, .. } => Position::Height(height),
            Self::Entry(position) => Position::Entry(position),
        }
    }
}

/// A peer's X25519 transport public key.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(from = "Bytes<32>", into = "Bytes<32>")]
pub struct PeerId(pub [u8; 32]);

impl Ord for PeerId {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        Bytes(self.0).cmp(&Bytes(other.0))
    }
}

impl PartialOrd for PeerId {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl From<Bytes<32>> for PeerId {
    fn from(bytes: Bytes<32>) -> Self {
        Self(bytes.0)
    }
}

impl From<PeerId> for Bytes<32> {
    fn from(peer: PeerId) -> Self {
        Self(peer.0)
    }
}

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Bytes(self.0).fmt(formatter)
    }
}

impl fmt::Debug for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Bytes(self.0).fmt(formatter)
    }
}

impl FromStr for LogPosition {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (log, index) = text.split_once('-').unwrap_or((text, ""));
        Ok(Self { log: ControlLogId(log.parse()?), index: index.parse()? })
    }
}

impl FromStr for PeerId {
    type Err = HexError;

    fn from_str(text: &str) -> Result<Self, HexError> {
        text.parse::<Bytes<32>>().map(Self::from)
    }
}
