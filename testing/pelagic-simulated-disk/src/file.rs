//! The blocks of one file, in the page cache and on the medium.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use pelagic_files::BLOCK_SIZE;
use rustix::io::Errno;

use crate::Crash;

const SECTOR_SIZE: usize = 512;
const BLOCK_SIZE_U64: u64 = BLOCK_SIZE as u64;
const ZEROS: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

/// What happens to a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// One random bit of the block's content changes. Trailing zeros do not count as content.
    FlipBit,
    /// It reads as zeros.
    Zeros,
    /// It reads as random bytes.
    Garbage,
    /// Reads and partial writes fail with `EIO`, until a write covers all of it.
    Unreadable,
}

impl Damage {
    /// Every variant.
    pub const ALL: [Self; 4] = [Self::FlipBit, Self::Zeros, Self::Garbage, Self::Unreadable];
}

#[derive(Clone)]
struct Block {
    bytes: Arc<[u8; BLOCK_SIZE]>,
    is_readable: bool,
}

impl Block {
    fn new(bytes: [u8; BLOCK_SIZE]) -> Self {
        Self { bytes: Arc::new(bytes), is_readable: true }
    }

    fn with_damage(&self, damage: Damage, rng: &mut Rng) -> Self {
        let mut bytes = *self.bytes;
        match damage {
            Damage::FlipBit => {
                let last_index = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
                bytes[rng.usize(..=last_index)] ^= 1 << rng.u8(..8);
            }
            Damage::Zeros => bytes = ZEROS,
            Damage::Garbage => rng.fill(&mut bytes),
            Damage::Unreadable => return Self { is_readable: false, ..self.clone() },
        }
        Self::new(bytes)
    }
}

/// A block that is absent is a hole.
#[derive(Clone, Default)]
struct Content {
    size: u64,
    blocks: BTreeMap<u64, Block>,
}

impl Content {
    /// Returns the blocks that it frees.
    fn set_size(&mut self, size: u64) -> impl Iterator<Item = Block> + use<> {
        self.size = size;
        let tail_offset = (size % BLOCK_SIZE_U64) as usize;
        if let Some(block) = self.blocks.get_mut(&(size / BLOCK_SIZE_U64)).filter(|_| tail_offset > 0) {
            Arc::make_mut(&mut block.bytes)[tail_offset..].fill(0);
        }
        self.blocks.split_off(&size.div_ceil(BLOCK_SIZE_U64)).into_values()
    }
}

#[derive(Clone, Default)]
pub(crate) struct File {
    cached: Content,
    durable: Content,
    /// Each version of a block since its last sync, any of which may have reached the medium.
    unsynced_blocks: BTreeMap<u64, Vec<Block>>,
    /// Likewise for the size.
    unsynced_sizes: Vec<u64>,
    /// The lowest size of an unsynced truncation.
    unsynced_truncation: Option<u64>,
    /// Whether the last write bypassed the page cache.
    is_direct: bool,
    /// Whether a failed sync has left blocks in the cache that the medium lacks.
    has_lost_writes: bool,
    /// The blocks that truncations have freed without overwriting them.
    freed_blocks: Vec<Block>,
}

impl File {
    pub(crate) fn get_size(&self) -> u64 {
        self.cached.size
    }

