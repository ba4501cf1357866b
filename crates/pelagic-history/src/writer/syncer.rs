//! Makes the records durable, together with a snapshot that holds their second copies (H3, H5).

use parking_lot::Mutex;
use pelagic_files::{DiskFile, monitor_access};

use crate::HistoryError;
use crate::checkpoint::write_checkpoint;
use crate::contents::Contents;
use crate::digests::DigestFile;
use crate::growing_file::Caller;
use crate::index::SyncPlan;
use crate::snapshot::{CompletionWriter, SnapshotWriter};

/// The locks are taken in the order of the fields.
pub(super) struct Syncer {
    /// Serializes the syncs of each [`Caller`].
    snapshot_writers: [Mutex<SnapshotWriter>; 2],
    /// A sync waits for it only after corruption.
    pub(super) checkpoint_lock: Mutex<()>,
    completion_writer: Mutex<CompletionWriter>,
}

impl Syncer {
    pub(super) fn new() -> Self {
        Self {
            snapshot_writers: [Caller::Reader, Caller::Writer].map(SnapshotWriter::new).map(Mutex::new),
            checkpoint_lock: Mutex::new(()),
            completion_writer: Mutex::default(),
        }
    }

    pub(super) fn sync_records(
        &self,
        contents: &Contents,
        digests: &DigestFile,
        caller: Caller,
    ) -> Result<(), HistoryError> {
        let mut snapshot_writer = self.snapshot_writers[caller as usize].lock();
        contents.check_sync_state()?;
        // The checkpoint must not cover a discarded height.
        let has_discards = contents.index.read().has_discards();
        let checkpoint_guard = has_discards.then(|| self.checkpoint_lock.lock());
        let mut index = contents.index.write();
        let checkpoint_guard = checkpoint_guard
            .or_else(|| index.is_checkpoint_due().then(|| self.checkpoint_lock.try_lock()).flatten());
        let Some(mut plan) = index.begin_sync(has_discards, checkpoint_guard.is_some()) else {
            return Ok(());
        };
        drop(index);
        monitor_access(|| {
            Self::sync_files(contents, caller, &mut snapshot_writer, &mut plan)?;
            if plan.has_discards {
                digests.sync_data()?;
            }
            self.completion_writer.lock().write_completion(&contents.directory, &plan.completion)?;
            checkpoint_guard.iter().try_for_each(|_| {
                write_checkpoint(&contents.directory, &contents.records, &plan.completion.durable)
            })
        })
        .inspect_err(|error| contents.index.write().fail_sync(error.to_string()))?;
        contents.index.write().complete_sync(plan);
        Ok(())
    }

    fn sync_files(
        contents: &Contents,
        caller: Caller,
        snapshot_writer: &mut SnapshotWriter,
        plan: &mut SyncPlan,
    ) -> Result<(), HistoryError> {
        let (directory, records) = (&contents.directory, &contents.records);
        // Taken before the `fsync`, which does not cover one that is written meanwhile.
        plan.snapshot.copies = records.get_deferred_records();
        plan.snapshot.copies.extend(records.read_boundaries(&plan.completion.durable, &plan.window)?);
        let mut files = records.list_files().to_vec();
        files.retain(|file| file.take_sync_need(caller));
        let handles = Vec::from_iter(files.iter().map(|file| file.get_sync_handle(caller).clone()));
        // A new thread has the caller's priority.
        let worker = directory.disk.start_worker("history-sync", &directory.path)?;
        worker.run_concurrently(
            move || handles.iter().try_for_each(DiskFile::sync_data),
            || snapshot_writer.write_snapshot(directory, &plan.snapshot),
        )?;
        Ok(files.iter().try_for_each(|file| file.reader.file.check_link())?)
    }
}

#[cfg(test)]
mod tests {
    use pelagic_test_support::TestChain;

    use super::*;
    use crate::History;
    use crate::index::CHECKPOINT_INTERVAL;

    #[test]
    fn writer_syncs_while_a_reader_holds_its_locks() {
        let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
        let history = History::open(&directory, &chain.anchor).unwrap();
        history.insert(&chain.build_unsigned_range(1..=CHECKPOINT_INTERVAL)).unwrap();
        let syncer = &history.get_writer().unwrap().syncer;
        let _guards =
            (syncer.snapshot_writers[Caller::Reader as usize].lock(), syncer.checkpoint_lock.lock());
        history.sync_as_writer().unwrap();
        assert!(!history.needs_sync(&(1..=CHECKPOINT_INTERVAL)));
    }
}
