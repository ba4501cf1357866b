//! Runs `wrapping_key_command`. `docs/secrets.md` specifies its interface.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use pelagic_certificate::decode_hex;
use pelagic_storage::{KeyVault, WrappingKey};
use rustix::process::{Pid, Signal, kill_process_group};
use zeroize::Zeroizing;

use crate::files::{FileError, monitor_access};

/// Below the 15 s after which the node reports a stalled disk.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Every operation is idempotent, so a failed call is repeated after each of these pauses.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(2)];
const ID_LENGTH: usize = 32;
const MAX_MESSAGE_LENGTH: usize = 1000;

pub(super) struct KeyCommand {
    program: PathBuf,
    arguments: Vec<String>,
    timeout: Duration,
}

impl KeyCommand {
    /// Returns `None` if `words` is empty.
    pub(super) fn new(words: &[String]) -> Option<Self> {
        let (program, arguments) = words.split_first()?;
        Some(Self { program: program.into(), arguments: arguments.into(), timeout: CALL_TIMEOUT })
    }

    /// Returns the standard output of the first call that succeeds.
    fn run_operation(&self, operation: &[&str]) -> Result<Zeroizing<Vec<u8>>, FileError> {
        let mut delays = RETRY_DELAYS.into_iter();
        loop {
            match (monitor_access(|| self.call_program(operation)), delays.next()) {
                (Ok(output), _) => return Ok(output),
                (Err(error), None) => {
                    return Err(self.create_error(format!("`{}` failed: {error}", operation.join(" "))));
                }
                (Err(error), Some(delay)) => {
                    tracing::warn!(%error, operation = operation[0], "wrapping_key_command failed; retrying");
                    thread::sleep(delay);
                }
            }
        }
    }

    fn call_program(&self, operation: &[&str]) -> io::Result<Zeroizing<Vec<u8>>> {
        let mut command = Command::new(&self.program);
        command.args(&self.arguments).args(operation).process_group(0);
        let child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let (group, (sender, receiver)) = (Pid::from_child(&child), mpsc::channel());
        thread::Builder::new()
            .name("key-command".into())
            .spawn(move || sender.send(child.wait_with_output()))?;
        let Ok(output) = receiver.recv_timeout(self.timeout) else {
            // It may have ended meanwhile.
            let _ = kill_process_group(group, Signal::KILL);
            return Err(io::Error::other(format!("it exceeded the timeout of {:?}", self.timeout)));
        };
        let output = output?;
        let stdout = Zeroizing::new(output.stdout);
        if !output.status.success() {
            let message =
                String::from_utf8_lossy(&output.stderr[..output.stderr.len().min(MAX_MESSAGE_LENGTH)]);
            return Err(io::Error::other(format!("{}; {:?}", output.status, message.trim())));
        }
        Ok(stdout)
    }

    fn fetch_key(&self, operation: &str, id: &str) -> Result<WrappingKey, FileError> {
        let output = self.run_operation(&[operation, id])?;
        let bytes =
            str::from_utf8(&output).ok().and_then(|text| decode_hex(text.trim()).ok()).map(Zeroizing::new);
        let key = bytes.and_then(|bytes| bytes.as_slice().try_into().ok()).map(Zeroizing::new);
        key.ok_or_else(|| {
            self.create_error(format!("`{operation} {id}` did not print a key of 64 hex digits"))
        })
    }
}

impl KeyVault for KeyCommand {
    fn create_key(&self, id: &str) -> Result<WrappingKey, FileError> {
        self.fetch_key("create", id)
    }

    fn read_key(&self, id: &str) -> Result<WrappingKey, FileError> {
        self.fetch_key("read", id)
    }

    fn destroy_key(&self, id: &str) -> Result<(), FileError> {
        self.run_operation(&["destroy", id]).map(drop)
    }

    fn list_ids(&self) -> Result<BTreeSet<String>, FileError> {
        let output = self.run_operation(&["list"])?;
        let parse_id = |word: &str| {
            let is_id = word.len() == ID_LENGTH && word.bytes().all(|byte| byte.is_ascii_hexdigit());
            is_id.then(|| word.to_ascii_lowercase())
        };
        let ids =
            str::from_utf8(&output).ok().and_then(|text| text.split_whitespace().map(parse_id).collect());
        ids.ok_or_else(|| {
            self.create_error(format!("`list` printed more than ids of {ID_LENGTH} hex digits"))
        })
    }

    fn get_program(&self) -> &Path {
        &self.program
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_command(script: &str) -> KeyCommand {
        KeyCommand::new(&["sh", "-c", script, "sh"].map(String::from)).unwrap()
    }

    #[test]
    fn call_that_hangs_is_killed_with_its_children_and_repeated() {
        let directory = tempfile::tempdir().unwrap();
        // The second call gets the lock only once the child of the first has ended.
        let script = format!(
            "cd {:?}; exec 9>lock; flock 9; if mkdir first; then sleep 600 & wait; fi; echo {}",
            directory.path(),
            "ab".repeat(32)
        );
        let command = KeyCommand { timeout: Duration::from_secs(2), ..create_command(&script) };
        assert_eq!(*command.read_key("id").unwrap(), [0xab; 32]);
    }

    #[test]
    fn errors_quote_standard_error_but_no_output() {
        for (script, expected) in
            [("echo 5ec2e7; echo full >&2; false", "full"), ("echo 5ec2e7", "64 hex digits")]
        {
            let message = create_command(script).create_key("id").unwrap_err().to_string();
            assert!(message.contains(expected) && !message.contains("5ec2e7"), "{message}");
        }
        assert!(create_command("echo 5ec2e7").list_ids().is_err());
    }
}
