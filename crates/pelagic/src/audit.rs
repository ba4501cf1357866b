//! `pelagic audit`: verifies every certificate on a stopped node's or relay's disk.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write, stdout};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::slice;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use pelagic_certificate::{
    Certificate, CertificateBody, FinalCertificate, TrustAnchor, encode_hex, verify_final_certificates,
};
use pelagic_files::Disk;
use pelagic_history::History;
use pelagic_node::files::read_anchor_file;
use pelagic_node::{StoppedNode, create_random_generator};
use pelagic_protocol::{EvidenceId, are_conflicting, list_evidence, read_journal_certificates};
use pelagic_segment::{Chunk, Seal};
use pelagic_storage::{HISTORY_DIRECTORY, StorageError};
use rangemap::RangeInclusiveSet;
use rayon::prelude::*;

use crate::exit::{UsageContext, UsageError, print_notice};
use crate::history::open_stored_history;

/// The certificates in one batch check.
const BATCH_SIZE: usize = 1024;
/// The batches that are held in memory and verified in parallel.
const PARALLEL_BATCH_COUNT: usize = 32;

#[derive(Args)]
pub struct AuditArguments {
    /// The data directory of a stopped node or relay
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// Verify against this trust anchor instead of the copy in the data directory
    #[arg(long, value_name = "FILE")]
    anchor: Option<PathBuf>,
    /// Print `height block_hash digest` for each stored certificate, and the summary to standard error
    #[arg(long)]
    list: bool,
}

/// Checks that certificates, given by ascending height, form one chain, and lists them.
pub struct ChainChecker<'a> {
    anchor: &'a TrustAnchor,
    listing: Option<&'a mut dyn Write>,
    last_body: Option<CertificateBody>,
}

impl<'a> ChainChecker<'a> {
    pub fn new(anchor: &'a TrustAnchor, listing: Option<&'a mut dyn Write>) -> Self {
        Self { anchor, listing, last_body: None }
    }

    pub fn check_body(&mut self, body: &CertificateBody) -> Result<()> {
        if let Some(last_body) = &self.last_body {
            let height = body.height;
            let is_conflicting = are_conflicting(last_body, body);
            if height == last_body.height {
                ensure!(!is_conflicting, "height {height} has certificates for two blocks");
            } else if height - 1 == last_body.height {
                ensure!(!is_conflicting, "height {height} does not extend its parent");
                ensure!(
                    body.round > last_body.round,
                    "the round of height {height} does not exceed its parent's"
                );
            }
        }
        if let Some(listing) = &mut self.listing {
            let digest = body.compute_digest(self.anchor.get_chain_id());
            writeln!(listing, "{} {} {}", body.height, encode_hex(&body.block_hash), encode_hex(&digest))?;
        }
        self.last_body = Some(body.clone());
        Ok(())
    }
}

pub fn run_audit(arguments: &AuditArguments) -> Result<()> {
    let pinned_anchor = arguments.anchor.as_deref().map(read_anchor_file);
    let pinned_anchor = pinned_anchor.transpose().mark_usage_error()?;
    let directory = &arguments.data_directory;
    if !directory.is_dir() {
        return Err(UsageError(format!("{} is not a directory", directory.display())).into());
    }
    let node = match StoppedNode::open_with_anchor(directory, pinned_anchor.as_ref()) {
        Err(StorageError::NotDataDirectory { .. }) if is_relay_directory(directory) => {
            return audit_relay(arguments, pinned_anchor.as_ref());
        }
        result => result?,
    };
    let has_journal_certificates = !read_journal_certificates(node.get_journal_records())?.is_empty();
    let mut output = BufWriter::new(stdout().lock());
    let summary = match pinned_anchor.as_ref().or(node.get_anchor()) {
        Some(anchor) => audit_history(
            node.get_history(),
            node.get_journal_records(),
            anchor,
            arguments.list.then_some(&mut output),
        )?,
        None if !has_journal_certificates => "no certificates: the data directory has no history".into(),
        None => bail!(
            "the journal has certificates, but the history and the trust anchor are missing; pass --anchor"
        ),
    };
    output.flush()?;
    // Only this evidence holds the second certificate.
    for id in list_evidence(node.get_store())? {
        if let EvidenceId::Conflict { height } = id {
            bail!(
                "the node has conflicting certificates at height {height}; `pelagic evidence {id}` prints them"
            );
        }
    }
    if node.get_history().is_none() && (node.get_anchor().is_some() || has_journal_certificates) {
        bail!("{} is missing or empty, but the node has had a history", directory.join("history").display());
    }
    print_summary(arguments, &mut output, &summary)
}

/// A node that has lost its `format.json` still has its other subdirectories.
fn is_relay_directory(directory: &Path) -> bool {
    directory.join(HISTORY_DIRECTORY).is_dir() && !directory.join("blobs").exists()
}

