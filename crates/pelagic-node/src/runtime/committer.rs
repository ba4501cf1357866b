//! Executes journal writes, on whichever thread the driver chooses.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pelagic_protocol::JournalWrite;
use pelagic_storage::{DataDirectory, Journal};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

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

/// The thread `journal`, which commits one write at a time. It ends after this is dropped.
pub(crate) struct CommitThread {
    writes: mpsc::Sender<JournalWrite>,
    results: UnboundedReceiver<Result<Commit, NodeError>>,
    is_busy: bool,
}

impl CommitThread {
    pub(crate) fn spawn(committer: Arc<Committer>) -> io::Result<Self> {
        let ((writes, pending_writes), (result_sender, results)) = (mpsc::channel(), unbounded_channel());
        let commit_writes = move || {
            pending_writes.iter().for_each(|write| drop(result_sender.send(committer.commit_write(write))))
        };
        std::thread::Builder::new().name("journal".into()).spawn(commit_writes)?;
        Ok(Self { writes, results, is_busy: false })
    }

    pub(crate) fn submit_write(&mut self, write: JournalWrite) {
        self.writes.send(write).expect("the thread runs while its sender exists");
        self.is_busy = true;
    }

    /// Returns the result of the submitted write, or `None` if there is none. It is cancellation-safe.
    pub(crate) async fn wait_for_commit(&mut self) -> Option<Result<Commit, NodeError>> {
        if !self.is_busy {
            return None;
        }
        let result = self.results.recv().await.expect("the thread answers each write");
        self.is_busy = false;
        Some(result)
    }
}
