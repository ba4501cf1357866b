//! `pelagic evidence` and `pelagic verify-evidence`.

use std::fs::File;
use std::io::{Read, Write, stdin, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use pelagic_certificate::decode_text;
use pelagic_devnet::files::encode_json;
use pelagic_node::files::{read_anchor_file, read_genesis_file, restore_genesis_file};
use pelagic_node::{NodeConfig, StoppedNode, describe_evidence};
use pelagic_protocol::{EvidenceId, read_evidence, verify_evidence_with_genesis};
use serde_json::{Value, json};

use crate::client::ServerArguments;
use crate::exit::UsageContext;

/// A proof about 1,000 members takes under 3 MiB.
const MAX_PROOF_FILE_SIZE: u64 = 4 << 20;

#[derive(Args)]
pub struct EvidenceArguments {
    /// Print the proof with this identifier, instead of the list
    #[arg(value_parser = parse_id)]
    id: Option<EvidenceId>,
    #[command(flatten)]
    servers: ServerArguments,
    /// Read the data directory of the stopped node with this configuration file instead
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

#[derive(Args)]
pub struct VerifyEvidenceArguments {
    /// The trust anchor
    #[arg(long, value_name = "FILE")]
    anchor: PathBuf,
    /// That chain's genesis file, which a proof without a chain_binding needs
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// A proof from `pelagic evidence ID`, or - for standard input
    proof: PathBuf,
}

fn parse_id(text: &str) -> Result<EvidenceId> {
    EvidenceId::parse(text).context("expected an id that `pelagic evidence` lists")
}

fn read_stored_evidence(config_file: &Path, id: Option<EvidenceId>) -> Result<Value> {
    let config = NodeConfig::load(config_file).mark_usage_error()?;
    let node = StoppedNode::open(&config.data_directory).mark_usage_error()?;
    let Some(id) = id else { return Ok(describe_evidence(node.get_store())?) };
    let genesis =
        restore_genesis_file(&config.genesis_file, Some(node.get_genesis_hash())).mark_usage_error()?;
    let document = read_evidence(node.get_store(), &genesis, id)?;
    Ok(json!(
        document
            .with_context(|| format!("this node has no evidence {id}, or no certificate of its epoch"))?
    ))
}

pub fn run_evidence(arguments: &EvidenceArguments) -> Result<()> {
    let document = match (&arguments.config, arguments.id) {
        (Some(config_file), id) => read_stored_evidence(config_file, id)?,
        (None, Some(id)) => arguments.servers.fetch_document(&format!("evidence/{id}"))?.1,
        (None, None) => arguments.servers.fetch_document("evidence")?.1,
    };
    Ok(stdout().write_all(&encode_json(&document))?)
}

/// Returns the contents of `path`, cut just past the size limit.
fn read_proof_file(path: &Path) -> std::io::Result<Vec<u8>> {
    let reader: Box<dyn Read> =
        if path == Path::new("-") { Box::new(stdin()) } else { Box::new(File::open(path)?) };
    let mut contents = Vec::new();
    reader.take(MAX_PROOF_FILE_SIZE + 1).read_to_end(&mut contents)?;
    Ok(contents)
}

pub fn run_verify_evidence(arguments: &VerifyEvidenceArguments) -> Result<()> {
    let anchor = read_anchor_file(&arguments.anchor).mark_usage_error()?;
    let genesis = arguments.genesis.as_deref().map(read_genesis_file).transpose().mark_usage_error()?;
    let contents = read_proof_file(&arguments.proof)
        .with_context(|| format!("cannot read {}", arguments.proof.display()))
        .mark_usage_error()?;
    ensure!(
        contents.len() as u64 <= MAX_PROOF_FILE_SIZE,
        "invalid evidence: the input is larger than {MAX_PROOF_FILE_SIZE} bytes"
    );
    let text = decode_text(&contents).context("invalid evidence: the input is not UTF-8 or UTF-16 text")?;
    let document = serde_json::from_str(&text).context("invalid evidence")?;
    let finding =
        verify_evidence_with_genesis(&anchor, genesis.as_ref(), &document).context("invalid evidence")?;
    Ok(stdout().write_all(&encode_json(&finding))?)
}
