//! The record files of a history, one per certificate size: `certificates-v1-SIZE.bin`.
//!
//! Each is sparse and indexed by height, and a height has a record in at most one. So no table says which file holds an
//! epoch. The format version and the size are in the name, so there is no header to lose either.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use pelagic_certificate::{MAX_COMMITTEE_SIZE, MIN_COMMITTEE_SIZE, compute_final_size};
use pelagic_files::Disk;
use rangemap::RangeInclusiveSet;

use crate::HistoryError;
use crate::directory::{Access, Directory};
use crate::growing_file::{Certificates, GrowingFile};
use crate::window::CopyWindow;

const CERTIFICATE_SIZES: RangeInclusive<usize> =
    compute_final_size(MIN_COMMITTEE_SIZE)..=compute_final_size(MAX_COMMITTEE_SIZE);

/// No thread holds the lock during I/O.
#[derive(Default)]
pub(crate) struct Records(RwLock<Arc<[Arc<GrowingFile>]>>);

impl Records {
    /// Opens the record files of `directory`.
    pub(crate) fn open(directory: &Directory, access: Access) -> Result<Self, HistoryError> {
        let open_file = |name: String| {
            let size = name
                .strip_prefix("certificates-v1-")
                .and_then(|rest| rest.strip_suffix(".bin")?.parse().ok());
            match size.filter(|size| CERTIFICATE_SIZES.contains(size)) {
                Some(size) => GrowingFile::open(directory, size, access).map(Arc::new),
                None => Err(HistoryError::UnsupportedFormat { path: directory.path.join(name) }),
            }
        };
        let mut names = list_record_files(&directory.disk, &directory.path)?;
        names.sort();
        Ok(Self(RwLock::new(names.into_iter().map(open_file).collect::<Result<_, _>>()?)))
    }

    pub(crate) fn list_files(&self) -> Arc<[Arc<GrowingFile>]> {
        self.0.read().clone()
    }

    /// Returns the file for certificates of `certificate_size` bytes, which it creates if needed. Calls must not overlap.
    pub(crate) fn open_file(
        &self,
        directory: &Directory,
        certificate_size: usize,
    ) -> Result<Arc<GrowingFile>, HistoryError> {
        let files = self.list_files();
        if let Some(file) = files.iter().find(|file| file.reader.layout.certificate_size == certificate_size)
        {
            return Ok(file.clone());
        }
        let file = Arc::new(GrowingFile::open(directory, certificate_size, Access::ReadWrite)?);
        // Only the first sync of a process covers the directory.
        if !files.is_empty() {
            directory.sync_entries()?;
        }
        *self.0.write() = files.iter().cloned().chain([file.clone()]).collect();
        Ok(file)
    }

    /// Calls `visit` with each of `heights` and its certificate, if a file has a valid record of it.
    pub(crate) fn read_records(
        &self,
        heights: RangeInclusive<u64>,
        mut visit: impl FnMut(u64, Option<&[u8]>),
    ) -> Result<(), HistoryError> {
        let files = self.list_files();
        if let [file] = &*files {
            return file.read_records(heights, |height, record| visit(height, record.ok()));
        }
        let mut certificates = vec![None; heights.clone().count()];
        for file in files.iter() {
            if file.may_have_records(&heights)? {
                file.read_records(heights.clone(), |height, record| {
                    if let Ok(certificate) = record {
                        certificates[(height - heights.start()) as usize] = Some(certificate.to_vec());
                    }
                })?;
            }
        }
        heights.zip(certificates).for_each(|(height, certificate)| visit(height, certificate.as_deref()));
        Ok(())
    }

    /// Returns the heights whose records could share a block with one of `heights`, in any file.
    pub(crate) fn extend_to_blocks(&self, heights: RangeInclusive<u64>) -> RangeInclusive<u64> {
        self.list_files().iter().fold(heights.clone(), |union, file| {
            let (first, last) = file.reader.layout.extend_to_blocks(heights.clone()).into_inner();
            first.min(*union.start())..=last.max(*union.end())
        })
    }

    /// Returns whether one of the last records of a file is valid.
    pub(crate) fn has_valid_tail(&self) -> Result<bool, HistoryError> {
        self.list_files()
            .iter()
            .try_fold(false, |is_valid, file| Ok(is_valid || file.reader.has_valid_tail()?))
    }

    /// Returns the certificate size of each file that has a whole record, and the height of its last one.
    pub(crate) fn list_ends(&self) -> Result<Vec<(u64, u64)>, HistoryError> {
        let mut ends = Vec::new();
        for file in self.list_files().iter() {
            let size = file.reader.layout.certificate_size as u64;
            ends.extend(file.reader.get_extent()?.map(|extent| (size, *extent.end())));
        }
        Ok(ends)
    }

    /// See [`GrowingFile::read_certificates`].
    pub(crate) fn read_certificates(
        &self,
        heights: &RangeInclusiveSet<u64>,
    ) -> Result<Certificates, HistoryError> {
        self.merge_certificates(|file| file.read_certificates(heights.iter().cloned()))
    }

    /// See [`GrowingFile::read_boundaries`].
    pub(crate) fn read_boundaries(
        &self,
        stored: &RangeInclusiveSet<u64>,
        window: &CopyWindow,
    ) -> Result<Certificates, HistoryError> {
        self.merge_certificates(|file| file.read_boundaries(stored, window))
    }

    /// See [`GrowingFile::get_deferred_records`].
    pub(crate) fn get_deferred_records(&self) -> Certificates {
        self.list_files().iter().flat_map(|file| file.get_deferred_records()).collect()
    }

    /// See [`GrowingFile::prune_copies`].
    pub(crate) fn prune_copies(&self, stored: &RangeInclusiveSet<u64>, window: &CopyWindow) {
        self.list_files().iter().for_each(|file| file.prune_copies(stored, window));
    }

    fn merge_certificates(
        &self,
        read_file: impl Fn(&GrowingFile) -> Result<Certificates, HistoryError>,
    ) -> Result<Certificates, HistoryError> {
        let mut certificates = Certificates::new();
        for file in self.list_files().iter() {
            certificates.append(&mut read_file(file)?);
        }
        Ok(certificates)
    }
}

/// Returns the name of each record file of any version.
pub(crate) fn list_record_files(disk: &Disk, directory: &Path) -> Result<Vec<String>, HistoryError> {
    let mut names = disk.list_directory(directory)?;
    names.retain(|name| name.starts_with("certificates-"));
    Ok(names)
}
