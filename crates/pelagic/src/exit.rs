//! Exit codes: 0 on success, 1 on a failure, 2 on a usage error, 3 beyond `--max-age-ms`, 4 for a validator that must
//! not be restarted.

use std::fmt;
use std::io::{self, ErrorKind, Write};
use std::process::ExitCode;

use anyhow::{Error, Result};
use pelagic_client::ClientError;
use pelagic_node::{NodeError, StorageError};
use pelagic_protocol::StartError;

const USAGE_EXIT_CODE: u8 = 2;
const TOO_OLD_EXIT_CODE: u8 = 3;
const NO_RESTART_EXIT_CODE: u8 = 4;
/// The ends of the names of the secret fields in `identity.json`, `first-start.json` and `initial-key.json`.
const SECRET_FIELD_NAMES: [&str; 2] = ["secret_key", "decryption_key"];
/// A run of this many hexadecimal digits may be part of a key.
const MIN_KEY_DIGIT_COUNT: usize = 8;

/// An argument, or a file that an argument names, that the command cannot use.
#[derive(Debug)]
pub struct UsageError(pub String);

impl fmt::Display for UsageError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for UsageError {}

/// Marks an error as a [`UsageError`].
pub trait UsageContext<T> {
    fn mark_usage_error(self) -> Result<T>;
}

impl<T, E: Into<Error>> UsageContext<T> for Result<T, E> {
    fn mark_usage_error(self) -> Result<T> {
        self.map_err(|error| UsageError(format_error(&error.into())).into())
    }
}

/// Joins the chain of causes, without those that a message already quotes.
fn format_error(error: &Error) -> String {
    let causes = error.chain().skip(1).map(|cause| cause.to_string());
    causes.fold(error.to_string(), |message, cause| {
        if message.contains(&cause) { message } else { format!("{message}: {cause}") }
    })
}

/// Truncates `message` at the first field of a key file that it quotes with a value. Any parser may get such a file by
/// mistake.
fn remove_quoted_keys(message: String) -> String {
    let field_index = SECRET_FIELD_NAMES.iter().filter_map(|name| message.find(name)).min();
    let Some((prefix, suffix)) = field_index.map(|index| message.split_at(index)) else { return message };
    let mut hex_runs = suffix.split(|character: char| !character.is_ascii_hexdigit());
    if hex_runs.any(|run| run.len() >= MIN_KEY_DIGIT_COUNT) {
        return format!(
            "{prefix}... (omitted: the input holds secret keys, so it is probably the wrong file)"
        );
    }
    message
}

/// Prints a line that is no result to the standard error. Unlike `eprintln!`, it does not abort if the write fails.
pub fn print_notice(notice: &str) {
    let _ = writeln!(io::stderr(), "{notice}");
}

/// Prints the error, if any, and returns the exit code.
pub fn report_result(result: Result<()>) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    // The reader of the standard output has seen enough, as in `pelagic watch | head`.
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    let message = remove_quoted_keys(format_error(&error));
    // `eprintln!` panics if the write fails, which would replace the exit code by an abort.
    crate::runtime::write_with_timeout(move || _ = writeln!(io::stderr(), "error: {message}"));
    if let Some(
        ClientError::TooOld { .. } | ClientError::NoCertificate { .. } | ClientError::FutureRound { .. },
    ) = error.downcast_ref()
    {
        return ExitCode::from(TOO_OLD_EXIT_CODE);
    }
    if let Some(
        NodeError::DuplicateIdentity { .. }
        | NodeError::OlderDuplicate { .. }
        | NodeError::DataDirectory(StorageError::Fenced { .. })
        | NodeError::Start(StartError::Conflict { .. }),
    ) = error.downcast_ref()
    {
        return ExitCode::from(NO_RESTART_EXIT_CODE);
    }
    if error.is::<UsageError>() { ExitCode::from(USAGE_EXIT_CODE) } else { ExitCode::FAILURE }
}
