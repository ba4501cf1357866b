//! Which file systems keep a secret across a reboot, and which erase one that is overwritten
//! (`journal/design/erasable-storage.md`).

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{
    AtFlags, CWD, FsWord, IFlags, StatxAttributes, StatxFlags, ioctl_getflags, major, minor, statx,
};

use crate::files::{FileError, IoContext, TEMPORARY_SUFFIX, delete_file};
use crate::{NodeConfig, NodeError};

const EXT4_MAGIC: FsWord = 0xef53;
const XFS_MAGIC: FsWord = 0x5846_5342;
/// A reboot or the replacement of a container discards these.
const VOLATILE_FILE_SYSTEMS: [(FsWord, &str); 3] =
    [(0x0102_1994, "tmpfs"), (0x8584_58f6, "ramfs"), (0x794c_7630, "overlayfs")];
/// Only for the message: every file system but ext4 and XFS is refused.
const COPY_ON_WRITE_FILE_SYSTEMS: [(FsWord, &str); 5] = [
    (0x9123_683e, "Btrfs"),
    (0x2fc1_2fc1, "ZFS"),
    (0xca45_1a4e, "bcachefs"),
    (0xf2f5_2010, "F2FS"),
    (0x3434, "NILFS"),
];
/// `FS_INLINE_DATA_FL`: the content is in the inode, which the journal copies.
const INLINE_DATA_FLAG: IFlags = IFlags::from_bits_retain(0x1000_0000);

/// Refuses a `data_directory` that a reboot or the replacement of a container discards, wholly or in part.
pub(crate) fn refuse_volatile_storage(config: &NodeConfig) -> Result<(), NodeError> {
    if config.is_disposable() {
        return Ok(());
    }
    let paths = ["", "secrets", "blobs", "rosters", "history"].map(|name| config.data_directory.join(name));
    for path in paths.into_iter().filter(|path| path.exists()) {
        if let Some(file_system) = find_volatile_file_system(&path)? {
            return Err(NodeError::VolatileStorage { path, file_system });
        }
    }
    Ok(())
}

/// Refuses the `secrets/` of the open data directory, unless overwriting a file there erases its content, or the
/// secrets are wrapped.
pub(crate) fn refuse_unerasable_storage(config: &NodeConfig) -> Result<(), NodeError> {
    if config.is_disposable() || !(config.wrapping_key_command.is_empty() || config.unwrap_secrets) {
        return Ok(());
    }
    let path = config.data_directory.join("secrets");
    // Before the first start, it will be on the file system of its nearest ancestor.
    let existing = path.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(Path::new("."));
    match describe_unerasable_storage(existing)? {
        Some(storage) => Err(NodeError::UnerasableStorage { path, storage }),
        None => Ok(()),
    }
}

/// Returns the type of the file system of `path`, if a reboot or the replacement of a container discards it.
pub(super) fn find_volatile_file_system(path: &Path) -> Result<Option<&'static str>, FileError> {
    Ok(find_name(&VOLATILE_FILE_SYSTEMS, read_magic(path)?))
}

/// Returns whether `path` is a mount point. Linux says so from version 5.8.
pub(super) fn is_mount_point(path: &Path) -> Result<bool, FileError> {
    let status = statx(CWD, path, AtFlags::empty(), StatxFlags::empty()).map_err(io::Error::from);
    Ok(status.add_context("read", path)?.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

fn describe_unerasable_storage(directory: &Path) -> Result<Option<String>, FileError> {
    Ok(match read_magic(directory)? {
        XFS_MAGIC => None,
        EXT4_MAGIC => find_journaling_feature(directory)?.map(|feature| format!("ext4 with {feature}")),
        magic => Some(match find_name(&COPY_ON_WRITE_FILE_SYSTEMS, magic) {
            Some(name) => format!("the copy-on-write file system {name}"),
            None => format!("a file system of type {magic:#x}, which is not known to write in place"),
        }),
    })
}

/// Returns the feature by which ext4 would copy a small file of `directory` into its journal.
fn find_journaling_feature(directory: &Path) -> Result<Option<&'static str>, FileError> {
    let path = directory.join(format!("probe{TEMPORARY_SUFFIX}"));
    let inspect_new_file = || -> io::Result<_> {
        let mut file = File::create(&path)?;
        file.write_all(&[0])?;
        Ok((ioctl_getflags(&file)?, file.metadata()?.dev()))
    };
    let (flags, device) = inspect_new_file().add_context("inspect", &path)?;
    delete_file(&path)?;
    let features = [
        ("inline_data", flags.contains(INLINE_DATA_FLAG)),
        ("`chattr +j`", flags.contains(IFlags::JOURNALING)),
        ("data=journal", read_ext4_options(device).is_some_and(|options| options.contains("data=journal"))),
    ];
    Ok(features.into_iter().find_map(|(name, is_enabled)| is_enabled.then_some(name)))
}

/// Unlike `/proc/mounts`, this file includes the defaults that the superblock sets. A sandbox may hide it.
fn read_ext4_options(device: u64) -> Option<String> {
    let link = fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
    fs::read_to_string(Path::new("/proc/fs/ext4").join(link.file_name()?).join("options")).ok()
}

fn read_magic(path: &Path) -> Result<FsWord, FileError> {
    Ok(rustix::fs::statfs(path).map_err(io::Error::from).add_context("read", path)?.f_type)
}

fn find_name(file_systems: &[(FsWord, &'static str)], magic: FsWord) -> Option<&'static str> {
    file_systems.iter().find(|(known_magic, _)| *known_magic == magic).map(|(_, name)| *name)
}
