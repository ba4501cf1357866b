//! Binds a history to one trust anchor.

use pelagic_certificate::TrustAnchor;

use crate::HistoryError;
use crate::directory::{Access, Directory};
use crate::records::Records;

const ANCHOR_FILE_NAME: &str = "anchor.json";

/// Checks the anchor against the one recorded, and records it if that is missing or corrupt.
pub(crate) fn bind_anchor(
    directory: &Directory,
    records: &Records,
    access: Access,
) -> Result<(), HistoryError> {
    let (path, expected) = (directory.path.join(ANCHOR_FILE_NAME), directory.anchor.to_json());
    let stored = match directory.read_file(ANCHOR_FILE_NAME).transpose() {
        Some(Err(error)) if !error.is_unreadable() => return Err(error.into()),
        Some(Ok(contents)) if contents == expected.as_bytes() => return Ok(()),
        result => result,
    };
    if let Some(stored) = stored {
        // The checksum of a record covers its anchor.
        let is_corrupt = match records.list_files().is_empty() {
            false => records.has_valid_tail()?,
            true => !stored.as_ref().is_ok_and(|contents| TrustAnchor::parse(contents).is_ok()),
        };
        if !is_corrupt {
            stored?;
            return Err(HistoryError::AnchorMismatch { path });
        }
        tracing::warn!(path = %path.display(), "the history's copy of the trust anchor is corrupt");
    }
    if access == Access::ReadWrite {
        directory.disk.replace_file(&path, expected.as_bytes())?;
    }
    Ok(())
}
