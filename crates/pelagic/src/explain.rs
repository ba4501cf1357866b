//! `pelagic explain`.

use std::io::{Write, stdout};

use anyhow::{Context, Result};
use clap::Args;
use pelagic_devnet::files::encode_json;
use serde::Deserialize;

use crate::client::{ServerArguments, replace_control_characters};

#[derive(Args)]
pub struct ExplainArguments {
    /// One of the node's last 4,096 heights, or of its last 256 slow ones
    #[arg(value_name = "HEIGHT")]
    height: u64,
    #[command(flatten)]
    servers: ServerArguments,
    /// Print the JSON of /v1/heights/HEIGHT
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Record {
    finalized_at_ms: Option<u64>,
    collectors: Vec<u16>,
    steps: Option<Steps>,
    delays: Vec<Delay>,
}

#[derive(Deserialize)]
struct Steps {
    vote_ms: f64,
    sign_ms: f64,
    store_ms: f64,
}

#[derive(Deserialize)]
struct Delay {
    step: String,
    waited_ms: u64,
    missing_members: Option<Vec<u16>>,
}

fn format_indices(indices: &[u16]) -> String {
    match indices {
        [] => "none".into(),
        _ => Vec::from_iter(indices.iter().map(u16::to_string)).join(", "),
    }
}

pub fn run_explain(arguments: &ExplainArguments) -> Result<()> {
    let (endpoint, document) = arguments.servers.fetch_document(&format!("heights/{}", arguments.height))?;
    let mut output = stdout().lock();
    if arguments.json {
        return Ok(output.write_all(&encode_json(&document))?);
    }
    let record: Record =
        serde_json::from_value(document).with_context(|| format!("{endpoint} sent a malformed record"))?;
    let state = if record.finalized_at_ms.is_some() { "final" } else { "open" };
    writeln!(output, "height      {}, {state}", arguments.height)?;
    writeln!(output, "collectors  {}", format_indices(&record.collectors))?;
    match record.steps {
        Some(Steps { vote_ms, sign_ms, store_ms }) => writeln!(
            output,
            "steps       vote {vote_ms:.1} ms, sign {sign_ms:.1} ms, store {store_ms:.1} ms"
        )?,
        None if record.finalized_at_ms.is_some() => {
            writeln!(output, "steps       unknown, because an outcome arrived before this node signed")?
        }
        None => {}
    }
    for Delay { step, waited_ms, missing_members } in record.delays {
        let members = match missing_members {
            Some(indices) => format!("missing members: {}", format_indices(&indices)),
            None => "ask a collector for the missing members".into(),
        };
        writeln!(
            output,
            "waiting     after {waited_ms} ms, at the {} step; {members}",
            replace_control_characters(&step)
        )?;
    }
    Ok(())
}
