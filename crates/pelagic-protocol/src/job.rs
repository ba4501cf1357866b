//! Background work: ceremony arithmetic and file access, which must not delay certification.

use std::any::Any;
use std::io;

use pelagic_safety::{SecretAccess, SecretName, StoredSecret};
use pelagic_types::store::{SecretStore, Store};

/// Jobs of one queue run one at a time, in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobQueue {
    /// Ceremony arithmetic. A job takes up to a second, or half a minute to decrypt a dishonest dealer's chunks.
    Arithmetic,
    /// This validator's own file access, and short verifications.
    Storage,
    /// File access on behalf of peers.
    Serving,
    /// Writing and erasing keys. It takes no processor time, and must not wait for other jobs (P2).
    Secrets,
    /// Decrypting a share without which this validator cannot sign. It waits for no other job, and has normal priority.
    Decryption,
}

type Task = Box<dyn FnOnce(&dyn Store, SecretAccess<'_>) -> io::Result<Box<dyn JobResult>> + Send>;

/// A unit of background work.
pub struct Job {
    pub(crate) queue: JobQueue,
    pub(crate) task: Task,
}

/// The result of a job, to be returned to the validator that created it.
pub struct JobOutput(pub(crate) Box<dyn JobResult>, pub(crate) JobQueue);

/// What a job returns. Each component defines its own results, and the validator routes them by their types.
pub(crate) trait JobResult: Any + Send {}

/// Nothing awaits this job.
impl JobResult for () {}

/// The result of a job that changes the stored secrets.
pub(crate) enum SecretResult {
    Stored(StoredSecret),
    Erased(Vec<SecretName>),
}

impl JobResult for SecretResult {}

impl dyn JobResult {
    /// Returns this result if it is a `T`, and otherwise gives it back.
    pub(crate) fn downcast<T: JobResult>(self: Box<Self>) -> Result<T, Box<Self>> {
        match (&*self as &dyn Any).is::<T>() {
            true => Ok(*(self as Box<dyn Any>).downcast().expect("the type was checked")),
            false => Err(self),
        }
    }
}

impl Job {
    /// Returns the queue on which to run.
    pub fn get_queue(&self) -> JobQueue {
        self.queue
    }

    /// Does the work. An error is a storage failure, and stops the node.
    pub fn run(self, store: &dyn SecretStore) -> io::Result<JobOutput> {
        (self.task)(store, SecretAccess::new(store)).map(|result| JobOutput(result, self.queue))
    }
}
