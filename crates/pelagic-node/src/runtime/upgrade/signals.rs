//! Keeps the node's signals from being lost, or fatal, while one binary replaces another.
//!
//! `exec` resets the handlers, but keeps the signal mask and the pending signals. So every thread blocks these signals,
//! except one that exists only while the node handles them.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, mpsc};
use std::thread::JoinHandle;

use nix::sys::signal::{SigSet, Signal};

const STOP_SIGNALS: [Signal; 2] = [Signal::SIGTERM, Signal::SIGINT];

static IS_STOP_REQUESTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
/// While a [`SignalThread`] runs, no signal stays pending.
static SIGNAL_THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

fn create_signal_set() -> SigSet {
    STOP_SIGNALS.into_iter().chain([Signal::SIGHUP]).collect()
}

/// Leaves SIGTERM, SIGINT and SIGHUP pending whenever no node runs. Call it before the process starts a thread.
pub fn block_node_signals() {
    create_signal_set().thread_block().expect("the signal set is valid");
}

/// Returns whether a node of this process has received SIGTERM or SIGINT, even if it then ended for another cause.
pub fn is_stop_requested() -> bool {
    IS_STOP_REQUESTED.load(Ordering::SeqCst)
}

/// Returns whether SIGTERM or SIGINT is blocked and pending, as it is before a node has installed its handlers.
pub fn is_stop_pending() -> bool {
    if SIGNAL_THREAD_COUNT.load(Ordering::SeqCst) > 0 {
        return false;
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    mask.is_some_and(|mask| STOP_SIGNALS.into_iter().any(|signal| mask >> (signal as u32 - 1) & 1 == 1))
}

/// The thread on which the signal handlers run. After it is dropped, every handler has returned.
pub(crate) struct SignalThread(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl SignalThread {
    /// Delivers the pending and later signals. Their handlers must be installed.
    pub(crate) fn spawn() -> io::Result<Self> {
        for signal in STOP_SIGNALS {
            signal_hook::flag::register(signal as i32, IS_STOP_REQUESTED.clone())?;
        }
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("signals".into()).spawn(move || {
            create_signal_set().thread_unblock().expect("the signal set is valid");
            let _ = receiver.recv();
        })?;
        SIGNAL_THREAD_COUNT.fetch_add(1, Ordering::SeqCst);
        Ok(Self(Some((sender, thread))))
    }
}

impl Drop for SignalThread {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            SIGNAL_THREAD_COUNT.fetch_sub(1, Ordering::SeqCst);
            drop(sender);
            let _ = thread.join();
        }
    }
}
