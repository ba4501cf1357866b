//! Which certificates cannot be in one chain (S8).

use std::io;

use pelagic_certificate::{Certificate, CertificateBody};
use pelagic_types::store::{Store, read_stored_certificate};

/// Returns whether `first` and `second` certify different blocks or versions of one height, or adjacent heights that do
/// not link.
pub fn are_conflicting(first: &CertificateBody, second: &CertificateBody) -> bool {
    first.conflicts_with(second)
}

/// Returns a certificate in the history that conflicts with `body`.
pub fn find_stored_conflict(store: &dyn Store, body: &CertificateBody) -> io::Result<Option<Certificate>> {
    for height in [body.height, body.height.saturating_sub(1), body.height.saturating_add(1)] {
        if let Some(stored) = read_stored_certificate(store, height)?
            && are_conflicting(&stored.body, body)
        {
            return Ok(Some(stored));
        }
    }
    Ok(None)
}

/// Returns a conflict within a run of consecutive heights of `certificates`, or between one of its ends and the history.
pub fn find_run_conflict(
    store: &dyn Store,
    certificates: &[Certificate],
) -> io::Result<Option<[Certificate; 2]>> {
    for run in certificates.chunk_by(|lower, upper| lower.body.height + 1 == upper.body.height) {
        if let Some(pair) =
            run.array_windows().find(|[lower, upper]| are_conflicting(&lower.body, &upper.body))
        {
            return Ok(Some(pair.clone()));
        }
        for end in run.first().into_iter().chain(run.last()) {
            if let Some(stored) = find_stored_conflict(store, &end.body)? {
                return Ok(Some([stored, end.clone()]));
            }
        }
    }
    Ok(None)
}
