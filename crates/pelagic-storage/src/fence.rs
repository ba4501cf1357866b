//! `fence.json`, which keeps a validator from running on a data directory that is being moved or has been erased.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::files::{Disk, FileError, allow_missing, encode_json, read_json_file, replace_file_for_owner};

pub(crate) const FENCE_FILE: &str = "fence.json";

/// Why no validator may use a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Fence {
    /// Its content is whole, and one other host may have a copy.
    Sending {
        /// Names that host's directory, which has chosen it at random.
        transfer_id: u64,
    },
    /// Its content is an incomplete copy.
    Receiving {
        /// What the sender's fence will have. Version 0.4.0 wrote none.
        transfer_id: Option<u64>,
    },
    /// Another host has its content.
    Moved,
    /// Its content is no longer needed.
    Decommissioned,
}

impl Fence {
    /// Returns the path of the fence of the data directory `directory`.
    pub fn locate_file(directory: &Path) -> PathBuf {
        directory.join(FENCE_FILE)
    }

    /// Returns the fence of `directory`, if it has one.
    pub fn read_from(directory: &Path) -> Result<Option<Self>, FileError> {
        allow_missing(read_json_file(&Self::locate_file(directory)))
    }

    /// Durably fences `directory`. A validator that is using it stops.
    pub fn write_to(self, directory: &Path) -> Result<(), FileError> {
        replace_file_for_owner(&Self::locate_file(directory), &encode_json(&self))
    }

    /// Durably removes the fence of `directory`.
    pub fn remove_from(directory: &Path) -> Result<(), FileError> {
        Disk::REAL.delete_file(&Self::locate_file(directory))?;
        Disk::REAL.sync_directory(directory)
    }

    /// Returns what has happened, and what an operator can do.
    pub fn describe_state(self) -> &'static str {
        match self {
            Self::Sending { .. } => {
                "`pelagic migrate` has not finished; run it again with the same new host. To stay here or choose another, \
                 make sure that the new host has never run the validator, erase its copy with `pelagic decommission --force`, \
                 and delete fence.json"
            }
            Self::Receiving { .. } => {
                "it has an incomplete copy; run `pelagic migrate` on the old host again"
            }
            Self::Moved => "the validator has moved to another host; disable this service",
            Self::Decommissioned => "the validator was decommissioned; to let it return, delete fence.json",
        }
    }
}
