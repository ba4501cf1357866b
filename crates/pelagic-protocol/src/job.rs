//! Background work: ceremony arithmetic and file access, which must not delay certification.

use std::io;

use crate::io::Effect;
use crate::store::Store;
use crate::validator::Validator;

/// Jobs of one queue run one at a time, in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobQueue {
    /// Ceremony arithmetic, up to a second per job.
    Arithmetic,
    /// File access and short verifications.
    Storage,
}

type Task = Box<dyn FnOnce(&dyn Store) -> io::Result<JobOutput> + Send>;

/// A unit of background work.
pub struct Job {
    queue: JobQueue,
    task: Task,
}

/// The result of a job, to be returned to the validator that created it.
pub struct JobOutput(pub(crate) Box<dyn FnOnce(&mut Validator) + Send>);

impl Job {
    /// Returns the queue on which to run.
    pub fn get_queue(&self) -> JobQueue {
        self.queue
    }

    /// Does the work. An error is a storage failure, and stops the node.
    pub fn run(self, store: &dyn Store) -> io::Result<JobOutput> {
        (self.task)(store)
    }
}

impl Validator {
    /// Runs `task` in the background, then `complete` on this validator with its result.
    pub(crate) fn spawn_job<T: Send + 'static>(
        &mut self,
        queue: JobQueue,
        task: impl FnOnce(&dyn Store) -> io::Result<T> + Send + 'static,
        complete: impl FnOnce(&mut Validator, T) + Send + 'static,
    ) {
        let task: Task = Box::new(move |store| {
            let result = task(store)?;
            Ok(JobOutput(Box::new(move |validator| complete(validator, result))))
        });
        self.outbox.push_effect(Effect::RunJob(Job { queue, task }));
    }
}
