//! Writes a history as static files, which any HTTP server can serve as a source.
//!
//! No file that exists is trusted. So an export resumes by comparing each file, and also repairs one that was damaged since.
//!
//! # Invariants
//! - X1: a valid manifest is replaced only by one whose chunks are all durable, and that has at least its heights, its seal
//!   and its report.
//! - X2: an intact chunk is deleted only once a durable one of the durable manifest has all its heights.

mod output;

use std::ops::RangeInclusive;
use std::path::Path;

use pelagic_files::Disk;
use pelagic_history::{History, HistoryError};
use pelagic_segment::{CHUNK_HEIGHT_COUNT, Chunk, Manifest, Seal, SealedOrUnsealed, format_manifest_path};
use rangemap::RangeInclusiveSet;

use self::output::Output;

/// What an export holds, in heights.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExportSummary {
    /// Those under a seal.
    pub sealed_count: u64,
    /// Those that an import verifies by their signatures.
    pub unsealed_count: u64,
    /// Those that an import cannot get from it, from the first that it lists or the history retains, to the last of either.
    pub missing: RangeInclusiveSet<u64>,
}

struct Exporter<'a, F> {
    history: &'a History,
    output: Output<'a>,
    report_progress: F,
}

/// A manifest, and the heights of those of its chunks that are intact in the output.
struct Candidate {
    manifest: SealedOrUnsealed,
    intact: RangeInclusiveSet<u64>,
}

impl Candidate {
    fn is_complete(&self) -> bool {
        self.intact.gaps(&self.manifest.get_heights()).next().is_none()
    }
}

/// Exports `history` to `directory` on `disk`, and calls `report_progress` with the height count of each chunk.
///
/// It also verifies the segments of an earlier export that `history` lacks, and summarizes the whole directory.
pub fn export_history(
    history: &History,
    disk: &Disk,
    directory: &Path,
    report_progress: impl FnMut(u64),
) -> Result<ExportSummary, HistoryError> {
    let (output, layout) =
        (Output::open(disk, directory, history.get_anchor())?, history.get_segment_layout());
    let (mut index, mut segments) = (output.read_index()?, output.list_segments()?);
    let mut exporter = Exporter { history, output, report_progress };
    let mut expected = RangeInclusiveSet::from_iter(find_retained_heights(history));
    let earlier_segments = &(&index.sealed | &index.unsealed) | &segments;
    let earlier_heights =
        earlier_segments.first().and_then(|segments| layout.compute_heights(*segments.start()));
    let first_height =
        expected.first().into_iter().chain(&earlier_heights).map(|heights| *heights.start()).min();
    for heights in history.get_ranges() {
        if let Some(first_height) = first_height.filter(|height| height <= heights.end()) {
            let first_height = first_height.max(*heights.start());
            segments.insert(layout.compute_segment(first_height)..=layout.compute_segment(*heights.end()));
        }
    }
    let (mut summary, mut exported) = (ExportSummary::default(), RangeInclusiveSet::new());
    for segment in segments.into_iter().flatten() {
        let candidate = exporter.export_segment(segment)?;
        let retained = exporter.output.delete_replaced_chunks(segment, candidate.as_ref())?;
        // An import then fails instead of skipping a segment that has lost its manifest.
        if !retained.is_empty() && !index.sealed.contains(&segment) {
            index.unsealed.insert(segment..=segment);
        }
        expected.extend(retained);
        let Some(Candidate { manifest, intact }) = candidate else { continue };
        let (height_count, listing, other_listing) = match manifest {
            SealedOrUnsealed::Sealed(_) => {
                (&mut summary.sealed_count, &mut index.sealed, &mut index.unsealed)
            }
            SealedOrUnsealed::Unsealed(_) => {
                (&mut summary.unsealed_count, &mut index.unsealed, &mut index.sealed)
            }
        };
        *height_count += intact.iter().map(|heights| heights.clone().count() as u64).sum::<u64>();
        listing.insert(segment..=segment);
        other_listing.remove(segment..=segment);
        expected.insert(manifest.get_heights());
        exported.extend(intact);
    }
    let last_height = expected.last().map(|heights| *heights.end());
    // Only the index itself names these, so a damaged one may have invented them.
    let unproven = last_height.map_or(0, |height| layout.compute_segment(height) + 1)..=u64::MAX;
    index.sealed.remove(unproven.clone());
    index.unsealed.remove(unproven);
    exporter.output.write_index(&index)?;
    if let Some((first_height, last_height)) = first_height.zip(last_height) {
        summary.missing.extend(exported.gaps(&(first_height..=last_height)));
    }
    Ok(summary)
}

/// Returns the heights that `history` should have, and the whole segments that precede them without a gap. Any other
/// height of a pruned relay is only cached.
fn find_retained_heights(history: &History) -> Option<RangeInclusive<u64>> {
    let last_height = history.get_highest_height().max(history.get_highest_synced_height())?;
    let (layout, retained_height) = (history.get_segment_layout(), history.get_first_retained_height());
    let stored_height =
        history.find_range(retained_height).map_or(retained_height, |heights| *heights.start());
    let first_segment =
        stored_height.checked_sub(1).filter(|height| *height >= history.get_anchor().get_first_height());
    let first_segment = first_segment.map_or(0, |height| layout.compute_segment(height) + 1);
    Some(*layout.compute_heights(first_segment)?.start()..=last_height).filter(|heights| !heights.is_empty())
}

