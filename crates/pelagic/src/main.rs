//! The `pelagic` command line. `docs/cli.md` is its reference.

mod audit;
mod bench;
mod checkpoint;
mod client;
mod decommission;
mod devnet;
mod evidence;
mod exit;
mod explain;
mod history;
mod hosts;
mod keygen;
mod keys;
mod local_node;
mod members;
mod migrate;
mod participation;
mod progress;
mod roster;
mod runtime;
mod servers;
mod upgrade;
mod verify;

use std::io::{Write, stdout};
use std::process::ExitCode;

use anyhow::Result;
use clap::error::{ContextKind, ContextValue};
use clap::{CommandFactory, Parser, Subcommand};
use pelagic_client::redact_url;

/// Returns a ceremony's 20 MiB of dealings to the system, which glibc keeps (`journal/design/node-runtime.md`).
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The Pelagic Chain finality certifier.
#[derive(Parser)]
#[command(name = "pelagic", version = upgrade::get_version().to_string(), max_term_width = 110, after_help = "Start with: pelagic devnet")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    processor: runtime::ProcessorArguments,
    #[command(flatten)]
    logging: runtime::LogArguments,
}

#[derive(Subcommand)]
enum Command {
    /// Run validators and a simulated chain on this machine, and print each final certificate
    Devnet(devnet::DevnetArguments),
    /// Create one validator's keys, and print its public identity
    Keygen(keygen::KeygenArguments),
    /// Assemble a genesis file from public identities
    Genesis(keys::GenesisArguments),
    /// Assemble the body of PUT /v1/rosters/{epoch} from public identities
    Roster(roster::RosterArguments),
    /// Check that a roster can include one public identity
    VerifyIdentity(keys::VerifyIdentityArguments),
    /// Run a validator
    Node(servers::NodeArguments),
    /// Move a validator's data to another host, and fence this one
    Migrate(migrate::MigrateArguments),
    /// Stop a validator that has left the committee, and erase its data
    Decommission(decommission::DecommissionArguments),
    /// Run a relay, which verifies certificates and serves them to clients
    Relay(servers::RelayArguments),
    /// Run a sentry, which forwards the peer traffic of one hidden validator
    Sentry(pelagic_sentry::SentryOptions),
    /// Verify a certificate offline
    Verify(verify::VerifyArguments),
    /// Verify offline the ceremony that a certificate's transcript_root commits to
    VerifyTranscript(verify::TranscriptArguments),
    /// Verify offline a proof of misbehavior, and print what it shows
    VerifyEvidence(evidence::VerifyEvidenceArguments),
    /// Verify a participation report offline, and print its scores
    VerifyParticipation(participation::VerifyParticipationArguments),
    /// Fetch and verify one certificate
    Get(client::GetArguments),
    /// Follow the stream of certificates, verifying each
    Watch(client::WatchArguments),
    /// Show the state of a node or relay
    Status(client::StatusArguments),
    /// Show the reachability, share and participation of each member
    Members(members::MembersArguments),
    /// Fetch and verify the group-signed participation report of an epoch
    Participation(participation::ParticipationArguments),
    /// Show how a node saw a recent or slow height become final, and which members it awaited
    Explain(explain::ExplainArguments),
    /// List the evidence of misbehavior that a node holds, or print one proof
    Evidence(evidence::EvidenceArguments),
    /// Verify the history that a stopped node or relay has stored
    Audit(audit::AuditArguments),
    /// Export a history as static files, or import one from untrusted sources
    #[command(subcommand)]
    History(history::HistoryCommand),
    /// Commit to a stored history by hashes, so that it stays verifiable without the group key
    Checkpoint(checkpoint::CheckpointArguments),
    /// Verify offline that a certificate of a retired trust anchor is in its checkpoint
    VerifyCheckpoint(checkpoint::VerifyCheckpointArguments),
    /// Turn a hosts file into one directory of keys and configuration per host
    Provision(hosts::ProvisionArguments),
    /// Run the validators of one provisioned host
    Host(hosts::HostArguments),
    /// Measure the latency and resource use of a cluster
    Bench(bench::BenchArguments),
    /// Print the completion script for a shell
    Completions {
        /// The shell that will load the script
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    runtime::install_panic_hook();
    let arguments = Arguments::try_parse().unwrap_or_else(|error| redact_arguments(error).exit());
    if matches!(arguments.command, Command::Node(_)) {
        pelagic_node::block_node_signals();
    }
    arguments.processor.limit_instruction_set();
    let is_server = matches!(arguments.command, Command::Node(_) | Command::Relay(_) | Command::Sentry(_));
    let log_guard = arguments.logging.install_logger(is_server);
    let result = run_command(arguments.command);
    if let Some(log_guard) = log_guard {
        runtime::write_with_timeout(|| drop(log_guard));
    }
    exit::report_result(result.map_err(upgrade::execute_required_binary))
}

/// Removes the credentials of any URL that `error` quotes.
fn redact_arguments(mut error: clap::Error) -> clap::Error {
    // A list of URLs is split at each comma, so the value may be the middle of a password.
    if std::error::Error::source(&error).is_some_and(|cause| cause.is::<pelagic_client::InvalidEndpoint>()) {
        error.insert(ContextKind::InvalidValue, ContextValue::String("***".into()));
    }
    for kind in [ContextKind::InvalidValue, ContextKind::InvalidArg, ContextKind::InvalidSubcommand] {
        if let Some(ContextValue::String(text)) = error.get(kind)
            && (text.contains("://") || text.contains('@'))
        {
            error.insert(kind, ContextValue::String(redact_url(text)));
            // A tip repeats the argument.
            error.remove(ContextKind::Suggested);
        }
    }
    error
}

fn run_command(command: Command) -> Result<()> {
    if matches!(
        command,
        Command::Keygen(_) | Command::Node(_) | Command::Migrate(_) | Command::Decommission(_)
    ) {
        pelagic_node::disable_core_dumps()?;
    }
    match command {
        Command::Devnet(arguments) => devnet::run_devnet(&arguments),
        Command::Keygen(arguments) => keygen::run_keygen(&arguments),
        Command::Genesis(arguments) => keys::run_genesis(arguments),
        Command::Roster(arguments) => roster::run_roster(&arguments),
        Command::VerifyIdentity(arguments) => keys::run_verify_identity(&arguments),
        Command::Node(arguments) => servers::run_node(&arguments),
        Command::Migrate(arguments) => migrate::run_migrate(&arguments),
        Command::Decommission(arguments) => decommission::run_decommission(&arguments),
        Command::Relay(arguments) => servers::run_relay(arguments),
        Command::Sentry(options) => servers::run_sentry(options),
        Command::Verify(arguments) => verify::run_verify(&arguments),
        Command::VerifyTranscript(arguments) => verify::run_verify_transcript(&arguments),
        Command::Get(arguments) => client::run_get(&arguments),
        Command::Watch(arguments) => client::run_watch(&arguments),
        Command::Status(arguments) => client::run_status(&arguments),
        Command::Explain(arguments) => explain::run_explain(&arguments),
        Command::Members(arguments) => members::run_members(&arguments),
        Command::Participation(arguments) => participation::run_participation(&arguments),
        Command::VerifyParticipation(arguments) => participation::run_verify_participation(&arguments),
        Command::Evidence(arguments) => evidence::run_evidence(&arguments),
        Command::VerifyEvidence(arguments) => evidence::run_verify_evidence(&arguments),
        Command::Audit(arguments) => audit::run_audit(&arguments),
        Command::History(command) => history::run_history(command),
        Command::Checkpoint(arguments) => checkpoint::run_checkpoint(&arguments),
        Command::VerifyCheckpoint(arguments) => checkpoint::run_verify_checkpoint(&arguments),
        Command::Provision(arguments) => hosts::run_provision(arguments),
        Command::Host(arguments) => hosts::run_host(&arguments),
        Command::Bench(arguments) => bench::run_bench(&arguments),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "pelagic", &mut script);
            Ok(stdout().write_all(&script)?)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn argument_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }
}
