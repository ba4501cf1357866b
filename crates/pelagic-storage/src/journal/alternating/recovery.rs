//! Decides whether what follows the last valid commit is nothing, a torn write, or damage. It does no I/O.

use std::cmp::Ordering::{self, Equal, Greater, Less};

use super::scan::Scan;
use crate::files::BLOCK_SIZE;
use crate::journal::file_access::Location;

/// What the files show about the end of a journal.
#[derive(Clone, Copy, Debug)]
struct Evidence {
    /// A valid frame follows an invalid one.
    has_gap: bool,
    /// How the highest valid end position compares with the end of the last valid commit. `journal-end` counts only if it
    /// is higher: a power loss can keep it while it destroys the same position in an end file.
    position: Option<Ordering>,
    /// An end file exists without a valid position.
    has_invalid_position: bool,
    /// Another append or replacement may have started.
    is_unterminated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    /// No commit has started after the last valid one.
    Complete,
    /// The commit that may have started was never acknowledged.
    Torn,
    /// A commit before the last is damaged.
    Gap,
    /// An acknowledged commit is missing.
    Lost,
    /// The invalid bytes may be an acknowledged commit whose end position is damaged too.
    Ambiguous,
}

#[rustfmt::skip]
fn decide_verdict(evidence: Evidence) -> Verdict {
    let Evidence { has_gap, position, has_invalid_position, is_unterminated } = evidence;
    match (has_gap, position, has_invalid_position, is_unterminated) {
        (true,  _,             _,     _    ) => Verdict::Gap,
        (false, Some(Greater), _,     _    ) => Verdict::Lost,
        (false, _,             _,     false) => Verdict::Complete,
        (false, None,          _,     true ) => Verdict::Ambiguous,
        // The invalid position may be that of the next commit.
        (false, Some(Equal),   true,  true ) => Verdict::Ambiguous,
        (false, Some(Equal),   false, true ) => Verdict::Torn,
        // Commits alternate between the end files, so the next commit's position would have replaced this one.
        (false, Some(Less),    _,     true ) => Verdict::Torn,
    }
}

/// Fails with the location of the corruption, unless `scan`, whose commits are padded, has every acknowledged one.
pub(super) fn check_padded_end(scan: &Scan) -> Result<(), Location> {
    let (gap, unterminated_locations) = (scan.find_gap(BLOCK_SIZE), scan.list_unterminated_locations());
    let lost_commit = scan.find_lost_commit();
    let evidence = Evidence {
        has_gap: gap.is_some(),
        position: lost_commit.map(|_| Greater).or(scan.durable_end.map(|position| position.cmp(&scan.end))),
        has_invalid_position: scan.has_invalid_position,
        is_unterminated: !unterminated_locations.is_empty(),
    };
    let corruption = match decide_verdict(evidence) {
        Verdict::Complete | Verdict::Torn => return Ok(()),
        Verdict::Gap => gap,
        Verdict::Lost => lost_commit,
        Verdict::Ambiguous => unterminated_locations.first().copied(),
    };
    Err(corruption.expect("the evidence for each verdict has a location"))
}
