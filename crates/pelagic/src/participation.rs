//! `pelagic participation` and `pelagic verify-participation`.

use std::io::{Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use pelagic_certificate::{MAX_FILE_SIZE, Participation, TrustAnchor, VerifiedParticipation, encode_hex};
use pelagic_client::{Client, ClientOptions};
use pelagic_node::files::read_anchor_file;

use crate::client::{ServerArguments, run_requests};
use crate::exit::UsageContext;
use crate::verify::read_argument;

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    /// A summary, and one line per member
    Text,
    /// The JSON of the client API, on one line
    Json,
    /// The signed report as hex
    Hex,
    /// The signed report as bytes
    Binary,
}

#[derive(Args)]
pub struct ParticipationArguments {
    /// An epoch that has ended
    epoch: u64,
    /// How to print the report. `verify-participation` reads every format but text
    #[arg(long, default_value = "json")]
    format: Format,
    /// The trust anchor [default: that of the devnet in --directory]
    #[arg(long, value_name = "FILE", env = "PELAGIC_ANCHOR")]
    anchor: Option<PathBuf>,
    #[command(flatten)]
    servers: ServerArguments,
}

#[derive(Args)]
pub struct VerifyParticipationArguments {
    /// The trust anchor
    #[arg(long, value_name = "FILE")]
    anchor: PathBuf,
    /// Also fail if the report is of another epoch
    #[arg(long)]
    epoch: Option<u64>,
    /// How to print the verified report
    #[arg(long, default_value = "text")]
    format: Format,
    /// Hex; a file of hex, JSON or bytes; or - for standard input
    report: PathBuf,
}

pub fn run_participation(arguments: &ParticipationArguments) -> Result<()> {
    let (anchor, epoch) = (arguments.servers.select_anchor(arguments.anchor.as_deref())?, arguments.epoch);
    let report = run_requests(async {
        let client =
            Client::new(anchor.clone(), arguments.servers.list_endpoints()?, ClientOptions::default());
        Ok(client.mark_usage_error()?.get_participation(epoch).await?)
    })?;
    let report = report.with_context(|| {
        format!(
            "no server has a participation report of epoch {epoch}: the epoch has not ended, is not sealed there yet, \
             or had too few witnesses"
        )
    })?;
    print_report(&report, &anchor, arguments.format)
}

pub fn run_verify_participation(arguments: &VerifyParticipationArguments) -> Result<()> {
    let anchor = read_anchor_file(&arguments.anchor).mark_usage_error()?;
    let contents = read_argument(&arguments.report).mark_usage_error()?;
    ensure!(
        contents.len() <= MAX_FILE_SIZE,
        "invalid report: the input is larger than {MAX_FILE_SIZE} bytes"
    );
    let report = Participation::parse(&contents, &anchor).and_then(|report| {
        let epoch = arguments.epoch.unwrap_or(report.body.epoch);
        report.verify_epoch(&anchor, epoch)
    });
    print_report(&report.context("invalid report")?, &anchor, arguments.format)
}

fn print_report(report: &VerifiedParticipation, anchor: &TrustAnchor, format: Format) -> Result<()> {
    let (mut output, body) = (stdout().lock(), &report.body);
    match format {
        Format::Text => {
            writeln!(
                output,
                "valid: epoch {}, {}/{} witnesses, committee {}\nindex  score",
                body.epoch,
                body.witness_count,
                body.scores.len(),
                encode_hex(&body.committee_root)
            )?;
            for (index, score) in body.scores.iter().enumerate() {
                writeln!(output, "{index:<5}  {score:>4}%")?;
            }
        }
        Format::Json => writeln!(output, "{}", report.to_json(anchor.get_chain_id()))?,
        Format::Hex => writeln!(output, "{}", encode_hex(&report.encode()))?,
        Format::Binary => output.write_all(&report.encode())?,
    }
    Ok(output.flush()?)
}
