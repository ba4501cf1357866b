//! The files of an export.

use std::path::{Path, PathBuf};

use pelagic_certificate::{Certificate, TrustAnchor};
use pelagic_files::{Creation, Disk, FileError, OpenOptions, allow_missing, get_parent_directory};
use pelagic_history::HistoryError;
use pelagic_segment::{
    Chunk, INDEX_PATH, MANIFEST_NAME, SealedOrUnsealed, SegmentLayout, format_manifest_path,
};
use rangemap::RangeInclusiveSet;

use super::Candidate;
use crate::SegmentIndex;

const ANCHOR_PATH: &str = "/v1/info";
/// Above the size of any file of an export.
const MAX_FILE_SIZE: u64 = 1 << 20;

/// The output directory. Each `path` parameter is that of a URL, and starts with a slash.
pub(super) struct Output<'a> {
    disk: &'a Disk,
    directory: &'a Path,
    anchor: &'a TrustAnchor,
}

/// A file that is named like a chunk, with the hash in its name.
struct ChunkFile {
    path: String,
    first_height: u64,
    hash: [u8; 32],
}

impl<'a> Output<'a> {
    /// Writes `anchor`, unless `directory` has an export of another chain.
    pub(super) fn open(
        disk: &'a Disk,
        directory: &'a Path,
        anchor: &'a TrustAnchor,
    ) -> Result<Self, HistoryError> {
        let output = Self { disk, directory, anchor };
        let stored = output.read_file(ANCHOR_PATH)?;
        if stored.as_deref() != Some(anchor.to_json().as_bytes()) {
            let stored = stored.and_then(|bytes| TrustAnchor::parse(&bytes).ok());
            if stored.as_ref() != Some(anchor) && !output.verify_contents()?.unwrap_or(stored.is_none()) {
                return Err(HistoryError::AnchorMismatch { path: output.locate_file(ANCHOR_PATH) });
            }
            disk.create_directory(get_parent_directory(&output.locate_file(ANCHOR_PATH)))?;
            disk.replace_file(&output.locate_file(ANCHOR_PATH), anchor.to_json().as_bytes())?;
        }
        Ok(output)
    }

    /// Returns the stored index. A missing or corrupt one is empty.
    pub(super) fn read_index(&self) -> Result<SegmentIndex, FileError> {
        Ok(self
            .read_file(INDEX_PATH)?
            .and_then(|bytes| SegmentIndex::parse_json(&bytes).ok())
            .unwrap_or_default())
    }

    /// Makes every file durable, and then `index`.
    pub(super) fn write_index(&self, index: &SegmentIndex) -> Result<(), FileError> {
        self.replace_file(INDEX_PATH, &index.to_json())
    }

    /// Returns the segments that have a manifest or a chunk, whether or not it is intact.
    pub(super) fn list_segments(&self) -> Result<RangeInclusiveSet<u64>, FileError> {
        let (mut segments, layout) = (RangeInclusiveSet::new(), SegmentLayout::from_anchor(self.anchor));
        for segment in self.list_siblings(INDEX_PATH)?.iter().filter_map(|name| name.parse().ok()) {
            let is_known = |name: &String| name == MANIFEST_NAME || Chunk::parse_name(name).is_some();
            if layout.compute_heights(segment).is_some()
                && self.list_siblings(&format_manifest_path(segment))?.iter().any(is_known)
            {
                segments.insert(segment..=segment);
            }
        }
        Ok(segments)
    }

    /// Returns the manifest of `segment`, unless it is missing, malformed, wrongly signed, or contradicts its last chunk.
    pub(super) fn read_manifest(&self, segment: u64) -> Result<Option<SealedOrUnsealed>, FileError> {
        let bytes = self.read_file(&format_manifest_path(segment))?;
        let manifest =
            bytes.and_then(|bytes| SealedOrUnsealed::verify_encoding(self.anchor, segment, &bytes).ok());
        // No hash covers the height count of an unsealed one.
        if let Some(SealedOrUnsealed::Unsealed(unsealed)) = &manifest
            && let Some(chunk @ Chunk { first_height, height_count, hash }) =
                unsealed.iterate_chunks().next_back()
            && let path = chunk.format_path(&SegmentLayout::from_anchor(self.anchor))
            && ![0, height_count]
                .contains(&self.read_certificates(&ChunkFile { path, first_height, hash })?.len())
        {
            return Ok(None);
        }
        Ok(manifest)
    }

