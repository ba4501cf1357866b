//! The storage that a driver provides.

use std::io::{self, SeekFrom};

use pelagic_certificate::Certificate;
use pelagic_segment::{SegmentFile, SegmentStore};
use zeroize::Zeroizing;

/// Public files and certificate history. Names match `[a-z0-9-]+`; each namespace is separate.
///
/// The validator calls it only in `Validator::new` and in `Job::run`. An error stops the node,
/// unless it reports a corrupt blob, which is fetched again.
/// The provided methods hold a whole blob in memory, so a store on a disk overrides them.
pub trait Store: Send + Sync {
    /// Returns the blob `name`. A checksum mismatch is an error of the kind `InvalidData`, never a result.
    fn read_blob(&self, name: &str) -> io::Result<Option<Vec<u8>>>;
    /// Creates or replaces the blob `name` atomically. It is durable on return.
    fn write_blob(&self, name: &str, contents: &[u8]) -> io::Result<()>;
    /// Returns `size` bytes of the blob `name` from `start`. It may skip the checksum, so the caller verifies them.
    /// A range outside the blob is an error of the kind `InvalidData`.
    fn read_blob_range(&self, name: &str, start: SeekFrom, size: usize) -> io::Result<Option<Vec<u8>>> {
        let Some(blob) = self.read_blob(name)? else { return Ok(None) };
        let offset = locate_range(blob.len() as u64, start, size).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Some(blob[offset as usize..][..size].to_vec()))
    }
    /// Like [`Self::write_blob`], for the concatenation of `parts`.
    fn write_blob_parts(&self, name: &str, parts: &mut dyn Iterator<Item = Vec<u8>>) -> io::Result<()> {
        self.write_blob(name, &parts.flatten().collect::<Vec<u8>>())
    }
    /// Deletes the blob `name` if it exists.
    fn delete_blob(&self, name: &str) -> io::Result<()>;
    /// Returns the names of the blobs that start with `prefix`, in any order.
    fn list_blobs(&self, prefix: &str) -> io::Result<Vec<String>>;

    /// Returns up to `limit` encoded final certificates, contiguous from `from_height`.
    fn read_history(&self, from_height: u64, limit: usize) -> io::Result<Vec<Vec<u8>>>;
    /// See [`SegmentStore::list_lost_variants`].
    fn list_lost_variants(&self, _certificates: &[Certificate]) -> io::Result<Vec<Certificate>> {
        Ok(Vec::new())
    }
}

/// The store with its secrets. Within the validator, only the `safety` module uses those.
pub trait SecretStore: Store {
    /// Returns every secret with its name.
    fn read_secrets(&self) -> io::Result<Vec<(String, Zeroizing<Vec<u8>>)>>;
    /// Stores a secret in its own file, which only the owner can read. It is durable on return.
    fn write_secret(&self, name: &str, contents: &[u8]) -> io::Result<()>;
    /// Overwrites and deletes the secret `name` if it exists. The erasure is durable on return.
    fn erase_secret(&self, name: &str) -> io::Result<()>;
    /// Like [`Self::erase_secret`] for each of `names`, in order. A store may share syncs between them.
    fn erase_secrets(&self, names: &[&str]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.erase_secret(name))
    }
    /// Returns whether a record that outlasts a rollback of the store shows that this secret has been erased.
    fn has_erased_secret(&self, _name: &str, _contents: &[u8]) -> bool {
        false
    }
}

/// The history of a store, whose seals and variants are the blobs that [`SegmentFile`] names.
pub struct StoredSegments<'a>(pub &'a dyn Store);

impl SegmentStore for StoredSegments<'_> {
    fn visit_records(
        &self,
        from_height: u64,
        limit: usize,
        visit: &mut dyn FnMut(&[u8]),
    ) -> io::Result<usize> {
        Ok(self.0.read_history(from_height, limit)?.iter().map(|record| visit(record)).count())
    }

    fn list_lost_variants(&self, certificates: &[Certificate]) -> io::Result<Vec<Certificate>> {
        self.0.list_lost_variants(certificates)
    }

    fn read_file(&self, file: SegmentFile) -> io::Result<Option<Vec<u8>>> {
        read_intact_blob(self.0, &file.to_string())
    }

    fn write_file(&self, file: SegmentFile, contents: &[u8]) -> io::Result<()> {
        self.0.write_blob(&file.to_string(), contents)
    }
}

/// Returns the offset of `start` in a blob of `blob_size` bytes, if `size` bytes follow it.
pub fn locate_range(blob_size: u64, start: SeekFrom, size: usize) -> Option<u64> {
    let offset = match start {
        SeekFrom::Start(offset) => offset,
        SeekFrom::Current(offset) => offset.try_into().ok()?,
        SeekFrom::End(offset) => blob_size.checked_add_signed(offset)?,
    };
    (offset.checked_add(size as u64)? <= blob_size).then_some(offset)
}

/// Like [`Store::read_blob`], but treats a corrupt blob as missing.
pub fn read_intact_blob(store: &dyn Store, name: &str) -> io::Result<Option<Vec<u8>>> {
    Ok(tolerate_error(store.read_blob(name), io::ErrorKind::InvalidData)?.flatten())
}

/// Returns the final certificate of `height`, unless the history lacks it.
pub fn read_stored_certificate(store: &dyn Store, height: u64) -> io::Result<Option<Certificate>> {
    Ok(store.read_history(height, 1)?.first().and_then(|encoded| Certificate::decode(encoded).ok()))
}

/// Turns an error of this `kind` into `None`.
pub fn tolerate_error<T>(result: io::Result<T>, kind: io::ErrorKind) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == kind { Ok(None) } else { Err(error) })
}
