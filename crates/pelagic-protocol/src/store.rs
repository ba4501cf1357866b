//! The storage that a driver provides.

use std::io::{self, Read};

use zeroize::Zeroizing;

/// Files and certificate history. Names match `[a-z0-9-]+`; each namespace is separate.
///
/// The validator calls it only in [`crate::Validator::new`] and in [`crate::Job::run`]. Any error stops the node.
/// The provided methods hold a whole blob in memory, so a store on a disk overrides them.
pub trait Store: Send + Sync {
    /// Returns the blob `name`. A checksum mismatch is an error, never a result.
    fn read_blob(&self, name: &str) -> io::Result<Option<Vec<u8>>>;
    /// Creates or replaces the blob `name` atomically. It is durable on return.
    fn write_blob(&self, name: &str, contents: &[u8]) -> io::Result<()>;
    /// Like [`Self::read_blob`], but streams the blob to `decode` and returns whether it exists. The checksum is
    /// verified afterward, so the caller must discard the output of `decode` on an error.
    fn stream_blob(
        &self,
        name: &str,
        decode: &mut dyn FnMut(&mut dyn Read) -> io::Result<()>,
    ) -> io::Result<bool> {
        self.read_blob(name)?.map_or(Ok(false), |contents| decode(&mut contents.as_slice()).map(|()| true))
    }
    /// Like [`Self::write_blob`], for the concatenation of `parts`. `size_hint` estimates its size in bytes.
    fn write_blob_parts(
        &self,
        name: &str,
        size_hint: usize,
        parts: &mut dyn Iterator<Item = Vec<u8>>,
    ) -> io::Result<()> {
        let mut contents = Vec::with_capacity(size_hint);
        parts.for_each(|part| contents.extend(part));
        self.write_blob(name, &contents)
    }
    /// Deletes the blob `name` if it exists.
    fn delete_blob(&self, name: &str) -> io::Result<()>;
    /// Returns the names of the blobs that start with `prefix`, in any order.
    fn list_blobs(&self, prefix: &str) -> io::Result<Vec<String>>;

    /// Returns every secret with its name.
    fn read_secrets(&self) -> io::Result<Vec<(String, Zeroizing<Vec<u8>>)>>;
    /// Stores a secret in its own file, which only the owner can read. It is durable on return.
    fn write_secret(&self, name: &str, contents: &[u8]) -> io::Result<()>;
    /// Overwrites and deletes the secret `name` if it exists. The erasure is durable on return.
    fn erase_secret(&self, name: &str) -> io::Result<()>;

    /// Returns up to `limit` encoded final certificates, contiguous from `from_height`.
    fn read_history(&self, from_height: u64, limit: usize) -> io::Result<Vec<Vec<u8>>>;
}
