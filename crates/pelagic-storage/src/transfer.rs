//! Copies a whole data directory, and its list of erased secrets, as a tar stream.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use pelagic_crypto::sha256::Sha256;
use pelagic_types::bytes::{Bytes, Hash};
use serde::{Deserialize, Serialize};
use tar::{Archive, Builder, EntryType, GnuExtSparseHeader, GnuSparseHeader, Header};
use zeroize::Zeroizing;

use crate::data_files::{is_data_file, list_data_files};
use crate::erasure_record::ErasureRecord;
use crate::files::{
    BLOCK_SIZE, Disk, DiskFile, FileError, IoContext, TEMPORARY_SUFFIX, allow_missing, encode_json,
    read_json_file, update_origin,
};
use crate::format::Format;
use crate::secrets::{is_repair_record, replace_secret_file};
use crate::{BlobDirectory, HISTORY_DIRECTORY, Owner, RecordLocation, StorageError};

/// The last entry of a stream, without which a truncated one would look complete.
const TRANSFER_FILE: &str = "transfer-v1.json";
/// Far above the size of each file in `secrets/`. A longer one fails the verification.
const MAX_SECRET_SIZE: u64 = 1 << 20;
/// The files of the history that no peer supplies: its anchor, and those that identify the variants which it has served.
const LOCAL_HISTORY_NAMES: [&str; 4] = ["anchor.json", "digests-v1.bin", "originals-v1.bin", "variants"];
const READ_SIZE: usize = 256 * BLOCK_SIZE;

/// The content of [`TRANSFER_FILE`]. Version 0.4.0 writes only `transfer_id`.
#[derive(Serialize, Deserialize)]
struct TransferRecord {
    transfer_id: u64,
    /// The entries of the sender's list of erased secrets.
    #[serde(default)]
    erased_secrets: Vec<Hash>,
    /// The sender's result of [`Self::compute_digest`].
    digest: Option<Hash>,
}

impl TransferRecord {
    /// Hashes the other fields, and the result of `hash_file` for the path and the name of each other file of `directory`.
    fn compute_digest(
        &self,
        directory: &Path,
        mut hash_file: impl FnMut(&Path, &Path) -> Result<[u8; 32], FileError>,
    ) -> Result<Hash, FileError> {
        let mut hasher = Sha256::new().chain(encode_json(&(self.transfer_id, &self.erased_secrets)));
        for path in list_sent_files(directory)? {
            let name = path.strip_prefix(directory).expect("each file is below directory");
            let digest = hash_file(&path, name)?;
            hasher = hasher.chain(name.as_os_str().as_encoded_bytes()).chain([0]).chain(digest);
        }
        Ok(Bytes(hasher.finalize()))
    }
}

/// Omits the temporary files, which a start would delete.
fn list_sent_files(directory: &Path) -> Result<Vec<PathBuf>, FileError> {
    let mut paths = list_data_files(directory)?;
    paths
        .retain(|path| !path.ends_with(TRANSFER_FILE) && !path.to_string_lossy().ends_with(TEMPORARY_SUFFIX));
    Ok(paths)
}

/// Returns whether a validator fetches the corrupt parts of the file `name` from its peers, or does without them. Any blob
/// may be the only copy, since those of ended epochs are not backfilled.
fn is_replaceable(name: &Path) -> bool {
    name.strip_prefix(HISTORY_DIRECTORY)
        .is_ok_and(|name| !LOCAL_HISTORY_NAMES.iter().any(|local| name.starts_with(local)))
}

/// Hashes the size of a file and its blocks that are not all zeros, since two file systems may differ in its holes.
/// They come from the disk, and so does the next read.
fn compute_file_digest(path: &Path) -> Result<[u8; 32], FileError> {
    scan_file(path, DiskFile::read_exact_at, |_| {})
}

/// Like [`compute_file_digest`], with `read_at`. It passes the range of each hashed block to `visit_block`.
fn scan_file(
    path: &Path,
    read_at: impl Fn(&DiskFile, &mut [u8], u64) -> Result<(), FileError>,
    mut visit_block: impl FnMut(Range<u64>),
) -> Result<[u8; 32], FileError> {
    let file = Disk::REAL.open_for_reading(path)?;
    file.evict_cached_blocks(0..0);
    let (size, mut end) = (file.read_size()?, 0);
    let mut buffer = Zeroizing::new(vec![0; size.min(READ_SIZE as u64) as usize]);
    let mut hasher = Sha256::new().chain(size.to_be_bytes());
    while let Some(offset) = file.find_data(end)?.filter(|offset| *offset < size) {
        let start = offset - offset % BLOCK_SIZE as u64;
        end = size.min(start + buffer.len() as u64);
        let content = &mut buffer[..(end - start) as usize];
        read_at(&file, content, start)?;
        for (block, offset) in content.chunks(BLOCK_SIZE).zip((start..).step_by(BLOCK_SIZE)) {
            if block.iter().fold(0, |union, byte| union | byte) != 0 {
                hasher = hasher.chain(offset.to_be_bytes()).chain(block);
                visit_block(offset..offset + block.len() as u64);
            }
        }
    }
    file.evict_cached_blocks(0..0);
    Ok(hasher.finalize())
}

