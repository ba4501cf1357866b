//! The data directory of a validator.
//!
//! | path | content |
//! | --- | --- |
//! | `format.json`, `format-copy.json` | the version of everything below, and whose directory it is; written last |
//! | `journal-0`, `journal-1` | the signing state; see [`Journal`] |
//! | `blobs/`, `secrets/` | the files of the protocol's `Store` |
//! | `rosters/` | the rosters that the chain node has submitted |
//! | `anchor.json`, `history/` | the trust anchor and the final certificates, once the group key exists |
//! | `upgrade-v1.json` | the last scheduled upgrade; see [`UpgradeRecord`] |
//! | `fence.json` | only while no validator may use the directory; see [`Fence`] |
//! | `transfer-v1.json` | the identifier of the move that filled the directory; see [`transfer`] |
//!
//! [`data_files`] has the name of every file.
//!
//! A process holds an exclusive lock on the directory for as long as it uses it.

mod anchors;
mod blobs;
mod data_directory;
pub mod data_files;
mod erasure_record;
mod error;
mod fence;
pub mod files;
pub mod first_start;
mod format;
pub mod identity_file;
pub mod initial_key;
mod initial_key_files;
mod journal;
mod overflow;
mod secrets;
mod stopped_node;
pub mod transfer;
mod upgrade_record;

pub use anchors::select_anchor;
pub use blobs::BlobDirectory;
pub use data_directory::DataDirectory;
pub use erasure_record::RecordLocation;
pub use error::StorageError;
pub use fence::Fence;
pub use format::Owner;
pub use journal::Journal;
pub use secrets::{KeyVault, Wrapping, WrappingKey, WrappingKeys};
pub use stopped_node::StoppedNode;
pub use upgrade_record::UpgradeRecord;

/// The subdirectory of a data directory that holds the history.
pub const HISTORY_DIRECTORY: &str = "history";
