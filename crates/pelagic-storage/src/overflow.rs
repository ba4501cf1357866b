//! Keeps `blobs/` small, although each epoch adds blobs that are never deleted.
//!
//! Once it has [`MAX_FILE_COUNT`] files, `blobs/epochs.d/` is created, and each new blob of those kinds goes to one of its
//! subdirectories. No file is ever moved, and only a start lists one of them: that of the logs.

use std::path::PathBuf;

use pelagic_types::log_file::LogFile;

use crate::blobs::BlobDirectory;
use crate::files::{FileError, allow_missing};

const MAX_FILE_COUNT: usize = 1024;
/// It is no valid name of a blob.
const OVERFLOW_DIRECTORY: &str = "epochs.d";
const LOG_DIRECTORY: &str = "logs";
/// The kinds of objects that are kept for good. A hash in hex follows each.
const OBJECT_PREFIXES: [&str; 3] = ["committee-", "entry-", "sharing-"];

impl BlobDirectory {
    /// Creates the overflow directory if this one is full.
    pub(crate) fn limit_file_count(&self) -> Result<(), FileError> {
        let (disk, path) = (self.get_disk(), self.get_overflow_path());
        if !disk.path_exists(&path)? && disk.list_directory(self.get_directory())?.len() >= MAX_FILE_COUNT {
            disk.create_directory(&path)?;
        }
        Ok(())
    }

    /// Returns the directory that holds `name`, or will.
    pub(crate) fn locate_blob(&self, name: &str) -> Result<Self, FileError> {
        let shard = OBJECT_PREFIXES.iter().find_map(|prefix| name.strip_prefix(prefix)?.get(..2));
        let subdirectory = shard.or(LogFile::parse_blob_name(name).map(|_| LOG_DIRECTORY));
        let (disk, overflow_path) = (self.get_disk(), self.get_overflow_path());
        Ok(match subdirectory {
            Some(subdirectory)
                if disk.path_exists(&overflow_path)? && !disk.path_exists(&self.get_path(name))? =>
            {
                Self::new(disk, overflow_path.join(subdirectory))
            }
            _ => Self::new(disk, self.get_directory().to_owned()),
        })
    }

    /// Like [`Self::locate_blob`], and makes a subdirectory durable. A killed process may have created it without a sync.
    pub(crate) fn prepare_write(&self, name: &str) -> Result<Self, FileError> {
        let (target, disk) = (self.locate_blob(name)?, self.get_disk());
        if target.get_directory() != self.get_directory() {
            disk.create_unsynced_directory(target.get_directory())?;
            [&self.get_overflow_path(), self.get_directory()]
                .into_iter()
                .try_for_each(|path| disk.sync_directory(path))?;
        }
        Ok(target)
    }

    /// Like [`Self::list_blobs`], with the logs of the overflow directory if `prefix` selects only logs.
    pub(crate) fn list_with_overflow(&self, prefix: &str) -> Result<Vec<String>, FileError> {
        let mut names = self.list_blobs(prefix)?;
        if prefix == LogFile::PREFIX {
            names.extend(allow_missing(self.get_overflow_logs().list_blobs(prefix))?.into_iter().flatten());
            names.sort_unstable();
            names.dedup();
        }
        Ok(names)
    }

    /// Syncs the renames of a killed process in the overflow directory, because the next process relies on what it reads.
    pub(crate) fn recover_overflow(&self) -> Result<(), FileError> {
        let (disk, path) = (self.get_disk(), self.get_overflow_path());
        allow_missing(disk.list_directory(&path))?
            .into_iter()
            .flatten()
            .try_for_each(|name| disk.sync_directory(&path.join(name)))
    }

    fn get_overflow_logs(&self) -> Self {
        Self::new(self.get_disk(), self.get_overflow_path().join(LOG_DIRECTORY))
    }

    fn get_overflow_path(&self) -> PathBuf {
        self.get_directory().join(OVERFLOW_DIRECTORY)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use pelagic_simulated_disk::{Crash, SimulatedDisk};
    use pelagic_types::bytes::Bytes;
    use pelagic_types::identifiers::PeerId;
    use pelagic_types::store::Store;

    use super::*;
    use crate::{DataDirectory, Owner};

    const OWNER: Owner = Owner { genesis_hash: Bytes([0; 32]), transport_key: PeerId([0; 32]) };

    fn open_directory(disk: &SimulatedDisk) -> DataDirectory {
        disk.get_disk().create_directory(Path::new("/data")).unwrap();
        DataDirectory::open_on(&disk.get_disk(), Path::new("/data"), OWNER).unwrap()
    }

    #[test]
    fn full_directory_gains_no_file_per_epoch_and_a_crash_loses_no_blob() {
        let disk = SimulatedDisk::new(0);
        let directory = open_directory(&disk);
        (0..MAX_FILE_COUNT).for_each(|index| directory.write_blob(&format!("log-{index}"), b"old").unwrap());
        let names = ["log-7", "log-5000", "committee-ab12", "entry-ab34", "sharing-cd56"];
        let mut points = Vec::new();
        for (written_count, name) in names.iter().enumerate() {
            let ((), new_points) = disk.record_crash_points(|| {
                directory.repair_files(OWNER).unwrap();
                directory.write_blob(name, b"newer").unwrap();
            });
            points.extend(new_points.into_iter().map(|point| (point, written_count)));
        }
        points.push((disk.capture_crash_point(), names.len()));
        assert_eq!(
            disk.get_disk().list_directory(Path::new("/data/blobs")).unwrap().len(),
            MAX_FILE_COUNT + 1
        );
        assert_eq!(directory.list_blobs(LogFile::PREFIX).unwrap().len(), MAX_FILE_COUNT + 1);
        for ((point, written_count), seed) in points.iter().zip(0..) {
            // What a process has read after a kill must survive the next power loss.
            let restarted = point.restart_disk([Crash::Kill, Crash::DropUnsynced][seed as usize % 2], seed);
            let read_blobs = |disk: &SimulatedDisk| {
                let directory = open_directory(disk);
                names.map(|name| directory.read_blob(name).unwrap())
            };
            let blobs = read_blobs(&restarted);
            assert!(
                blobs[..*written_count].iter().all(|blob| blob.as_deref() == Some(b"newer")),
                "{blobs:?}"
            );
            assert_eq!(read_blobs(&restarted.restart_disk(Crash::DropUnsynced)), blobs);
        }
    }
}