/// Reads the `extents` of `file`, from the last to the first, with zeros for its unreadable blocks.
struct DamagedFileReader {
    file: DiskFile,
    extents: Vec<Range<u64>>,
}

impl Read for DamagedFileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.extents.pop_if(|extent| extent.is_empty()).is_some() {}
        let Some(extent) = self.extents.last_mut() else { return Ok(0) };
        let size = (extent.end - extent.start).min(buffer.len() as u64);
        self.file
            .read_readable_blocks(&mut buffer[..size as usize], extent.start)
            .map_err(io::Error::other)?;
        extent.start += size;
        Ok(size as usize)
    }
}

/// Like [`send_file`], with holes for the unreadable blocks. `tar` builds a sparse entry only of a file that it reads itself.
fn send_damaged_file(
    builder: &mut Builder<impl Write>,
    path: &Path,
    name: &Path,
) -> Result<[u8; 32], FileError> {
    let (metadata, mut extents) = (path.metadata().add_context("read", path)?, Vec::<Range<u64>>::new());
    let digest = scan_file(
        path,
        |file, buffer, offset| file.read_readable_blocks(buffer, offset).map(drop),
        |block| match extents.last_mut() {
            Some(last) if last.end == block.start => last.end = block.end,
            _ => extents.push(block),
        },
    )?;
    // An empty extent marks the end of a trailing hole.
    if extents.last().is_none_or(|last| last.end < metadata.len()) {
        extents.push(metadata.len()..metadata.len());
    }
    let mut header = Header::new_gnu();
    header.set_metadata(&metadata);
    header.set_entry_type(EntryType::GNUSparse);
    header.set_size(extents.iter().map(|extent| extent.end - extent.start).sum());
    let mut unlisted = extents.iter();
    let mut list_extents = |entries: &mut [GnuSparseHeader]| {
        for (entry, extent) in entries.iter_mut().zip(&mut unlisted) {
            entry.set_offset(extent.start);
            entry.set_length(extent.end - extent.start);
        }
        unlisted.len() > 0
    };
    let (gnu_header, mut extensions) = (header.as_gnu_mut().expect("it is a GNU header"), Vec::<u8>::new());
    gnu_header.set_real_size(metadata.len());
    let mut is_extended = list_extents(&mut gnu_header.sparse);
    gnu_header.set_is_extended(is_extended);
    while is_extended {
        let mut extension = GnuExtSparseHeader::new();
        is_extended = list_extents(&mut extension.sparse);
        extension.set_is_extended(is_extended);
        extensions.extend(extension.as_bytes());
    }
    extents.reverse();
    let reader = DamagedFileReader { file: Disk::REAL.open_for_reading(path)?, extents };
    builder.append_data(&mut header, name, extensions.as_slice().chain(reader)).add_context("send", path)?;
    Ok(digest)
}

/// Appends the file at `path` as `name`, and returns its digest. If it [`is_replaceable`], its unreadable blocks become
/// zeros, which the validator finds by their checksums.
fn send_file(builder: &mut Builder<impl Write>, path: &Path, name: &Path) -> Result<[u8; 32], FileError> {
    match compute_file_digest(path) {
        Ok(digest) => builder.append_path_with_name(path, name).add_context("send", path).map(|()| digest),
        Err(error) if error.is_unreadable() && is_replaceable(name) => {
            tracing::warn!(%error, "sending zeros for the unreadable blocks; the validator repairs this file on the new host");
            send_damaged_file(builder, path, name)
        }
        Err(error) => Err(error),
    }
}

/// Reads each file of `directory` that [`write_archive`] cannot send in part. A validator may be using it.
pub fn verify_readability(directory: &Path) -> Result<(), FileError> {
    let mut paths = list_sent_files(directory)?;
    paths.retain(|path| !path.strip_prefix(directory).is_ok_and(is_replaceable));
    // The validator may delete or shorten a file meanwhile.
    let mut errors = paths.iter().filter_map(|path| compute_file_digest(path).err());
    errors.find(FileError::is_unreadable).map_or(Ok(()), Err)
}

/// Returns the validator to which `directory` belongs. Fails if a release that knows no fence can open it.
pub fn read_owner(directory: &Path) -> Result<Owner, StorageError> {
    let format = Format::read_from(&Disk::REAL, directory)?;
    let format = format.ok_or_else(|| StorageError::NotDataDirectory { path: directory.to_owned() })?;
    if format.precedes_fences() {
        let reason = "it has the format of a release that ignores fence.json, so both hosts could run; move it after the \
                      upgrade has converted it";
        return Err(FileError::invalid(directory, reason).into());
    }
    Ok(format.owner)
}

/// Verifies the checksum of each secret of `directory`. A validator may be using it.
pub fn verify_secrets(directory: &Path) -> Result<(), FileError> {
    read_secrets(directory).map(drop)
}

