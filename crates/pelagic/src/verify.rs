//! `pelagic verify` and `pelagic verify-transcript`. Neither uses the network.

use std::fs::File;
use std::io::{Read, Write, stdin, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use pelagic_certificate::{
    Certificate, HexError, MAX_FILE_SIZE, TrustAnchor, VerifiedCertificate, decode_hex, encode_hex,
};
use pelagic_node::StoppedNode;
use pelagic_node::files::read_anchor_file;
use pelagic_protocol::{Bytes, verify_transcript};

use crate::exit::{UsageContext, UsageError};
use crate::progress::describe_ceremony;

#[derive(Args)]
struct CertificateArguments {
    /// The trust anchor
    #[arg(long, value_name = "FILE")]
    anchor: PathBuf,
    /// Hex; a file of hex, JSON or bytes; or - for standard input
    certificate: PathBuf,
}

#[derive(Args)]
pub struct VerifyArguments {
    #[command(flatten)]
    input: CertificateArguments,
    /// Also fail if the certificate has no receipt, which alone shows that its height is final
    #[arg(long)]
    require_final: bool,
}

#[derive(Args)]
pub struct TranscriptArguments {
    #[command(flatten)]
    input: CertificateArguments,
    /// The data directory of a stopped node that retains transcripts
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
}

impl CertificateArguments {
    fn verify_certificate(&self) -> Result<(TrustAnchor, VerifiedCertificate)> {
        let anchor = read_anchor_file(&self.anchor).mark_usage_error()?;
        let certificate = verify_argument(&self.certificate, &anchor)?;
        Ok((anchor, certificate))
    }
}

/// Verifies the certificate that `argument` names or is.
pub fn verify_argument(argument: &Path, anchor: &TrustAnchor) -> Result<VerifiedCertificate> {
    let contents = read_argument(argument).mark_usage_error()?;
    ensure!(
        contents.len() <= MAX_FILE_SIZE,
        "invalid certificate: the input is larger than {MAX_FILE_SIZE} bytes"
    );
    let certificate =
        Certificate::parse(&contents, anchor).and_then(|certificate| certificate.verify(anchor));
    certificate.context("invalid certificate")
}

/// Returns the contents that `argument` names or is, cut just past the size limit.
pub fn read_argument(argument: &Path) -> Result<Vec<u8>> {
    let is_hex = |text: &&str| {
        !matches!(
            decode_hex(&text.split_whitespace().collect::<String>()),
            Err(HexError::InvalidCharacter { .. })
        )
    };
    let reader: Box<dyn Read> = if argument == Path::new("-") {
        Box::new(stdin())
    } else if argument.exists() {
        Box::new(File::open(argument).with_context(|| format!("cannot read {}", argument.display()))?)
    } else if let Some(text) = argument.to_str().filter(is_hex) {
        Box::new(text.as_bytes())
    } else {
        bail!(UsageError(format!("{} is neither an existing file nor hex", argument.display())));
    };
    let mut contents = Vec::new();
    let result = reader.take(MAX_FILE_SIZE as u64 + 1).read_to_end(&mut contents);
    result.with_context(|| format!("cannot read {}", argument.display()))?;
    Ok(contents)
}

pub fn run_verify(arguments: &VerifyArguments) -> Result<()> {
    let (_, certificate) = arguments.input.verify_certificate()?;
    let body = &certificate.body;
    let is_final = certificate.receipt.is_some();
    ensure!(is_final || !arguments.require_final, "the certificate at height {} has no receipt", body.height);
    writeln!(
        stdout(),
        "valid, {}: height {}, epoch {}, round {}, {}/{} signers, block {}",
        if is_final { "final" } else { "without a receipt" },
        body.height,
        body.epoch,
        body.round,
        body.count_signers(),
        body.committee_size,
        encode_hex(&body.block_hash)
    )?;
    if !is_final {
        writeln!(
            stdout(),
            "height {} is not shown final: only a receipt proves that. With --require-final, this certificate fails",
            body.height
        )?;
    }
    Ok(())
}

pub fn run_verify_transcript(arguments: &TranscriptArguments) -> Result<()> {
    let (anchor, certificate) = arguments.input.verify_certificate()?;
    let node = StoppedNode::open(&arguments.data_directory).mark_usage_error()?;
    let root = Bytes(certificate.body.transcript_root);
    let (ceremony, group_key, missing_count) =
        verify_transcript(node.get_store(), node.get_genesis_hash(), root)
            .with_context(|| format!("cannot verify transcript {root}"))?;
    ensure!(
        group_key == *anchor.get_group_public_key(),
        "transcript {root} produces the group key {}, which is not the trust anchor's",
        encode_hex(&group_key.to_bytes())
    );
    writeln!(stdout(), "valid transcript {root}\n{}", describe_ceremony(&ceremony))?;
    if missing_count > 0 {
        writeln!(
            stdout(),
            "not verified: the completions of {missing_count} dealers, which only a node with retain_transcripts keeps"
        )?;
    }
    Ok(())
}
