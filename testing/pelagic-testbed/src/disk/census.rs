//! A compact summary of the certificates on a host's disks.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::damage::list_files;

/// In an encoded certificate.
const HEIGHT_OFFSET: usize = 9;
const BLOCK_HASH_OFFSET: usize = 29;

/// One line of `pelagic audit --list`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct StoredCertificate {
    /// The certified height.
    pub height: u64,
    /// The certified block.
    #[serde(with = "hex")]
    pub block_hash: [u8; 32],
    /// The first bytes of the digest, which tell variants apart.
    #[serde(with = "hex")]
    pub digest_prefix: [u8; 8],
}

/// The contents of stopped validators' disks.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Census {
    /// The distinct certificates on any of the disks, in height order.
    pub certificates: Vec<StoredCertificate>,
    /// For each readable disk, its validator and the indices into `certificates` that it holds.
    pub disks: Vec<(usize, Vec<Range<usize>>)>,
    /// For each disk that failed its audit, its validator and the error.
    pub errors: Vec<(usize, String)>,
}

impl Census {
    /// Audits each validator's data directory with the `pelagic` binary at `program`.
    pub fn take(program: &Path, data_directories: &[(usize, PathBuf)]) -> Self {
        let audit = |(validator, directory): &(usize, PathBuf)| (*validator, audit_disk(program, directory));
        Self::from_listings(data_directories.par_iter().map(audit).collect())
    }

    /// Builds the summary from each validator's audit result.
    pub fn from_listings(listings: Vec<(usize, Result<BTreeSet<StoredCertificate>>)>) -> Self {
        let distinct: BTreeSet<_> =
            listings.iter().flat_map(|(_, listing)| listing).flatten().copied().collect();
        let indices: BTreeMap<_, _> = distinct.iter().copied().zip(0..).collect();
        let mut census = Self { certificates: distinct.into_iter().collect(), ..Self::default() };
        for (validator, listing) in listings {
            match listing {
                Ok(listing) => {
                    let held: Vec<usize> = listing.iter().map(|certificate| indices[certificate]).collect();
                    let runs = held.chunk_by(|left, right| left + 1 == *right);
                    census.disks.push((validator, runs.map(|run| run[0]..run[0] + run.len()).collect()));
                }
                Err(error) => census.errors.push((validator, format!("{error:#}"))),
            }
        }
        census
    }

    /// Iterates over every stored copy with its validator.
    pub fn iterate_copies(&self) -> impl Iterator<Item = (usize, &StoredCertificate)> {
        self.disks.iter().flat_map(move |(validator, ranges)| {
            let indices = ranges.iter().cloned().flatten();
            indices.filter_map(move |index| Some((*validator, self.certificates.get(index)?)))
        })
    }
}

fn audit_disk(program: &Path, data_directory: &Path) -> Result<BTreeSet<StoredCertificate>> {
    // A joiner can be killed within its first start, before it has stored anything.
    if !["format.json", "anchor.json", "history"].iter().any(|name| data_directory.join(name).exists()) {
        return Ok(BTreeSet::new());
    }
    let output =
        Command::new(program).args(["audit", "--list", "--data-directory"]).arg(data_directory).output()?;
    if !output.status.success() {
        bail!("audit ended with {}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim());
    }
    let parse_line = |line: &str| {
        let [height, block_hash, digest] = line.split(' ').collect::<Vec<_>>().try_into().ok()?;
        Some(StoredCertificate {
            height: height.parse().ok()?,
            block_hash: hex::FromHex::from_hex(block_hash).ok()?,
            digest_prefix: hex::FromHex::from_hex(digest.get(..16)?).ok()?,
        })
    };
    let listing = String::from_utf8(output.stdout)?;
    let stored_blocks = search_blocks(data_directory);
    let check_line = |line: &str| {
        let listed = parse_line(line).with_context(|| format!("unexpected audit line {line:?}"))?;
        let is_stored = stored_blocks.contains(&(listed.height, listed.block_hash));
        ensure!(is_stored, "audit lists height {}, but no file has its certificate", listed.height);
        Ok(listed)
    };
    listing.lines().map(check_line).collect()
}

/// Returns the height and the block hash of whatever begins like a certificate in the journal or the history. It uses none of
/// the product's readers.
fn search_blocks(data_directory: &Path) -> HashSet<(u64, [u8; 32])> {
    let mut paths = list_files(data_directory);
    paths.retain(|path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with("journal-") || path.parent().is_some_and(|parent| parent.ends_with("history"))
    });
    let mut blocks = HashSet::new();
    for content in paths.iter().filter_map(|path| fs::read(path).ok()) {
        // The version, and the high half of the epoch.
        for offset in memchr::memmem::find_iter(&content, &[1, 0, 0, 0, 0]) {
            let height = content.get(offset + HEIGHT_OFFSET..).and_then(<[u8]>::first_chunk);
            let block_hash = content.get(offset + BLOCK_HASH_OFFSET..).and_then(<[u8]>::first_chunk);
            blocks.extend(height.copied().map(u64::from_be_bytes).zip(block_hash.copied()));
        }
    }
    blocks
}
