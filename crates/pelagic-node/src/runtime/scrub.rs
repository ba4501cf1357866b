//! Reads the data directory of a running node, so that damage is repaired before a restart depends on the files.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use pelagic_history::{REREAD_INTERVAL, Scrubber};
use pelagic_storage::{DataDirectory, Owner};

use super::commands::DriverHandle;
use super::committer::Committer;
use super::threads::Priority;
use crate::NodeError;
use crate::files::{monitor_access, update_origin};

/// How often the files that no peer can supply are verified.
const CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// The pause after a start, which has just read those files, and while there is no history.
const IDLE_PAUSE: Duration = Duration::from_secs(5);

pub(crate) struct Scrub {
    directory: Arc<DataDirectory>,
    committer: Arc<Committer>,
    owner: Owner,
    history_scrubber: Scrubber,
    check_deadline: Instant,
    history_deadline: Instant,
}

impl Scrub {
    pub(crate) fn new(directory: Arc<DataDirectory>, committer: Arc<Committer>, owner: Owner) -> Self {
        Self {
            directory,
            committer,
            owner,
            history_scrubber: Scrubber::default(),
            // Validators that start together on one disk must not read together.
            check_deadline: Instant::now()
                + IDLE_PAUSE
                + (CHECK_INTERVAL - IDLE_PAUSE).mul_f64(fastrand::f64()),
            history_deadline: Instant::now() + IDLE_PAUSE.mul_f64(1.0 + fastrand::f64()),
        }
    }

    /// Starts the thread `scrub`, which stops `driver` at the first damage that cannot be repaired. It ends after the result
    /// is dropped.
    pub(crate) fn spawn_thread(mut self, driver: DriverHandle) -> io::Result<mpsc::Sender<Infallible>> {
        let (guard, guard_receiver) = mpsc::channel();
        std::thread::Builder::new().name("scrub".into()).spawn(move || {
            Priority::Low.apply_to_thread();
            while guard_receiver.recv_timeout(self.compute_pause()) == Err(RecvTimeoutError::Timeout) {
                if let Err(error) = monitor_access(|| self.verify_due_files()) {
                    return driver.stop_node(Err(error));
                }
            }
        })?;
        Ok(guard)
    }

    fn compute_pause(&self) -> Duration {
        let deadline = self.check_deadline.min(self.history_deadline);
        deadline.saturating_duration_since(Instant::now()).min(REREAD_INTERVAL)
    }

    fn verify_due_files(&mut self) -> Result<(), NodeError> {
        if Instant::now() >= self.check_deadline {
            self.committer.repair_journal()?;
            self.directory.repair_files(self.owner)?;
            update_origin(self.directory.get_path())?;
            self.check_deadline = Instant::now() + CHECK_INTERVAL;
        }
        self.directory.get_history().map_or(Ok(()), |history| history.reread_missing_records())?;
        if Instant::now() >= self.history_deadline {
            let pause =
                self.directory.get_history().map(|history| self.history_scrubber.scrub_records(history));
            self.history_deadline = Instant::now() + pause.transpose()?.unwrap_or(IDLE_PAUSE);
        }
        Ok(())
    }
}
