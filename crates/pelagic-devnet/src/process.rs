//! Child processes. A supervised one never outlives its supervisor.
//!
//! The supervisor holds the write end of each child's standard input. However the supervisor ends,
//! `SIGKILL` included, the pipe closes, and a child that called [`exit_with_supervisor`] terminates.

use std::fs::OpenOptions;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use pelagic_node::supervision::SUPERVISED_VARIABLE;
pub use pelagic_node::supervision::exit_with_supervisor;
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use tokio::time::{Instant, sleep};

const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A child process. Dropping it ends the process, and waits for that.
pub struct ChildProcess {
    child: Child,
    drop_signal: Signal,
}

impl ChildProcess {
    /// Starts `command` with its output appended to `log_path`. Dropping the result sends it `SIGTERM`.
    ///
    /// The process holds a shared lock on `log_path` until it ends, for which a later supervisor can wait.
    pub fn spawn(command: &mut Command, log_path: &Path) -> Result<Self> {
        let log_file = OpenOptions::new().create(true).append(true).open(log_path);
        let log_file = log_file.with_context(|| format!("cannot open {}", log_path.display()))?;
        log_file.lock_shared().with_context(|| format!("cannot lock {}", log_path.display()))?;
        let child = command.stdin(Stdio::piped()).stdout(log_file.try_clone()?).stderr(log_file).spawn();
        let child = child.with_context(|| format!("cannot start {}", command.get_program().display()))?;
        Ok(Self { child, drop_signal: Signal::TERM })
    }

    /// Starts a supervised validator or relay. Dropping the result sends it `SIGKILL`.
    pub fn spawn_supervised(command: &[String], log_path: &Path) -> Result<Self> {
        let (program, arguments) = command.split_first().context("command is empty")?;
        let mut command = Command::new(program);
        // In a group of its own, so that Ctrl-C reaches only the supervisor, which then stops its children.
        let mut process =
            Self::spawn(command.args(arguments).env(SUPERVISED_VARIABLE, "1").process_group(0), log_path)?;
        process.drop_signal = Signal::KILL;
        Ok(process)
    }

    /// Returns the process id.
    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns the exit status if the process has ended, and reaps it.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("only this handle reaps the child")
    }

    /// Sends `signal`, unless the process has been reaped and its id may belong to another.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.poll_exit().is_none() {
            kill_process(Pid::from_child(&self.child), signal).expect("an unreaped child accepts signals");
        }
    }

    /// Stops the process as [`stop_processes`] does.
    pub async fn stop(self) {
        stop_processes(vec![self]).await;
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.send_signal(self.drop_signal);
        self.child.wait().expect("only this handle reaps the child");
    }
}

/// Sends `SIGTERM` to every process, and `SIGKILL` to those still running 5 seconds later.
pub async fn stop_processes(mut processes: Vec<ChildProcess>) {
    for process in &mut processes {
        process.send_signal(Signal::TERM);
        // A paused process handles `SIGTERM` only once it runs again.
        process.send_signal(Signal::CONT);
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    while !processes.is_empty() && Instant::now() < deadline {
        sleep(EXIT_POLL_INTERVAL).await;
        processes.retain_mut(|process| process.poll_exit().is_none());
    }
}
