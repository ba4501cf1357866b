//! Running the binary, in the foreground or the background.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::{TIMEOUT, wait_until};

/// A scratch directory, which is also the working and home directory of the commands run in it.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap())
    }

    pub fn join(&self, path: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(path)
    }

    pub fn write_file(&self, path: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.join(path), contents).unwrap();
    }

    /// Builds `pelagic ARGUMENTS`; `arguments` is split at whitespace.
    pub fn build_command(&self, arguments: &str) -> Command {
        self.build_program_command(Path::new(env!("CARGO_BIN_EXE_pelagic")), arguments)
    }

    pub fn build_program_command(&self, program: &Path, arguments: &str) -> Command {
        let mut command = Command::new(program);
        command.args(arguments.split_whitespace()).current_dir(self.0.path());
        command.env("HOME", self.0.path()).env_remove("XDG_STATE_HOME");
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Returns the standard output of a command that must exit with 0.
    #[track_caller]
    pub fn expect_success(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "pelagic {arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn expect_failure(&self, arguments: &str, expected_code: i32, expected_message: &str) {
        let output = self.run_command(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(expected_code), "pelagic {arguments}: {output:?}");
        assert!(
            message.contains(expected_message),
            "pelagic {arguments}: {expected_message:?} is not in {message:?}"
        );
    }

    /// Starts a command with its output in the file `log_name`.
    pub fn spawn_command(&self, arguments: &str, log_name: &str) -> Process {
        Process::spawn(self.build_command(arguments), &self.join(log_name))
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("logs and data are kept in {}", self.0.path().display());
        }
    }
}

/// A background process. Dropping it interrupts it.
pub struct Process {
    child: Child,
    log_path: PathBuf,
}

impl Process {
    pub fn spawn(mut command: Command, log_path: &Path) -> Self {
        let log_file = File::create(log_path).unwrap();
        command.stdin(Stdio::null()).stdout(log_file.try_clone().unwrap()).stderr(log_file);
        Self { child: command.spawn().unwrap(), log_path: log_path.to_owned() }
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap()
    }

    #[track_caller]
    pub fn wait_for_output(&mut self, expected: &str) {
        wait_until(&format!("the output contains {expected:?}"), TIMEOUT, || {
            let status = self.child.try_wait().unwrap();
            let log = self.read_log();
            assert!(status.is_none() || log.contains(expected), "the process ended with {status:?}:\n{log}");
            log.contains(expected).then_some(())
        });
    }

    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().unwrap()
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process exits", TIMEOUT, || self.poll_exit())
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        if self.child.try_wait().unwrap().is_none() {
            send_signal(self.child.id(), signal);
        }
        self.child.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stop(Signal::INT);
        if std::thread::panicking() {
            let log = self.read_log();
            let lines: Vec<_> = log.lines().collect();
            eprintln!(
                "end of {}:\n{}",
                self.log_path.display(),
                lines[lines.len().saturating_sub(15)..].join("\n")
            );
        }
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}
