//! `pelagic checkpoint` and `pelagic verify-checkpoint`: the history of a retired trust anchor, verifiable by hashes
//! alone. `docs/disaster-recovery.md` has the format.

use std::io::{Write, stdout};
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use pelagic_certificate::{CertificateBody, TrustAnchor, decode_hex_array, encode_hex};
use pelagic_crypto::sha256::compute_sha256;
use pelagic_history::History;
use pelagic_node::files::{
    Disk, create_directory, encode_json, path_exists, read_json_file, read_text_file, replace_file,
    write_json,
};
use pelagic_node::select_anchor;
use pelagic_protocol::{Bytes, Hash};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::audit::{ChainChecker, split_range, verify_heights};
use crate::exit::UsageContext;
use crate::verify::verify_argument;

const FORMAT_VERSION: u32 = 1;
const CHECKPOINT_FILE: &str = "checkpoint.json";
/// Heights per page. A page has about 2.4 MB, and a year at two heights per second has 3,850 pages.
const PAGE_SIZE: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

#[derive(Args)]
pub struct CheckpointArguments {
    /// The data directory of a stopped node or relay. Repeat it to combine incomplete histories
    #[arg(long = "data-directory", value_name = "DIR", required = true)]
    data_directories: Vec<PathBuf>,
    /// The highest height that stays final
    #[arg(long, value_name = "HEIGHT")]
    last_height: u64,
    /// The hash of the block at --last-height, as your chain node reports it
    #[arg(long, value_name = "HEX", value_parser = decode_hex_array::<32>)]
    last_block_hash: [u8; 32],
    /// Receives checkpoint.json and its pages
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
}

#[derive(Args)]
pub struct VerifyCheckpointArguments {
    /// A checkpoint.json that you trust. The page of the certificate's height must be beside it
    #[arg(long, value_name = "FILE")]
    checkpoint: PathBuf,
    /// Hex; a file of hex, JSON or bytes; or - for standard input
    certificate: PathBuf,
}

/// Commits to the block of every height from the first of `anchor` to `last_height`.
#[derive(Serialize, Deserialize)]
#[serde(expecting = "the checkpoint.json that `pelagic checkpoint` writes")]
struct Checkpoint {
    version: u32,
    anchor: TrustAnchor,
    last_height: u64,
    last_block_hash: Hash,
    page_size: NonZeroUsize,
    page_hashes: Vec<Hash>,
}

/// Returns a page's line for `body`. It omits the fields in which the certificates of one block can differ, so that
/// every history yields the same pages.
fn format_line(body: &CertificateBody) -> String {
    let [block_hash, parent_hash] = [body.block_hash, body.parent_hash].map(|hash| encode_hex(&hash));
    format!("{} {} {block_hash} {parent_hash}", body.height, body.round)
}

fn encode_page(lines: impl Iterator<Item: AsRef<str>>) -> Vec<u8> {
    lines.flat_map(|line| [line.as_ref().as_bytes(), b"\n"].concat()).collect()
}

fn locate_page(checkpoint_path: &Path, page_index: usize) -> PathBuf {
    checkpoint_path.with_file_name(format!("page-{page_index}.txt"))
}

pub fn run_checkpoint(arguments: &CheckpointArguments) -> Result<()> {
    let path = arguments.output_directory.join(CHECKPOINT_FILE);
    ensure!(!path_exists(&path)?, "{} exists; choose another --output-directory", path.display());
    let histories = open_histories(&arguments.data_directories)?;
    let anchor = histories[0].get_anchor().clone();
    let (last_height, last_block_hash) = (arguments.last_height, Bytes(arguments.last_block_hash));
    check_histories(&histories, last_height, last_block_hash)
        .map_err(|error| explain_error(error, &arguments.data_directories, &anchor))?;

    create_directory(&arguments.output_directory)?;
    let first_height = anchor.get_first_height();
    let page_hashes = write_pages(&histories, &(first_height..=last_height), &path)?;
    let (version, page_size) = (FORMAT_VERSION, PAGE_SIZE);
    write_json(&path, &Checkpoint { version, anchor, last_height, last_block_hash, page_size, page_hashes })?;
    Ok(writeln!(stdout(), "{} covers heights {first_height} to {last_height}", path.display())?)
}

/// Opens the histories of `data_directories` with one anchor, since any copy of it may be corrupt.
fn open_histories(data_directories: &[PathBuf]) -> Result<Vec<History>> {
    let anchor = select_anchor(data_directories, None)
        .mark_usage_error()?
        .with_context(|| {
            format!("--data-directory has no history, or {}", describe_corrupt_anchor(&data_directories[0]))
        })
        .mark_usage_error()?;
    data_directories.iter().map(|path| Ok(History::open_read_only(path.join("history"), &anchor)?)).collect()
}

