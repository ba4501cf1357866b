//! `pelagic roster` and `pelagic roster submit`.

use std::io::{Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use pelagic_node::read_chain_token;
use serde_json::Value;

use crate::exit::{UsageContext, print_notice};
use crate::keys::MemberArguments;
use crate::local_node::{ConfigArguments, create_agent, fetch_status, format_local_url};

#[derive(Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    disable_help_subcommand = true
)]
pub struct RosterArguments {
    #[command(flatten)]
    members: MemberArguments,
    #[command(subcommand)]
    command: Option<RosterCommand>,
}

#[derive(Subcommand)]
enum RosterCommand {
    /// Submit the roster to this host's validator, instead of printing it
    Submit(SubmitArguments),
}

#[derive(Args)]
struct SubmitArguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// The epoch in which these members sit [default: the first that is not sealed]
    #[arg(long)]
    epoch: Option<u64>,
    /// Read the token from this file instead of the configuration's
    #[arg(long, value_name = "FILE")]
    chain_token_file: Option<PathBuf>,
    #[command(flatten)]
    members: MemberArguments,
}

pub fn run_roster(arguments: &RosterArguments) -> Result<()> {
    if let Some(RosterCommand::Submit(arguments)) = &arguments.command {
        return submit_roster(arguments);
    }
    let (roster, root) = arguments.members.encode_roster()?;
    print_notice(&format!("The committee_root is {root}."));
    Ok(stdout().write_all(&roster)?)
}

fn submit_roster(arguments: &SubmitArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    let token = read_chain_token(arguments.chain_token_file.as_ref().unwrap_or(&config.chain_token_file))
        .mark_usage_error()?;
    let (roster, root) = arguments.members.encode_roster()?;
    let epoch = match arguments.epoch {
        Some(epoch) => epoch,
        None => fetch_status(&config)?["sealed_epoch"].as_u64().map_or(1, |sealed_epoch| sealed_epoch + 1),
    };
    let url = format_local_url(config.chain_listen, &format!("/v1/rosters/{epoch}"));
    let request = create_agent().put(&url).header("authorization", format!("Bearer {}", *token));
    let response =
        request.send(&roster).with_context(|| format!("the validator does not answer at {url}"))?;
    let status = response.status();
    if !status.is_success() {
        let reply: Value = response.into_body().read_json().unwrap_or_default();
        bail!(
            "the validator has refused the roster of epoch {epoch}, with status {status}: {}",
            reply["error"]["message"]
        );
    }
    print_notice(&format!(
        "The validator has stored the roster of epoch {epoch}, whose committee_root is {root}."
    ));
    Ok(())
}
