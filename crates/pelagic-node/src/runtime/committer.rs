//! Executes journal writes, on whichever thread the driver chooses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pelagic_protocol::JournalWrite;
use pelagic_storage::{DataDirectory, Journal};

use crate::NodeError;
use crate::telemetry::metrics::Metrics;

/// A durable write.
pub(crate) struct Commit {
    pub(crate) sequence: u64,
    pub(crate) duration: Duration,
}

pub(crate) struct Committer {
    journal: Mutex<Journal>,
    directory: Arc<DataDirectory>,
    metrics: Arc<Metrics>,
}

impl Committer {
    pub(crate) fn new(journal: Journal, directory: Arc<DataDirectory>, metrics: Arc<Metrics>) -> Self {
        Self { journal: Mutex::new(journal), directory, metrics }
    }

    /// Makes `write` durable.
    pub(crate) fn commit_write(&self, write: JournalWrite) -> Result<Commit, NodeError> {
        let start = Instant::now();
        if write.sync_history {
            self.sync_history()?;
        }
        self.journal.lock().commit_records(write.records, write.replace)?;
        let duration = start.elapsed();
        self.metrics.fsync_duration.observe(duration.as_secs_f64());
        Ok(Commit { sequence: write.sequence, duration })
    }

    pub(crate) fn repair_journal(&self) -> Result<(), NodeError> {
        Ok(Journal::repair_files(&self.journal)?)
    }

    pub(crate) fn sync_history(&self) -> Result<(), NodeError> {
        Ok(self.directory.get_history().map_or(Ok(()), |history| history.sync_as_writer())?)
    }
}
