//! Why a node does not start, or stops.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use pelagic_history::HistoryError;
use pelagic_protocol::{PeerId, StartError};
use pelagic_storage::StorageError;

use crate::files::FileError;

/// Why a node does not start, or stops.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum NodeError {
    #[error("the configuration is invalid: {0}")]
    Config(String),
    #[error("`{key}`: {cause}")]
    ConfiguredFile { key: &'static str, cause: FileError },
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error(transparent)]
    Start(#[from] StartError),
    #[error("storage failed: {0}")]
    Storage(io::Error),
    #[error(transparent)]
    DataDirectory(#[from] StorageError),
    #[error(
        "the journal has a final certificate, but no copy of the trust anchor is left; restore anchor_file {} from another validator or the chain's published anchor",
        path.display()
    )]
    MissingAnchor { path: PathBuf },
    #[error(
        "anchor_file {} is missing, and this node takes no part in the genesis, because genesis_file does not list it with a launch key that it holds. For a running chain, copy the trust anchor from a source that you trust; for a new one, run `pelagic keygen --reuse-keys --founder`, and put the new public identity in genesis_file",
        path.display()
    )]
    AnchorRequired { path: PathBuf },
    #[error(
        "anchor_file {} is missing, and former founders could forge the group key of a genesis of version {version}. For a running chain, copy the trust anchor from a source that you trust; only if its genesis ceremony has not ended, start with --finish-genesis",
        path.display()
    )]
    LegacyGenesis { path: PathBuf, version: u32 },
    #[error(
        "{} is on {file_system}, so a reboot or a new container would lose this validator's share and votes; move data_directory to a disk or volume. Only for a network whose group key may be lost, set allow_volatile_storage = true or PELAGIC_ALLOW_VOLATILE_STORAGE=1",
        path.display()
    )]
    VolatileStorage { path: PathBuf, file_system: &'static str },
    #[error(
        "{} is on {storage}, where overwriting a file does not erase it, so old shares would stay on the disk; move that directory to ext4 or XFS, or set wrapping_key_command. Only for a network whose group key may leak, set allow_volatile_storage = true or PELAGIC_ALLOW_VOLATILE_STORAGE=1",
        path.display()
    )]
    UnerasableStorage { path: PathBuf, storage: String },
    #[error(
        "this host has swap, which would keep erased shares, and this process cannot lock its memory; raise its hard limit on locked memory (`ulimit -Hl unlimited`, systemd's LimitMEMLOCK=infinity, Docker's `--ulimit memlock=-1`), set its cgroup's memory.swap.max to 0, or run `swapoff --all`. Only for a network whose group key may leak, set allow_volatile_storage = true or PELAGIC_ALLOW_VOLATILE_STORAGE=1"
    )]
    SwappableMemory,
    #[error(
        "the list of erased secrets, which protects against a restored data_directory, needs a writable and persistent directory, but {} (of identity_file) and {} (the parent of data_directory) are read-only or volatile; make data_directory a subdirectory of a volume",
        directories[0].display(),
        directories[1].display()
    )]
    NoErasureRecord { directories: [PathBuf; 2] },
    #[error("cannot listen on `{key}` {address}: {cause}")]
    Listen { key: &'static str, address: SocketAddr, cause: io::Error },
    #[error(
        "the limit on open files is {file_limit}, but {member_count} members require {required}; raise `ulimit -Hn`"
    )]
    FileLimit { file_limit: usize, member_count: usize, required: usize },
    #[error(
        "another process with this identity_file answers at this validator's address {address}, so this one refuses to sign; run only one"
    )]
    DuplicateIdentity { address: String },
    #[error(
        "peer {peer} is connected to an older process with this identity_file, so this one stops before it can take that one's share; run only one"
    )]
    OlderDuplicate { peer: PeerId },
    /// The caller must replace the process with `binary`.
    #[error("upgrade_height {height} is final, so upgrade_binary {} must run instead", binary.display())]
    UpgradeRequired { height: u64, binary: PathBuf, config: crate::AcceptedConfig },
    #[error(
        "this node has no final certificate at or above upgrade_height {height}, so data_directory is not converted; restart the preceding release, which switches once that height is final. If the others have already switched, remove upgrade_height and upgrade_binary instead"
    )]
    UpgradeUnconfirmed { height: u64 },
    #[error("cannot {operation}: {cause}")]
    System { operation: &'static str, cause: io::Error },
}

impl NodeError {
    /// Returns a function that attributes an error to the configuration key `key`.
    pub(crate) fn attribute_to_key(key: &'static str) -> impl Fn(FileError) -> Self {
        move |cause| Self::ConfiguredFile { key, cause }
    }

    /// Returns a function that attributes an error to `operation`.
    pub(crate) fn attribute_to_operation(operation: &'static str) -> impl Fn(io::Error) -> Self {
        move |cause| Self::System { operation, cause }
    }
}
