//! The scheduling priority of a thread.

use std::io;

use rustix::process::{getpid, getpriority_process, setpriority_process};

/// Sets the nice value of the calling thread to that of the main thread plus `niceness_increment`.
pub fn lower_thread_priority(niceness_increment: u8) -> io::Result<()> {
    let main_niceness = getpriority_process(Some(getpid()))?;
    Ok(setpriority_process(None, main_niceness + i32::from(niceness_increment))?)
}

pub(crate) fn apply_niceness(niceness_increment: u8) {
    if let Err(error) = lower_thread_priority(niceness_increment) {
        tracing::warn!(%error, niceness_increment, "cannot lower the priority of the client API");
    }
}