    /// Like `pread`, it returns the bytes before an unreadable block without an error.
    pub(crate) fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let size = self.cached.size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        for (index, block_range, range) in split_blocks(offset, size) {
            match self.cached.blocks.get(&index) {
                Some(block) if !block.is_readable && range.start == 0 => return Err(Errno::IO.into()),
                Some(block) if !block.is_readable => return Ok(range.start),
                Some(block) => buffer[range].copy_from_slice(&block.bytes[block_range]),
                None => buffer[range].fill(0),
            }
        }
        Ok(size)
    }

    pub(crate) fn write_at(&mut self, content: &[u8], offset: u64, is_direct: bool) -> io::Result<()> {
        self.is_direct = is_direct;
        for (index, block_range, range) in split_blocks(offset, content.len()) {
            let mut bytes = match self.cached.blocks.get(&index) {
                Some(block) if !block.is_readable && range.len() < BLOCK_SIZE => return Err(Errno::IO.into()),
                block => block.map_or(ZEROS, |block| *block.bytes),
            };
            let end_offset = offset + range.end as u64;
            bytes[block_range].copy_from_slice(&content[range]);
            let block = Block::new(bytes);
            self.unsynced_blocks.entry(index).or_default().push(block.clone());
            self.cached.blocks.insert(index, block);
            if end_offset > self.cached.size {
                self.cached.size = end_offset;
                self.unsynced_sizes.push(end_offset);
            }
        }
        Ok(())
    }

    pub(crate) fn set_size(&mut self, size: u64) {
        if size < self.cached.size {
            self.unsynced_truncation = Some(self.unsynced_truncation.map_or(size, |other| other.min(size)));
        }
        self.freed_blocks.extend(self.cached.set_size(size));
        self.unsynced_sizes.push(size);
    }

    pub(crate) fn find_data(&self, offset: u64) -> Option<u64> {
        let (index, _) = self.cached.blocks.range(offset / BLOCK_SIZE_U64..).next()?;
        Some(offset.max(index * BLOCK_SIZE_U64)).filter(|offset| *offset < self.cached.size)
    }

    pub(crate) fn is_synced(&self) -> bool {
        self.unsynced_blocks.is_empty() && self.unsynced_sizes.is_empty() && !self.has_lost_writes
    }

    pub(crate) fn has_lost_writes(&self) -> bool {
        self.has_lost_writes
    }

    pub(crate) fn sync_changes(&mut self) {
        self.apply_truncation();
        for index in std::mem::take(&mut self.unsynced_blocks).into_keys() {
            self.durable.blocks.extend(self.cached.blocks.get(&index).map(|block| (index, block.clone())));
        }
        self.durable.size = self.cached.size;
        self.unsynced_sizes.clear();
    }

    /// F4: the page cache keeps the blocks, but no later sync writes them. Direct writes have no such copy, so they either
    /// stay in the device's cache, or are lost visibly.
    pub(crate) fn fail_sync(&mut self, rng: &mut Rng) {
        if self.is_direct && rng.bool() {
            return;
        }
        self.apply_truncation();
        self.persist_blocks(Crash::Random, rng);
        self.has_lost_writes = true;
        if self.is_direct {
            self.evict_blocks(0..u64::MAX);
        }
    }

    /// Replaces each clean block among `indices` by that of the medium.
    pub(crate) fn evict_blocks(&mut self, indices: Range<u64>) {
        let is_evicted = |index: &u64| indices.contains(index) && !self.unsynced_blocks.contains_key(index);
        self.cached.blocks.retain(|index, _| !is_evicted(index));
        let size = self.unsynced_truncation.unwrap_or(self.cached.size);
        let blocks = self.durable.blocks.range(..size.div_ceil(BLOCK_SIZE_U64));
        let blocks = blocks.filter(|(index, _)| is_evicted(index));
        self.cached.blocks.extend(blocks.map(|(index, block)| (*index, block.clone())));
    }

    pub(crate) fn lose_power(&mut self, crash: Crash, rng: &mut Rng) {
        // Independent choices for many blocks would rarely keep or drop a whole write.
        match (crash, rng.u8(..4)) {
            (Crash::DropUnsynced, _) | (Crash::Random, 0) => {}
            (Crash::Kill, _) | (Crash::Random, 1) => self.sync_changes(),
            _ => {
                let size = if crash == Crash::DestroyUnsynced || rng.bool() {
                    self.apply_truncation();
                    self.cached.size
                } else {
                    let sizes = [&self.unsynced_sizes[..], &[self.durable.size]].concat();
                    sizes[rng.usize(..sizes.len())]
                };
                self.persist_blocks(crash, rng);
                self.durable.size = size;
            }
        }
        self.freed_blocks.extend(self.durable.set_size(self.durable.size));
        let (durable, freed_blocks) =
            (std::mem::take(&mut self.durable), std::mem::take(&mut self.freed_blocks));
        *self = Self { cached: durable.clone(), durable, freed_blocks, ..Self::default() };
    }

    /// Damages the block on the medium. The page cache hides that only while it has an unsynced write to the block.
    pub(crate) fn damage_block(&mut self, index: u64, damage: Damage, rng: &mut Rng) {
        let block = self.durable.blocks.entry(index).or_insert_with(|| Block::new(ZEROS));
        *block = block.with_damage(damage, rng);
        if !self.unsynced_blocks.contains_key(&index) {
            self.cached.blocks.insert(index, block.clone());
        }
    }

    /// Returns whether a block that is, or may be, on the medium contains `pattern`.
    pub(crate) fn contains_bytes(&self, pattern: &[u8]) -> bool {
        let mut blocks = self
            .durable
            .blocks
            .values()
            .chain(self.unsynced_blocks.values().flatten())
            .chain(&self.freed_blocks);
        blocks.any(|block| memchr::memmem::find(&*block.bytes, pattern).is_some())
    }

    fn apply_truncation(&mut self) {
        if let Some(size) = self.unsynced_truncation.take() {
            let durable_size = size.min(self.durable.size);
            self.freed_blocks.extend(self.durable.set_size(size));
            self.durable.size = durable_size;
        }
    }

    /// Ends the write of each unsynced block, with any result that an interrupted write can have.
    fn persist_blocks(&mut self, crash: Crash, rng: &mut Rng) {
        for (index, versions) in std::mem::take(&mut self.unsynced_blocks) {
            let version = &versions[rng.usize(..versions.len())];
            let block = match if crash == Crash::Random { rng.u8(..5) } else { u8::MAX } {
                0 => continue,
                1 | 2 => version.clone(),
                3 => {
                    let mut bytes = self.durable.blocks.get(&index).map_or(ZEROS, |block| *block.bytes);
                    for offset in (0..BLOCK_SIZE).step_by(SECTOR_SIZE).filter(|_| rng.bool()) {
                        bytes[offset..][..SECTOR_SIZE]
                            .copy_from_slice(&version.bytes[offset..][..SECTOR_SIZE]);
                    }
                    Block::new(bytes)
                }
                _ => version
                    .with_damage([Damage::Zeros, Damage::Garbage, Damage::Unreadable][rng.usize(..3)], rng),
            };
            self.durable.blocks.insert(index, block);
        }
    }
}

/// Splits `size` bytes from `offset` into each block's index, the range in that block, and the range among those bytes.
fn split_blocks(offset: u64, size: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let position = offset + start as u64;
        let block_offset = (position % BLOCK_SIZE_U64) as usize;
        let part_size = (BLOCK_SIZE - block_offset).min(size - start);
        let range = start..start + part_size;
        start = range.end;
        (part_size > 0).then(|| (position / BLOCK_SIZE_U64, block_offset..block_offset + part_size, range))
    })
}
