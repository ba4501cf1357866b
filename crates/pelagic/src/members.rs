//! `pelagic members`.

use std::io::{Write, stdout};

use anyhow::{Context, Result};
use clap::Args;
use pelagic_devnet::files::encode_json;
use serde_json::Value;
use tabwriter::TabWriter;

use crate::client::{ServerArguments, replace_control_characters};

/// Each heading with its field of `/v1/members`.
const COLUMNS: [(&str, &str); 11] = [
    ("index", "index"),
    ("address", "address"),
    ("version", "version"),
    ("upgrade", "upgrade_height"),
    ("reachable", "reachable"),
    ("round_trip", "round_trip_ms"),
    ("last_vote", "last_vote_height"),
    ("share", "has_share"),
    ("dealing", "dealing"),
    ("participation", "participation"),
    ("path", "path"),
];

#[derive(Args)]
pub struct MembersArguments {
    #[command(flatten)]
    servers: ServerArguments,
    /// Print the JSON of /v1/members
    #[arg(long)]
    json: bool,
}

fn format_cell(member: &Value, field: &str) -> String {
    let text = match (field, &member[field], member[field].as_f64()) {
        (_, Value::Null, _) => "-".into(),
        (_, Value::Bool(is_true), _) => if *is_true { "yes" } else { "no" }.into(),
        (_, Value::String(text), _) => text.clone(),
        ("round_trip_ms", _, Some(milliseconds)) => format!("{milliseconds:.1}ms"),
        ("participation", _, Some(fraction)) => format!("{:.0}%", fraction * 100.0),
        (_, value, _) => value.to_string(),
    };
    replace_control_characters(&text)
}

pub fn run_members(arguments: &MembersArguments) -> Result<()> {
    let (endpoint, document) = arguments.servers.fetch_document("members")?;
    if arguments.json {
        return Ok(stdout().write_all(&encode_json(&document))?);
    }
    let members =
        document["members"].as_array().with_context(|| format!("{endpoint} sent no array of members"))?;
    let mut table = TabWriter::new(stdout());
    writeln!(table, "{}", COLUMNS.map(|(heading, _)| heading).join("\t"))?;
    for member in members {
        writeln!(table, "{}", COLUMNS.map(|(_, field)| format_cell(member, field)).join("\t"))?;
    }
    Ok(table.flush()?)
}
