//! Access around unreadable blocks.

use std::io;

use rustix::io::Errno;

use crate::{BLOCK_SIZE, DiskFile, FileError};

/// Returns whether a read failed because of a bad sector, or a checksum of the storage layer.
pub fn is_unreadable(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ | Errno::NODATA))
}

impl FileError {
    /// Returns whether [`is_unreadable`] holds for the cause.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if is_unreadable(cause))
    }

    /// Converts the error of a read into [`Self::Invalid`] if [`is_unreadable`] holds for it.
    pub fn classify_read_error(self) -> Self {
        match self {
            Self::Io { path, cause, .. } if is_unreadable(&cause) => {
                Self::invalid(&path, format!("it is unreadable: {cause}"))
            }
            error => error,
        }
    }
}

impl DiskFile {
    /// Fills `buffer` from `offset`, with zeros for unreadable blocks and for bytes past the end of the file.
    /// Returns whether every block was readable.
    pub fn read_readable_blocks(&self, mut buffer: &mut [u8], mut offset: u64) -> Result<bool, FileError> {
        let (mut has_failed, mut is_readable) = (false, true);
        while !buffer.is_empty() {
            let block_remainder = BLOCK_SIZE - (offset % BLOCK_SIZE as u64) as usize;
            let size = if has_failed { block_remainder.min(buffer.len()) } else { buffer.len() };
            let byte_count =
                match self.run_operation("read", |handle| handle.read_at(&mut buffer[..size], offset)) {
                    Ok(0) => break,
                    Ok(byte_count) => byte_count,
                    Err(error) if !error.is_unreadable() => return Err(error),
                    // The read is repeated one block at a time.
                    Err(_) if !has_failed => {
                        has_failed = true;
                        0
                    }
                    Err(_) => {
                        is_readable = false;
                        buffer[..size].fill(0);
                        size
                    }
                };
            (buffer, offset) = (&mut buffer[byte_count..], offset + byte_count as u64);
        }
        buffer.fill(0);
        Ok(is_readable)
    }

    /// Returns the bytes before and after the `size` bytes at `offset` that complete their first and last block,
    /// and whether both blocks were readable. The kernel must read a block to change a part of it.
    pub fn read_block_margins(&self, offset: u64, size: usize) -> Result<([Vec<u8>; 2], bool), FileError> {
        let end_offset = offset + size as u64;
        let mut prefix = vec![0; (offset % BLOCK_SIZE as u64) as usize];
        let mut suffix = vec![0; (end_offset.wrapping_neg() % BLOCK_SIZE as u64) as usize];
        let block_offset = offset - prefix.len() as u64;
        let is_prefix_readable = self.read_readable_blocks(&mut prefix, block_offset)?;
        let is_readable = self.read_readable_blocks(&mut suffix, end_offset)? && is_prefix_readable;
        Ok(([prefix, suffix], is_readable))
    }

    /// Writes `content` at `offset`. The other bytes of an unreadable block become zeros, although the error may be
    /// transient, so the file must be a cache. Returns whether the first and the last block were readable.
    pub fn write_over_unreadable_blocks(&self, content: &[u8], offset: u64) -> Result<bool, FileError> {
        let ([prefix, suffix], is_readable) = self.read_block_margins(offset, content.len())?;
        if is_readable {
            self.write_all_at(content, offset)?;
        } else {
            let blocks = [&prefix, content, &suffix].concat();
            self.write_all_at(&blocks, offset - prefix.len() as u64)?;
        }
        Ok(is_readable)
    }
}