/// Adds a possible cause to `error`: with a corrupt `anchor`, every record has a wrong checksum.
fn explain_error(error: anyhow::Error, data_directories: &[PathBuf], anchor: &TrustAnchor) -> anyhow::Error {
    let is_unconfirmed = |path: &Path| {
        matches!(
            (History::has_records(&Disk::REAL, path), History::confirms_anchor(&Disk::REAL, path, anchor)),
            (Ok(true), Ok(false))
        )
    };
    match data_directories.iter().find(|path| is_unconfirmed(&path.join("history"))) {
        Some(path) => {
            error.context(format!("the last records are corrupt, or {}", describe_corrupt_anchor(path)))
        }
        None => error,
    }
}

fn describe_corrupt_anchor(data_directory: &Path) -> String {
    format!(
        "{} must be replaced by the chain's trust anchor file",
        data_directory.join("history/anchor.json").display()
    )
}

/// Checks that `histories` together have every height up to `last_height`, and there `last_block_hash`.
fn check_histories(histories: &[History], last_height: u64, last_block_hash: Hash) -> Result<()> {
    let (anchor, stored) = (
        histories[0].get_anchor(),
        RangeInclusiveSet::from_iter(histories.iter().flat_map(History::get_ranges)),
    );
    ensure!(
        stored.contains(&last_height),
        "the history lacks --last-height {last_height}; it has the heights {:?}",
        Vec::from_iter(stored)
    );
    let certificate = verify_heights(histories, anchor, &(last_height..=last_height))?.remove(0);
    let certified_hash = Bytes(certificate.body.block_hash);
    ensure!(
        certified_hash == last_block_hash,
        "height {last_height} certifies block {certified_hash}, not --last-block-hash {last_block_hash}; \
         choose a --last-height at which the chain and the certificates agree"
    );
    if let Some(gap) = stored.gaps(&(anchor.get_first_height()..=last_height)).next() {
        bail!("the history lacks heights {} to {}; add another --data-directory", gap.start(), gap.end());
    }
    Ok(())
}

/// Verifies the certificates of `heights`, writes their pages beside `checkpoint_path`, and returns the pages' hashes.
fn write_pages(
    histories: &[History],
    heights: &RangeInclusive<u64>,
    checkpoint_path: &Path,
) -> Result<Vec<Hash>> {
    let anchor = histories[0].get_anchor();
    let mut checker = ChainChecker::new(anchor, None);
    let mut page_hashes = Vec::new();
    for page_heights in split_range(heights, PAGE_SIZE.get()) {
        let certificates = verify_heights(histories, anchor, &page_heights)?;
        for certificate in &certificates {
            checker.check_body(&certificate.body)?;
        }
        let page = encode_page(certificates.iter().map(|certificate| format_line(&certificate.body)));
        replace_file(&locate_page(checkpoint_path, page_hashes.len()), &page)?;
        page_hashes.push(Bytes(compute_sha256(&page)));
    }
    Ok(page_hashes)
}

fn read_checkpoint(path: &Path) -> Result<Checkpoint> {
    let checkpoint: Checkpoint = read_json_file(path)?;
    let version = checkpoint.version;
    ensure!(version == FORMAT_VERSION, "{} has version {version}; expected {FORMAT_VERSION}", path.display());
    Ok(checkpoint)
}

/// Returns the `first_height` and `checkpoint_hash` of a genesis that continues the checkpoint at `path`.
pub fn read_genesis_parameters(path: &Path) -> Result<(u64, Hash)> {
    let checkpoint = read_checkpoint(path)?;
    Ok((checkpoint.last_height.saturating_add(1), Bytes(compute_sha256(&encode_json(&checkpoint)))))
}

pub fn run_verify_checkpoint(arguments: &VerifyCheckpointArguments) -> Result<()> {
    let Checkpoint { anchor, last_height, page_size, page_hashes, .. } =
        read_checkpoint(&arguments.checkpoint).mark_usage_error()?;
    let body = verify_argument(&arguments.certificate, &anchor)?.into_inner().body;
    let height = body.height;
    ensure!(
        height <= last_height,
        "invalid certificate: height {height} exceeds the checkpoint's last_height {last_height}"
    );

    let offset = usize::try_from(height - anchor.get_first_height())?;
    let (page_index, line_index) = (offset / page_size, offset % page_size);
    let page_path = locate_page(&arguments.checkpoint, page_index);
    let page = read_text_file(&page_path).mark_usage_error()?;
    let mut lines = page.trim_end().lines();
    ensure!(
        page_hashes.get(page_index) == Some(&Bytes(compute_sha256(&encode_page(lines.clone())))),
        "{} does not have the checkpoint's hash; get it from another source",
        page_path.display()
    );
    let expected_line = lines.nth(line_index).unwrap_or_default();
    ensure!(
        format_line(&body) == expected_line,
        "invalid certificate: it contradicts the checkpoint, whose height, round, block_hash and parent_hash are \
         {expected_line}"
    );
    let block_hash = encode_hex(&body.block_hash);
    Ok(writeln!(
        stdout(),
        "valid, in the checkpoint: height {height}, round {}, block {block_hash}",
        body.round
    )?)
}
