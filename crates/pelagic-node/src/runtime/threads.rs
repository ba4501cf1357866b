//! The node's threads and their priorities.

use std::io;
use std::sync::{Arc, LazyLock, mpsc};
use std::thread::JoinHandle;

use pelagic_http::lower_thread_priority;
use pelagic_protocol::{Input, Job, JobQueue};
use pelagic_storage::DataDirectory;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

use crate::NodeError;
use crate::runtime::commands::DriverHandle;

/// How much nicer than the protocol thread a low-priority thread is.
const BACKGROUND_NICENESS: u8 = 10;

/// The scheduling priority of a thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    Normal,
    Low,
}

impl Priority {
    /// Applies the priority to the calling thread. The value is absolute, because a thread inherits its creator's.
    pub(super) fn apply_to_thread(self) {
        if self == Self::Low
            && let Err(error) = lower_thread_priority(BACKGROUND_NICENESS)
        {
            tracing::warn!(%error, "cannot lower the priority of a background thread");
        }
    }
}

/// Creates a single-threaded runtime whose blocking tasks run at `priority`.
pub(crate) fn create_runtime(priority: Priority) -> io::Result<Runtime> {
    Builder::new_current_thread()
        .enable_all()
        .thread_name("blocking")
        .on_thread_start(move || priority.apply_to_thread())
        .build()
}

/// Lets a collector combine partial signatures on two cores, if this process has them.
pub(crate) fn enable_concurrent_combination() {
    if std::thread::available_parallelism().is_ok_and(|count| count.get() > 1) {
        pelagic_crypto::batch::set_join_function(join_tasks);
    }
}

/// Runs the second task on a new thread, unless the first ends before that thread starts.
fn join_tasks<T: Copy + Send + Sync + 'static>(
    [first, second]: [Box<dyn FnOnce() -> T + Send>; 2],
) -> [T; 2] {
    let second_result = Arc::new(LazyLock::new(second));
    let shared_result = second_result.clone();
    let _ = std::thread::Builder::new().name("combination".into()).spawn(move || **shared_result);
    [first(), **second_result]
}

/// A single-threaded runtime on its own thread. Dropping it cancels its tasks and joins the thread.
pub(crate) struct RuntimeThread {
    pub(crate) handle: Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl RuntimeThread {
    pub(crate) fn spawn(name: &str, priority: Priority) -> io::Result<Self> {
        let runtime = create_runtime(priority)?;
        let handle = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            priority.apply_to_thread();
            let _ = runtime.block_on(stopped);
            runtime.shutdown_background();
        })?;
        Ok(Self { handle, running: Some((stop, thread)) })
    }
}

impl Drop for RuntimeThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// One thread per [`JobQueue`]. A thread ends after this is dropped and its queue is empty.
pub(crate) struct JobThreads {
    arithmetic: mpsc::Sender<Job>,
    storage: mpsc::Sender<Job>,
    serving: mpsc::Sender<Job>,
    secrets: mpsc::Sender<Job>,
    decryption: mpsc::Sender<Job>,
}

impl JobThreads {
    pub(crate) fn spawn(directory: &Arc<DataDirectory>, driver: &DriverHandle) -> io::Result<Self> {
        let spawn_thread = |name: &str, priority: Priority| -> io::Result<_> {
            let (sender, jobs) = mpsc::channel::<Job>();
            let (directory, driver) = (directory.clone(), driver.clone());
            std::thread::Builder::new().name(name.into()).spawn(move || {
                priority.apply_to_thread();
                for job in jobs {
                    match job.run(&*directory) {
                        Ok(output) => driver.deliver_input(Input::JobCompleted(output)),
                        Err(error) => return driver.stop_node(Err(NodeError::Storage(error))),
                    }
                }
            })?;
            Ok(sender)
        };
        Ok(Self {
            arithmetic: spawn_thread("arithmetic", Priority::Low)?,
            storage: spawn_thread("storage", Priority::Low)?,
            serving: spawn_thread("serving", Priority::Low)?,
            secrets: spawn_thread("secrets", Priority::Normal)?,
            decryption: spawn_thread("decryption", Priority::Normal)?,
        })
    }

    pub(crate) fn submit_job(&self, job: Job) {
        let queue = match job.get_queue() {
            JobQueue::Arithmetic => &self.arithmetic,
            JobQueue::Storage => &self.storage,
            JobQueue::Serving => &self.serving,
            JobQueue::Secrets => &self.secrets,
            JobQueue::Decryption => &self.decryption,
        };
        // The thread is gone only after a failure, for which it has already stopped the node.
        let _ = queue.send(job);
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::getpriority_process;

    use super::*;

    #[test]
    fn joined_tasks_run_concurrently_and_keep_their_order() {
        let (sender, receiver) = mpsc::channel();
        let first = Box::new(move || receiver.recv().unwrap());
        assert_eq!(join_tasks([first, Box::new(move || sender.send(1).map_or(0, |()| 2))]), [1, 2]);
    }

    #[tokio::test]
    async fn blocking_task_of_a_low_priority_thread_has_the_same_nice_value() {
        let read_nice_value = || getpriority_process(None).unwrap();
        let expected = 19.min(read_nice_value() + i32::from(BACKGROUND_NICENESS));
        let thread = RuntimeThread::spawn("background", Priority::Low).unwrap();
        let task =
            async move { [read_nice_value(), tokio::task::spawn_blocking(read_nice_value).await.unwrap()] };
        assert_eq!(thread.handle.spawn(task).await.unwrap(), [expected; 2]);
    }
}
