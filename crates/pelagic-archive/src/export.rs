//! Writes a history as static files, which any HTTP server can serve as a source.
//!
//! Nothing is synced before the end, and no file that exists is trusted. So an export resumes by comparing each file, and
//! also repairs one that was damaged since.

use std::ops::RangeInclusive;
use std::path::Path;

use pelagic_certificate::TrustAnchor;
use pelagic_files::{Creation, Disk, FileError, OpenOptions, allow_missing, get_parent_directory};
use pelagic_history::{History, HistoryError};
use pelagic_segment::{
    CHUNK_HEIGHT_COUNT, Chunk, INDEX_PATH, Manifest, Seal, SealedOrUnsealed, format_manifest_path,
};

use crate::SegmentIndex;

const ANCHOR_PATH: &str = "/v1/info";
/// Above the size of any file of an export.
const MAX_FILE_SIZE: u64 = 1 << 20;

/// What an export holds, in heights.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExportSummary {
    /// Those under a seal.
    pub sealed_count: u64,
    /// Those that an import verifies by their signatures.
    pub unsealed_count: u64,
    /// The stored ones that follow a missing or corrupt height of their segment, and are left out.
    pub omitted_count: u64,
}

struct Exporter<'a, F> {
    history: &'a History,
    disk: &'a Disk,
    directory: &'a Path,
    report_progress: F,
}

/// Exports `history` to `directory` on `disk`, and calls `report_progress` with the height count of each chunk.
///
/// The segments of an earlier export stay in its index, unless this history replaces them.
pub fn export_history(
    history: &History,
    disk: &Disk,
    directory: &Path,
    report_progress: impl FnMut(u64),
) -> Result<ExportSummary, HistoryError> {
    let (mut exporter, layout) =
        (Exporter { history, disk, directory, report_progress }, history.get_segment_layout());
    if exporter
        .read_file(ANCHOR_PATH)?
        .and_then(|bytes| TrustAnchor::parse(&bytes).ok())
        .is_some_and(|anchor| anchor != *history.get_anchor())
    {
        return Err(HistoryError::AnchorMismatch { path: directory.join(&ANCHOR_PATH[1..]) });
    }
    exporter.write_file(ANCHOR_PATH, history.get_anchor().to_json().as_bytes())?;
    let mut index = exporter
        .read_file(INDEX_PATH)?
        .and_then(|bytes| SegmentIndex::parse_json(&bytes).ok())
        .unwrap_or_default();
    let (ranges, mut summary) = (history.get_ranges(), ExportSummary::default());
    for range in &ranges {
        for segment in layout.compute_segment(*range.start())..=layout.compute_segment(*range.end()) {
            let Some(heights) =
                layout.compute_heights(segment).filter(|heights| range.contains(heights.start()))
            else {
                continue;
            };
            match exporter.export_segment(segment, *heights.start()..=*heights.end().min(range.end()))? {
                Some(SealedOrUnsealed::Sealed(seal)) => {
                    summary.sealed_count += seal.get_heights().count() as u64;
                    index.sealed.insert(segment..=segment);
                    index.unsealed.remove(segment..=segment);
                }
                Some(SealedOrUnsealed::Unsealed(manifest)) => {
                    summary.unsealed_count += manifest.get_heights().count() as u64;
                    index.unsealed.insert(segment..=segment);
                }
                None => {}
            }
        }
    }
    // The index lists only durable files.
    disk.sync_file_system(directory)?;
    let index_path = directory.join(&INDEX_PATH[1..]);
    disk.create_directory(get_parent_directory(&index_path))?;
    disk.replace_file(&index_path, &index.to_json())?;
    let stored_count: u64 = ranges.into_iter().map(|range| range.count() as u64).sum();
    Ok(ExportSummary {
        omitted_count: stored_count - summary.sealed_count - summary.unsealed_count,
        ..summary
    })
}