fn audit_relay(arguments: &AuditArguments, pinned_anchor: Option<&TrustAnchor>) -> Result<()> {
    let directory = arguments.data_directory.join(HISTORY_DIRECTORY);
    ensure!(
        !History::is_emptied(&Disk::REAL, &directory)?,
        "{} is empty, but the relay has had a history",
        directory.display()
    );
    let (history, mut output) =
        (open_stored_history(&arguments.data_directory, pinned_anchor)?, BufWriter::new(stdout().lock()));
    let anchor = pinned_anchor.unwrap_or(history.get_anchor());
    let summary = audit_history(Some(&history), &[], anchor, arguments.list.then_some(&mut output))?;
    output.flush()?;
    print_summary(arguments, &mut output, &summary)
}

fn print_summary(arguments: &AuditArguments, output: &mut dyn Write, summary: &str) -> Result<()> {
    if arguments.list {
        print_notice(summary);
    } else {
        writeln!(output, "{summary}")?;
    }
    Ok(output.flush()?)
}

fn audit_history<'a>(
    history: Option<&History>,
    journal_records: &[Vec<u8>],
    anchor: &'a TrustAnchor,
    listing: Option<&'a mut dyn Write>,
) -> Result<String> {
    // The journal holds certificates that the node acknowledged, whether or not their receipt arrived.
    let mut acknowledged = BTreeMap::new();
    for certificate in read_journal_certificates(journal_records)? {
        let body =
            certificate.verify(anchor).context("the journal has an invalid certificate")?.into_inner().body;
        acknowledged.insert((body.height, body.encode()), body);
    }

    let mut checker = ChainChecker::new(anchor, listing);
    let (mut final_count, mut acknowledged_count) = (0u64, 0u64);
    let (ranges, mut damaged) =
        (history.map(History::get_ranges).unwrap_or_default(), RangeInclusiveSet::new());
    if let Some(history) = history {
        if !history.find_damaged_heights()?.is_empty() {
            damaged = record_damage(history)?;
        }
        let stored_heights =
            ranges.iter().flat_map(|range| split_range(range, BATCH_SIZE * PARALLEL_BATCH_COUNT));
        for heights in stored_heights {
            let verify_intact = |damaged: &RangeInclusiveSet<u64>| {
                let runs = damaged.gaps(&heights).map(|run| verify_by_seals(history, anchor, &run));
                Ok::<_, anyhow::Error>(Vec::from_iter(
                    runs.collect::<Result<Vec<_>>>()?.into_iter().flatten(),
                ))
            };
            let certificates = verify_intact(&damaged).or_else(|_| {
                damaged.extend(record_damage(history)?);
                verify_intact(&damaged)
            })?;
            for certificate in certificates {
                let body = &certificate.body;
                while let Some(entry) =
                    acknowledged.first_entry().filter(|entry| entry.key().0 <= body.height)
                {
                    let acknowledged_body = entry.remove();
                    if acknowledged_body != *body {
                        checker.check_body(&acknowledged_body)?;
                        acknowledged_count += 1;
                    }
                }
                checker.check_body(body)?;
                final_count += 1;
            }
        }
    }
    for body in acknowledged.values() {
        checker.check_body(body)?;
        acknowledged_count += 1;
    }

    if let Some(first_height) = damaged.first().map(RangeInclusive::start) {
        let record_count: u64 = damaged.iter().map(|range| range.end() - range.start() + 1).sum();
        bail!("the history has {record_count} corrupt records, the first at height {first_height}");
    }
    let mut summary = format!("verified {final_count} final certificates");
    if let Some((history, last_height)) = history.zip(ranges.last().map(|range| *range.end())) {
        let missing_count = history.count_missing_heights();
        summary += &format!(" up to height {last_height}, with {missing_count} heights missing");
    }
    Ok(summary + &format!(", and {acknowledged_count} acknowledged certificates without a receipt"))
}

