//! Notices a journal write, file access or storage job that does not end, and a vault that fails.

use std::time::Duration;

use pelagic_types::report::UnreadyReason;

use crate::job::JobQueue;

/// A validator whose journal write takes this long signs nothing that its committee can wait for.
const JOURNAL_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// One whose storage job takes this long applies no log entry, and stores no share. A job may read all bundles.
const STORAGE_JOB_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct DiskWatchdog {
    /// When the running write of the journal started.
    journal_write_started_at: Option<Duration>,
    /// The last [`crate::Input::FileAccessStalled`].
    is_file_access_stalled: bool,
    /// The last [`crate::Input::VaultFailing`].
    is_vault_failing: bool,
    /// How many jobs of [`JobQueue::Storage`] have not ended.
    storage_job_count: usize,
    /// When the first of them started.
    storage_job_started_at: Duration,
}

impl DiskWatchdog {
    pub fn record_write_start(&mut self, now: Duration) {
        self.journal_write_started_at = Some(now);
    }

    pub fn record_write_end(&mut self) {
        self.journal_write_started_at = None;
    }

    pub fn record_file_access(&mut self, is_stalled: bool) {
        self.is_file_access_stalled = is_stalled;
    }

    pub fn record_vault_state(&mut self, is_failing: bool) {
        self.is_vault_failing = is_failing;
    }

    pub fn record_job_submission(&mut self, now: Duration, queue: JobQueue) {
        if queue == JobQueue::Storage {
            if self.storage_job_count == 0 {
                self.storage_job_started_at = now;
            }
            self.storage_job_count += 1;
        }
    }

    pub fn record_job_completion(&mut self, now: Duration, queue: JobQueue) {
        if queue == JobQueue::Storage {
            (self.storage_job_count, self.storage_job_started_at) = (self.storage_job_count - 1, now);
        }
    }

    /// Returns the most specific cause for which the disk keeps this validator from being ready.
    pub fn find_stall(&self, now: Duration) -> Option<UnreadyReason> {
        // It comes first, since it forbids the restart that may cure the others.
        if self.is_vault_failing {
            Some(UnreadyReason::FailingVault)
        } else if self.journal_write_started_at.is_some_and(|time| now >= time + JOURNAL_WRITE_TIMEOUT) {
            Some(UnreadyReason::StalledJournal)
        } else if self.is_file_access_stalled {
            Some(UnreadyReason::StalledStorage)
        } else {
            (self.storage_job_count > 0 && now >= self.storage_job_started_at + STORAGE_JOB_TIMEOUT)
                .then_some(UnreadyReason::StalledJob)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{Fixture, MemoryStore};
    use crate::{Effect, Input, Startup, StateMachine, Validator};

    fn create_validator() -> Validator {
        let fixture = Fixture::new(4);
        let startup = Startup {
            genesis: fixture.genesis.clone(),
            keys: fixture.keys[0].clone(),
            anchor: None,
            journal_records: Vec::new(),
            is_first_start: false,
            history_ranges: Vec::new(),
            retain_transcripts: false,
            config: Default::default(),
            seed: [0; 32],
        };
        Validator::new(startup, &MemoryStore::default(), Duration::ZERO).unwrap()
    }

    #[test]
    fn storage_job_is_stalled_from_its_timeout_until_its_end() {
        let mut validator = create_validator();
        let job = loop {
            match validator.poll_effect(Duration::ZERO).unwrap() {
                Effect::RunJob(job) if job.get_queue() == JobQueue::Storage => break job,
                _ => {}
            }
        };
        for (now, input, expected) in [
            (STORAGE_JOB_TIMEOUT / 2, Input::Persisted(1), None),
            (STORAGE_JOB_TIMEOUT, Input::ProbePeers, Some(UnreadyReason::StalledJob)),
            (STORAGE_JOB_TIMEOUT, Input::FileAccessStalled(true), Some(UnreadyReason::StalledStorage)),
            (STORAGE_JOB_TIMEOUT, Input::FileAccessStalled(false), Some(UnreadyReason::StalledJob)),
            (STORAGE_JOB_TIMEOUT, Input::JobCompleted(job.run(&MemoryStore::default()).unwrap()), None),
        ] {
            validator.handle_input(now, input);
            let mut reasons = validator.get_status().diagnostics.unready_reasons;
            reasons
                .retain(|reason| matches!(reason, UnreadyReason::StalledJob | UnreadyReason::StalledStorage));
            assert_eq!(reasons, expected.as_slice());
        }
    }

    #[test]
    fn journal_write_is_stalled_from_its_timeout_until_its_end() {
        let mut validator = create_validator();
        while !matches!(validator.poll_effect(Duration::ZERO).unwrap(), Effect::WriteJournal(_)) {}
        for (now, input, expected) in [
            (JOURNAL_WRITE_TIMEOUT / 2, Input::ProbePeers, false),
            (JOURNAL_WRITE_TIMEOUT, Input::ProbePeers, true),
            (JOURNAL_WRITE_TIMEOUT, Input::Persisted(1), false),
        ] {
            validator.handle_input(now, input);
            assert_eq!(
                validator.get_status().diagnostics.unready_reasons.contains(&UnreadyReason::StalledJournal),
                expected
            );
        }
    }
}
