//! The file `duplicates-v1.bin`: a second copy of each record of the last two segments, after its size.
//!
//! Until its segment is sealed, a record may be the only copy of the variant that clients have cached. A repair therefore
//! stores the duplicate instead of another variant (H9). The file is sparse, never synced, and verified at each use.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};

use pelagic_certificate::{Certificate, MAX_COMMITTEE_SIZE, compute_final_size};
use pelagic_files::{BLOCK_SIZE, DiskFile};
use pelagic_segment::MAX_SEGMENT_HEIGHT_COUNT;

use crate::HistoryError;
use crate::contents::Contents;
use crate::digests::{DigestFile, compute_digest};
use crate::directory::{Access, Directory};

const FILE_NAME: &str = "duplicates-v1.bin";
const SLOT_SIZE: usize = size_of::<u16>() + compute_final_size(MAX_COMMITTEE_SIZE);
/// The number of heights that one call fills at most, or frees at least. The file keeps at least as many.
const BATCH_SIZE: u64 = 4096;

type Slot = [u8; SLOT_SIZE];

pub(crate) struct DuplicateFile {
    file: DiskFile,
    /// The height of the slot at offset 0.
    first_height: u64,
    kept_count: u64,
    /// This process has freed the slots below this height.
    freed_height: AtomicU64,
    /// Where [`Self::fill_empty_slots`] continues, or `u64::MAX` after its only pass.
    next_filled_height: AtomicU64,
}

impl DuplicateFile {
    pub(crate) fn open(directory: &Directory) -> Result<Self, HistoryError> {
        let first_height = directory.anchor.get_first_height();
        Ok(Self {
            file: directory.open_file(FILE_NAME, Access::ReadWrite)?,
            first_height,
            kept_count: (2 * directory.anchor.get_epoch_length().min(MAX_SEGMENT_HEIGHT_COUNT))
                .max(BATCH_SIZE),
            freed_height: first_height.into(),
            next_filled_height: first_height.into(),
        })
    }

    /// Returns the unverified duplicate of each of `heights` that has one.
    pub(crate) fn read_duplicates(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<Vec<Certificate>, HistoryError> {
        let decode_slot = |(slot, height): (&Slot, u64)| {
            let certificate = Certificate::decode(get_slot_content(slot)?).ok();
            certificate.filter(|certificate| certificate.body.height == height)
        };
        Ok(self.read_slots(heights.clone())?.iter().zip(heights).filter_map(decode_slot).collect())
    }

    /// Stores those of `certificates`, at consecutive heights from `first_height`, that are recent.
    pub(crate) fn write_duplicates(
        &self,
        contents: &Contents,
        first_height: u64,
        certificates: &[impl AsRef<[u8]>],
    ) -> Result<(), HistoryError> {
        let skipped_count = self.compute_kept_heights(contents).start().saturating_sub(first_height);
        let encode_slot = |certificate: &[u8]| {
            let mut slot = [0; SLOT_SIZE];
            let (size, bytes) = slot.split_at_mut(size_of::<u16>());
            size.copy_from_slice(&(certificate.len() as u16).to_be_bytes());
            bytes[..certificate.len()].copy_from_slice(certificate);
            slot
        };
        let slots = Vec::from_iter(
            certificates.iter().skip(skipped_count as usize).map(AsRef::as_ref).map(encode_slot),
        );
        if !slots.is_empty() {
            let offset = self.compute_offset(first_height + skipped_count)?;
            self.file.write_over_unreadable_blocks(slots.as_flattened(), offset)?;
        }
        Ok(())
    }

    /// Copies the next records that have no duplicate with their digest, because of an earlier release or a power loss.
    pub(crate) fn fill_empty_slots(
        &self,
        contents: &Contents,
        digests: &DigestFile,
    ) -> Result<(), HistoryError> {
        let (first_kept, highest) = self.compute_kept_heights(contents).into_inner();
        let first = self.next_filled_height.swap(u64::MAX, Ordering::Relaxed).max(first_kept);
        if first > highest {
            return Ok(());
        }
        let last = highest.min(first.saturating_add(BATCH_SIZE - 1));
        if last < highest {
            self.next_filled_height.store(last + 1, Ordering::Relaxed);
        }
        let entries = digests.read_entries(first, (first..=last).count())?;
        let slots = self.read_slots(first..=last)?;
        let empty_heights = (first..=last).zip(&slots).zip(entries).filter_map(|((height, slot), entry)| {
            let is_intact =
                get_slot_content(slot).is_some_and(|bytes| compute_digest(height, bytes) == entry);
            (!is_intact).then_some(height..=height)
        });
        let heights = &empty_heights.collect() & contents.index.read().get_stored();
        let mut replacements = Vec::new();
        for (height, record) in contents.records.read_certificates(&heights)? {
            match get_slot_content(&slots[(height - first) as usize]) {
                None => self.write_duplicates(contents, height, &[record])?,
                // Without a digest, the corrupt copy may be the record.
                Some(duplicate) if duplicate != record => replacements.extend(Certificate::decode(&record)),
                Some(_) => {}
            }
        }
        digests.select_confirmed(replacements)?.into_iter().try_for_each(|certificate| {
            self.write_duplicates(contents, certificate.body.height, &[certificate.encode()])
        })
    }

    /// Frees the blocks of the heights that are no longer recent.
    pub(crate) fn free_old_slots(&self, contents: &Contents) {
        let height = *self.compute_kept_heights(contents).start();
        if height.saturating_sub(self.freed_height.load(Ordering::Relaxed)) >= BATCH_SIZE
            && let Ok(offset) = self.compute_offset(height)
        {
            self.freed_height.store(height, Ordering::Relaxed);
            if let Err(error) = self.file.free_blocks(0..offset - offset % BLOCK_SIZE as u64) {
                tracing::warn!(%error, "cannot free the old duplicates; the file may be deleted before a start");
            }
        }
    }

    fn compute_kept_heights(&self, contents: &Contents) -> RangeInclusive<u64> {
        let highest =
            contents.index.read().get_stored().last().map_or(self.first_height, |range| *range.end());
        highest.saturating_sub(self.kept_count).max(self.first_height)..=highest
    }

    fn read_slots(&self, heights: RangeInclusive<u64>) -> Result<Vec<Slot>, HistoryError> {
        let mut slots = vec![[0; SLOT_SIZE]; heights.clone().count()];
        self.file.read_readable_blocks(slots.as_flattened_mut(), self.compute_offset(*heights.start())?)?;
        Ok(slots)
    }

    fn compute_offset(&self, height: u64) -> Result<u64, HistoryError> {
        (height.checked_sub(self.first_height).and_then(|index| index.checked_mul(SLOT_SIZE as u64)))
            .ok_or(HistoryError::HeightOutOfRange { height })
    }
}

fn get_slot_content(slot: &Slot) -> Option<&[u8]> {
    let (size, bytes) = slot.split_first_chunk().filter(|(size, _)| **size != [0; 2])?;
    bytes.get(..u16::from_be_bytes(*size).into())
}