/// Returns the verified certificates of the stored `heights`. Only those that no valid seal covers need their signatures.
fn verify_by_seals(
    history: &History,
    anchor: &TrustAnchor,
    heights: &RangeInclusive<u64>,
) -> Result<Vec<FinalCertificate>> {
    let layout = history.get_segment_layout();
    let list_chunks = |segment| -> Result<Vec<Chunk>> {
        let seal = history
            .read_seal(segment)?
            .and_then(|seal| Seal::verify_encoding(anchor, segment, &seal.encode()).ok());
        let is_overlapping = |chunk: &Chunk| {
            chunk.first_height <= *heights.end() && chunk.get_heights().end() >= heights.start()
        };
        Ok(seal.iter().flat_map(|seal| seal.iterate_chunks()).filter(is_overlapping).collect())
    };
    let segments = layout.compute_segment(*heights.start())..=layout.compute_segment(*heights.end());
    let chunks = segments.into_par_iter().map(list_chunks).collect::<Result<Vec<_>>>()?.concat();
    let audit_chunk =
        |chunk: Chunk| Ok(chunk.audit_records(history, anchor, &mut create_random_generator())?);
    let mut runs = Vec::from_iter(
        chunks.into_par_iter().map(audit_chunk).collect::<Result<Vec<_>>>()?.into_iter().flatten(),
    );
    let verified = RangeInclusiveSet::from_iter(
        runs.iter().map(|run| run[0].body.height..=run[run.len() - 1].body.height),
    );
    for gap in verified.gaps(heights) {
        runs.push(verify_heights(slice::from_ref(history), anchor, &gap)?);
    }
    runs.sort_by_key(|run| run[0].body.height);
    Ok(runs.into_iter().flatten().filter(|certificate| heights.contains(&certificate.body.height)).collect())
}

/// Returns the heights whose records have a wrong checksum or signature, and makes the next start fetch them again.
fn record_damage(history: &History) -> Result<RangeInclusiveSet<u64>> {
    let mut damaged = RangeInclusiveSet::from_iter(history.find_damaged_heights()?);
    let stored = history.get_ranges();
    let batches =
        stored.iter().flat_map(|range| damaged.gaps(range)).flat_map(|range| split_range(&range, BATCH_SIZE));
    let invalid_heights =
        Vec::from_iter(batches).into_par_iter().flat_map_iter(|batch| find_invalid_heights(history, batch));
    damaged.extend(invalid_heights.map(|height| height..=height).collect::<Vec<_>>());
    if let Err(error) = history.record_damaged_heights(&Vec::from_iter(damaged.iter().cloned())) {
        tracing::warn!(%error, "cannot record the damage, so the node finds it only when it reads those records");
    }
    Ok(damaged)
}

/// Bisects `heights` for the records that the history's own anchor rejects.
fn find_invalid_heights(history: &History, heights: RangeInclusive<u64>) -> Vec<u64> {
    let (first, last) = heights.clone().into_inner();
    if verify_by_seals(history, history.get_anchor(), &heights).is_ok() {
        return Vec::new();
    }
    if first == last {
        return vec![first];
    }
    let middle = first.midpoint(last);
    [first..=middle, middle + 1..=last].map(|half| find_invalid_heights(history, half)).concat()
}

pub fn split_range(
    range: &RangeInclusive<u64>,
    size: usize,
) -> impl Iterator<Item = RangeInclusive<u64>> + use<> {
    let last_height = *range.end();
    range
        .clone()
        .step_by(size)
        .map(move |start| start..=last_height.min(start.saturating_add(size as u64 - 1)))
}

/// Returns the verified certificates of `heights`, each from one of `histories` that has a valid record.
pub fn verify_heights(
    histories: &[History],
    anchor: &TrustAnchor,
    heights: &RangeInclusive<u64>,
) -> Result<Vec<FinalCertificate>> {
    let select_batch = |batch: RangeInclusive<u64>| match verify_batch(histories, anchor, batch.clone()) {
        Err(_) if histories.len() > 1 => {
            batch.map(|height| select_valid_record(histories, anchor, height)).collect()
        }
        result => result,
    };
    let batches: Vec<_> = split_range(heights, BATCH_SIZE).collect();
    Ok(batches.into_par_iter().map(select_batch).collect::<Result<Vec<_>>>()?.concat())
}

/// Returns the first valid record of `height` in `histories`, or else the error of the first one.
fn select_valid_record(histories: &[History], anchor: &TrustAnchor, height: u64) -> Result<FinalCertificate> {
    let verify_record = |histories| Ok(verify_batch(histories, anchor, height..=height)?.remove(0));
    histories.chunks(1).map(verify_record).find(Result::is_ok).unwrap_or_else(|| verify_record(histories))
}

/// Verifies one record of each of `heights`, from any of `histories` in which its checksum is correct.
fn verify_batch(
    histories: &[History],
    anchor: &TrustAnchor,
    heights: RangeInclusive<u64>,
) -> Result<Vec<FinalCertificate>> {
    let expected_count = heights.clone().count();
    let mut records = Vec::new();
    while records.len() < expected_count {
        let (height, limit) = (heights.start() + records.len() as u64, expected_count - records.len());
        let mut runs = histories.iter().map(|history| history.read_range(height, limit));
        let run = runs.find(|run| !run.as_ref().is_ok_and(Vec::is_empty));
        records.extend(run.with_context(|| format!("the record of height {height} is corrupt"))??);
    }
    let certificates = records.iter().map(|record| Certificate::decode(record)).collect::<Result<_, _>>()?;
    Ok(verify_final_certificates(certificates, anchor, &mut create_random_generator())?)
}