impl<F: FnMut(u64)> Exporter<'_, F> {
    /// Exports the stored `heights`, which start `segment`. Returns their manifest, unless the first is corrupt.
    fn export_segment(
        &mut self,
        segment: u64,
        heights: RangeInclusive<u64>,
    ) -> Result<Option<SealedOrUnsealed>, HistoryError> {
        let (anchor, path) = (self.history.get_anchor(), format_manifest_path(segment));
        let earlier = self
            .read_file(&path)?
            .and_then(|bytes| SealedOrUnsealed::verify_encoding(anchor, segment, &bytes).ok());
        let own_seal = self
            .history
            .read_seal(segment)?
            .and_then(|seal| Seal::verify_encoding(anchor, segment, &seal.encode()).ok());
        let mut seals = earlier.iter().cloned().chain(own_seal.map(SealedOrUnsealed::Sealed));
        let manifest = loop {
            match seals.next() {
                Some(manifest @ SealedOrUnsealed::Sealed(_)) if self.export_chunks(&manifest)? => {
                    break manifest;
                }
                Some(_) => {}
                None => {
                    let Some(own) = self.hash_records(segment, heights)?.map(SealedOrUnsealed::Unsealed)
                    else {
                        return Ok(None);
                    };
                    // Another server's export may be longer.
                    match earlier.filter(|earlier| earlier.get_heights().end() > own.get_heights().end()) {
                        Some(earlier) if self.export_chunks(&earlier)? => break earlier,
                        _ if self.export_chunks(&own)? => break own,
                        _ => return Ok(None),
                    }
                }
            }
        };
        self.write_file(&path, &manifest.encode())?;
        self.delete_other_chunks(&manifest)?;
        Ok(Some(manifest))
    }

    /// Returns whether the directory now has each chunk of `manifest`.
    fn export_chunks(&mut self, manifest: &Manifest) -> Result<bool, HistoryError> {
        for chunk in manifest.iterate_chunks() {
            let path = chunk.format_path(&self.history.get_segment_layout());
            if !self.read_file(&path)?.is_some_and(|bytes| chunk.matches_bytes(&bytes)) {
                let Some(bytes) = chunk.read_bytes(self.history)? else { return Ok(false) };
                self.write_file(&path, &bytes)?;
            }
            (self.report_progress)(chunk.height_count as u64);
        }
        Ok(true)
    }

    /// Returns the manifest of `heights`, up to the first corrupt record.
    fn hash_records(
        &self,
        segment: u64,
        heights: RangeInclusive<u64>,
    ) -> Result<Option<Manifest>, HistoryError> {
        let (mut hashes, mut height_count) = (Vec::new(), 0);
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
        Ok(Manifest::new(&self.history.get_segment_layout(), segment, height_count, hashes))
    }

    /// Deletes the chunks that only an earlier manifest of that segment has listed.
    fn delete_other_chunks(&self, manifest: &Manifest) -> Result<(), FileError> {
        let path = self.directory.join(&format_manifest_path(manifest.get_segment())[1..]);
        for name in self.disk.list_directory(get_parent_directory(&path))? {
            let is_listed =
                |(height, hash)| manifest.find_chunk(height).is_some_and(|chunk| chunk.hash == hash);
            if Chunk::parse_name(&name).is_some_and(|fields| !is_listed(fields)) {
                self.disk.delete_file(&path.with_file_name(name))?;
            }
        }
        Ok(())
    }

    fn read_file(&self, path: &str) -> Result<Option<Vec<u8>>, FileError> {
        let file = allow_missing(self.disk.open_for_reading(&self.directory.join(&path[1..])))?;
        file.map(|file| Ok(file.read_readable_content(MAX_FILE_SIZE)?.0)).transpose()
    }

    /// Leaves a file with these `contents` untouched, for tools that mirror by modification time.
    fn write_file(&self, path: &str, contents: &[u8]) -> Result<(), FileError> {
        if self.read_file(path)?.as_deref() == Some(contents) {
            return Ok(());
        }
        let path = self.directory.join(&path[1..]);
        self.disk.create_unsynced_directory(get_parent_directory(&path))?;
        self.disk
            .open_file(&path, OpenOptions { creation: Creation::Truncate, ..OpenOptions::WRITE })?
            .write_all_at(contents, 0)
    }
}
