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
    pub fn read_readable_blocks(&self, buffer: &mut [u8], offset: u64) -> Result<bool, FileError> {
        Ok(self.read_around_errors(buffer, offset)?.is_empty())
    }

    /// Like [`Self::read_readable_blocks`], but returns the index of each unreadable block.
    pub fn read_around_errors(&self, mut buffer: &mut [u8], mut offset: u64) -> Result<Vec<u64>, FileError> {
        let (mut has_failed, mut unreadable_indices) = (false, Vec::new());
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
                        unreadable_indices.push(offset / BLOCK_SIZE as u64);
                        buffer[..size].fill(0);
                        size
                    }
                };
            (buffer, offset) = (&mut buffer[byte_count..], offset + byte_count as u64);
        }
        buffer.fill(0);
        Ok(unreadable_indices)
    }

    /// Returns the first `max_size` bytes at most, as [`Self::read_readable_blocks`] reads them, and its result.
    pub fn read_readable_content(&self, max_size: u64) -> Result<(Vec<u8>, bool), FileError> {
        let mut content = vec![0; self.read_size()?.min(max_size) as usize];
        self.read_readable_blocks(&mut content, 0).map(|is_readable| (content, is_readable))
    }

    /// Returns the bytes before and after the `size` bytes at `offset` that complete their first and last block, and
    /// whether those blocks were readable. The kernel must read a block to change a part of it.
    pub fn read_block_margins(&self, offset: u64, size: usize) -> Result<([Vec<u8>; 2], bool), FileError> {
        let (mut margins, mut is_readable) = ([Vec::new(), Vec::new()], true);
        let (mut block, mut block_start) = ([0; BLOCK_SIZE], None);
        for (index, boundary) in [offset, offset + size as u64].into_iter().enumerate() {
            let block_offset = (boundary % BLOCK_SIZE as u64) as usize;
            if block_offset > 0 {
                // A read of the margin alone would not reach the block if the file ends before it.
                let start = boundary - block_offset as u64;
                if block_start.replace(start) != Some(start) {
                    block.fill(0);
                    is_readable &= self.read_readable_blocks(&mut block, start)?;
                }
                margins[index] = <[_; 2]>::from(block.split_at(block_offset))[index].to_vec();
            }
        }
        Ok((margins, is_readable))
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
