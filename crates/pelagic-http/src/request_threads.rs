//! Spreads connections over the request threads. Those read the history themselves, so a hung disk can block them.

use std::time::Duration;

use pelagic_files::is_access_stalled;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

const PROBE_TIMEOUT: Duration = Duration::from_millis(100);

pub(crate) struct RequestThreads {
    /// Each has its last probe, an empty task.
    threads: Vec<(Handle, Option<JoinHandle<()>>)>,
    last_index: usize,
}

impl RequestThreads {
    pub(crate) fn new(runtimes: Vec<Handle>) -> Self {
        Self { threads: runtimes.into_iter().map(|runtime| (runtime, None)).collect(), last_index: 0 }
    }

    /// Returns the runtime of the next thread that does not hang.
    pub(crate) async fn select_runtime(&mut self) -> Option<Handle> {
        for _ in 0..self.threads.len() {
            self.last_index = (self.last_index + 1) % self.threads.len();
            let (runtime, probe) = &mut self.threads[self.last_index];
            if !is_access_stalled()
                || (probe.as_ref().is_none_or(JoinHandle::is_finished)
                    && tokio::time::timeout(PROBE_TIMEOUT, probe.insert(runtime.spawn(async {})))
                        .await
                        .is_ok())
            {
                return Some(runtime.clone());
            }
        }
        None
    }
}