fn read_secrets(directory: &Path) -> Result<BTreeMap<String, Zeroizing<Vec<u8>>>, FileError> {
    let (files, mut secrets) = (BlobDirectory::new(&Disk::REAL, directory.join("secrets")), BTreeMap::new());
    let names = allow_missing(files.list_blobs(""))?.unwrap_or_default();
    // A start restores a corrupt repair record from its name.
    for name in names.into_iter().filter(|name| !is_repair_record(name)) {
        secrets.extend(files.read_blob(&name)?.map(|content| (name, Zeroizing::new(content))));
    }
    Ok(secrets)
}

/// Returns the bytes that the files of `directory` occupy, without their holes. A validator may be using it.
pub fn measure_allocated_size(directory: &Path) -> Result<u64, FileError> {
    let paths = list_data_files(directory)?;
    Ok(paths.iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum())
}

/// Returns the bytes that are free for the history of `directory`, which is most of its data.
pub fn measure_free_space(directory: &Path) -> Result<u64, FileError> {
    let usage =
        rustix::fs::statvfs(directory.join(HISTORY_DIRECTORY)).or_else(|_| rustix::fs::statvfs(directory));
    let usage = usage.map_err(io::Error::from).add_context("measure", directory)?;
    Ok(usage.f_bavail.saturating_mul(usage.f_frsize))
}

/// Returns the `transfer_id` of the last stream that `directory` has received to its end.
pub fn find_transfer_id(directory: &Path) -> Result<Option<u64>, FileError> {
    let record = allow_missing(read_json_file::<TransferRecord>(&directory.join(TRANSFER_FILE)))?;
    Ok(record.map(|record| record.transfer_id))
}

/// Writes the files of the locked `directory`, and the list of erased secrets at `locations`, to `output`.
pub fn write_archive(
    directory: &Path,
    locations: Vec<RecordLocation>,
    transfer_id: u64,
    output: impl Write,
) -> Result<(), StorageError> {
    let mut erasures = ErasureRecord::read_from(&Disk::REAL, read_owner(directory)?, locations)?;
    let mut builder = Builder::new(output);
    let record = TransferRecord { transfer_id, erased_secrets: erasures.list_entries(), digest: None };
    let digest = record.compute_digest(directory, |path, name| send_file(&mut builder, path, name))?;
    erasures.remove_floor()?;
    let content = encode_json(&TransferRecord { digest: Some(digest), ..record });
    let mut header = Header::new_gnu();
    header.set_size(content.len() as u64);
    header.set_mode(0o644);
    builder.append_data(&mut header, TRANSFER_FILE, &content[..]).add_context("send", directory)?;
    Ok(builder.into_inner().and_then(|mut output| output.flush()).add_context("send", directory)?)
}

/// Durably stores the stream of [`write_archive`] in the locked and empty `directory`, and verifies what the disk then has.
/// It adds the sender's erased secrets to the list at `locations`.
pub fn read_archive(
    input: impl Read,
    directory: &Path,
    locations: Vec<RecordLocation>,
) -> Result<(), StorageError> {
    unpack_files(input, directory)?;
    let record: TransferRecord = read_json_file(&directory.join(TRANSFER_FILE))?;
    let hash_file = |path: &Path, _: &Path| compute_file_digest(path);
    if record.digest.is_some() && record.digest != Some(record.compute_digest(directory, hash_file)?) {
        let reason =
            "the copy differs from the old host's files; check the channel, and both hosts' memory and disks";
        return Err(FileError::invalid(directory, reason).into());
    }
    let mut erasures = ErasureRecord::read_from(&Disk::REAL, read_owner(directory)?, locations)?;
    erasures.merge_received(&record.erased_secrets, &read_secrets(directory)?)?;
    // The copy is the only one from now on.
    Ok(update_origin(directory)?)
}

fn unpack_files(input: impl Read, directory: &Path) -> Result<(), FileError> {
    let mut archive = Archive::new(input);
    for entry in archive.entries().add_context("receive", directory)? {
        let mut entry = entry.add_context("receive", directory)?;
        let name = entry.path().add_context("receive", directory)?.into_owned();
        let is_file = matches!(entry.header().entry_type(), EntryType::Regular | EntryType::GNUSparse);
        // Any other name would prevent the erasure of a failed copy.
        if !is_file || !is_data_file(&name) {
            return Err(FileError::invalid(
                directory,
                format!("the stream has the unexpected entry {name:?}"),
            ));
        }
        let path = directory.join(&name);
        Disk::REAL.create_directory(path.parent().expect("it is below directory"))?;
        if name.starts_with("secrets") {
            // Any other write could leave it in a free block after a power loss.
            let mut content = Zeroizing::new(vec![0; entry.size().min(MAX_SECRET_SIZE) as usize]);
            entry.read_exact(&mut content).add_context("receive", &path)?;
            replace_secret_file(&Disk::REAL, &path, &content)?;
        } else {
            entry.unpack(&path).and_then(|_| File::open(&path)?.sync_all()).add_context("receive", &path)?;
            Disk::REAL.sync_parent_directory(&path)?;
        }
        if name == Path::new(TRANSFER_FILE) {
            return Ok(());
        }
    }
    Err(FileError::invalid(directory, "the stream from the old host has ended early"))
}