    /// Deletes the unlisted chunks of `segment` that are corrupt, or that `current` makes redundant (X2). Returns the
    /// heights of the other unlisted ones.
    pub(super) fn delete_replaced_chunks(
        &self,
        segment: u64,
        current: Option<&Candidate>,
    ) -> Result<RangeInclusiveSet<u64>, FileError> {
        let (mut retained, mut replaced) = (RangeInclusiveSet::new(), Vec::new());
        for file in self.list_chunk_files(segment)? {
            let listed = current.and_then(|current| current.manifest.find_chunk(file.first_height));
            if listed.is_some_and(|chunk| chunk.hash == file.hash) {
                continue;
            }
            // A corrupt file still shows that its first height exists.
            let height_count = self.read_certificates(&file)?.len().max(1) as u64;
            let heights = file.first_height..=file.first_height.saturating_add(height_count - 1);
            if current.is_some_and(|current| {
                current.is_complete() && current.intact.gaps(&heights).next().is_none()
            }) {
                replaced.push(file.path);
            } else {
                retained.insert(heights);
            }
        }
        if !replaced.is_empty() {
            self.disk.sync_file_system(self.directory)?;
        }
        replaced.iter().try_for_each(|path| self.disk.delete_file(&self.locate_file(path)))?;
        Ok(retained)
    }

    pub(super) fn read_file(&self, path: &str) -> Result<Option<Vec<u8>>, FileError> {
        let file = allow_missing(self.disk.open_for_reading(&self.locate_file(path)))?;
        file.map(|file| Ok(file.read_readable_content(MAX_FILE_SIZE)?.0)).transpose()
    }

    /// Writes a missing or corrupt file in place, without a sync.
    pub(super) fn write_file(&self, path: &str, contents: &[u8]) -> Result<(), FileError> {
        let path = self.locate_file(path);
        self.disk.create_unsynced_directory(get_parent_directory(&path))?;
        self.disk
            .open_file(&path, OpenOptions { creation: Creation::Truncate, ..OpenOptions::WRITE })?
            .write_all_at(contents, 0)
    }

    /// Replaces a valid file atomically, once every file that `contents` may list is durable.
    pub(super) fn replace_file(&self, path: &str, contents: &[u8]) -> Result<(), FileError> {
        let path = self.locate_file(path);
        self.disk.create_unsynced_directory(get_parent_directory(&path))?;
        self.disk.sync_file_system(self.directory)?;
        self.disk.replace_file(&path, contents)
    }

    /// Returns whether the anchor verifies a seal or a certificate, or `None` if there is no intact chunk to tell.
    fn verify_contents(&self) -> Result<Option<bool>, FileError> {
        let mut verdict = None;
        for segment in self.list_segments()?.into_iter().flatten() {
            if matches!(self.read_manifest(segment)?, Some(SealedOrUnsealed::Sealed(_))) {
                return Ok(Some(true));
            }
            for file in self.list_chunk_files(segment)? {
                match self.read_certificates(&file)?.pop().map(|last| last.verify_final(self.anchor).is_ok())
                {
                    Some(true) => return Ok(Some(true)),
                    Some(false) => verdict = Some(false),
                    None => continue,
                }
                break;
            }
        }
        Ok(verdict)
    }

    /// Returns the unverified certificates of `file`. It has none if it lacks the hash in its name.
    fn read_certificates(&self, file: &ChunkFile) -> Result<Vec<Certificate>, FileError> {
        let chunk = Chunk { first_height: file.first_height, height_count: 1, hash: file.hash };
        let bytes = self.read_file(&file.path)?.filter(|bytes| chunk.matches_bytes(bytes));
        Ok(bytes.and_then(|bytes| Certificate::decode_final_sequence(&bytes).ok()).unwrap_or_default())
    }

    fn list_chunk_files(&self, segment: u64) -> Result<Vec<ChunkFile>, FileError> {
        let manifest_path = format_manifest_path(segment);
        let parse_name = |name: String| {
            let (first_height, hash) = Chunk::parse_name(&name)?;
            Some(ChunkFile { path: manifest_path.replace(MANIFEST_NAME, &name), first_height, hash })
        };
        Ok(self.list_siblings(&manifest_path)?.into_iter().filter_map(parse_name).collect())
    }

    /// Returns the names in the parent directory of `path`.
    fn list_siblings(&self, path: &str) -> Result<Vec<String>, FileError> {
        let names = self.disk.list_directory(get_parent_directory(&self.locate_file(path)));
        Ok(allow_missing(names)?.unwrap_or_default())
    }

    fn locate_file(&self, path: &str) -> PathBuf {
        self.directory.join(&path[1..])
    }
}