fn has_report(manifest: &SealedOrUnsealed) -> bool {
    matches!(manifest, SealedOrUnsealed::Sealed(seal) if seal.clone().into_participation().is_some())
}

/// Returns whether `manifest` may replace `earlier` (X1).
fn can_replace(manifest: &SealedOrUnsealed, earlier: &SealedOrUnsealed) -> bool {
    let compute_rank = |manifest: &SealedOrUnsealed| {
        (*manifest.get_heights().end(), matches!(manifest, SealedOrUnsealed::Sealed(_)), has_report(manifest))
    };
    compute_rank(manifest) >= compute_rank(earlier)
}

impl<F: FnMut(u64)> Exporter<'_, F> {
    /// Writes the best manifest of `segment`, and each of its chunks that the history has.
    fn export_segment(&mut self, segment: u64) -> Result<Option<Candidate>, HistoryError> {
        let earlier = self.output.read_manifest(segment)?;
        let Some(candidate) = self.select_manifest(segment, earlier.as_ref())? else { return Ok(None) };
        let (path, contents) = (format_manifest_path(segment), candidate.manifest.encode());
        match earlier {
            Some(earlier) if earlier != candidate.manifest => self.output.replace_file(&path, &contents)?,
            Some(_) => {}
            None => self.output.write_file(&path, &contents)?,
        }
        Ok(Some(candidate))
    }

    /// Prefers a complete seal, then a complete unsealed manifest that is as long as any other, and then the `earlier` one.
    fn select_manifest(
        &mut self,
        segment: u64,
        earlier: Option<&SealedOrUnsealed>,
    ) -> Result<Option<Candidate>, HistoryError> {
        let is_allowed =
            |manifest: &SealedOrUnsealed| earlier.is_none_or(|earlier| can_replace(manifest, earlier));
        let verify_seal =
            |seal: Seal| Seal::verify_encoding(self.history.get_anchor(), segment, &seal.encode()).ok();
        let own_seal = self.history.read_seal(segment)?.and_then(verify_seal).map(SealedOrUnsealed::Sealed);
        let earlier_seal = earlier.filter(|earlier| matches!(earlier, SealedOrUnsealed::Sealed(_)));
        let own_seal = own_seal.filter(|seal| is_allowed(seal) && Some(seal) != earlier);
        let mut incomplete_seal = None;
        for seal in earlier_seal.cloned().into_iter().chain(own_seal) {
            let candidate = self.export_chunks(seal)?;
            if candidate.is_complete() {
                return Ok(Some(candidate));
            }
            incomplete_seal.get_or_insert(candidate);
        }
        let own = self.hash_records(segment)?.map(SealedOrUnsealed::Unsealed);
        if let Some(own) = own.filter(|own| is_allowed(own) && (own.is_whole() || incomplete_seal.is_none()))
            && let candidate = self.export_chunks(own)?
            && candidate.is_complete()
        {
            return Ok(Some(candidate));
        }
        match earlier {
            Some(earlier @ SealedOrUnsealed::Unsealed(_)) => self.export_chunks(earlier.clone()).map(Some),
            _ => Ok(incomplete_seal),
        }
    }

    /// Writes each chunk of `manifest` that the output lacks and the history has.
    fn export_chunks(&mut self, manifest: SealedOrUnsealed) -> Result<Candidate, HistoryError> {
        let mut intact = RangeInclusiveSet::new();
        for chunk in manifest.iterate_chunks() {
            let path = chunk.format_path(&self.history.get_segment_layout());
            if !self.output.read_file(&path)?.is_some_and(|bytes| chunk.matches_bytes(&bytes)) {
                let Some(bytes) = chunk.read_bytes(self.history)? else { continue };
                self.output.write_file(&path, &bytes)?;
            }
            intact.insert(chunk.get_heights());
            (self.report_progress)(chunk.height_count as u64);
        }
        Ok(Candidate { manifest, intact })
    }

    /// Returns the manifest of the stored heights of `segment`, up to the first missing or corrupt one.
    fn hash_records(&self, segment: u64) -> Result<Option<Manifest>, HistoryError> {
        let (layout, mut hashes, mut height_count) = (self.history.get_segment_layout(), Vec::new(), 0);
        let Some(heights) = layout.compute_heights(segment) else { return Ok(None) };
        for first in heights.clone().step_by(CHUNK_HEIGHT_COUNT as usize) {
            let records = self
                .history
                .read_range(first, (first..=*heights.end()).take(CHUNK_HEIGHT_COUNT as usize).count())?;
            hashes.extend(
                (!records.is_empty())
                    .then(|| Chunk::from_bytes(first, records.len(), &records.concat()).hash),
            );
            height_count += records.len() as u64;
            if (records.len() as u64) < CHUNK_HEIGHT_COUNT {
                break;
            }
        }
        Ok(Manifest::new(&layout, segment, height_count, hashes))
    }
}
