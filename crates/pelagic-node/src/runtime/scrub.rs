//! Reads the data directory of a running node, so that damage is repaired before a restart depends on the files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pelagic_history::{REREAD_INTERVAL, Scrubber};
use pelagic_storage::{DataDirectory, Owner};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::commands::DriverHandle;
use super::committer::Committer;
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

    /// Stops `driver` at the first damage that cannot be repaired.
    pub(crate) async fn run(mut self, driver: DriverHandle) {
        loop {
            let deadline = self.check_deadline.min(self.history_deadline);
            sleep(deadline.saturating_duration_since(Instant::now()).min(REREAD_INTERVAL)).await;
            match spawn_blocking(move || monitor_access(|| self.verify_due_files()).map(|()| self)).await {
                Ok(Ok(scrub)) => self = scrub,
                Ok(Err(error)) => return driver.stop_node(Err(error)),
                // The runtime is shutting down.
                Err(_) => return,
            }
        }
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
