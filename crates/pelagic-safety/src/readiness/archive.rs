//! Decides whether a validator may be ready while it still copies the archive (S15).

/// Who holds the *archive*, which is every epoch before the last two.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum ArchiveCustody {
    /// This process has neither held it nor seen a quorum claim it.
    #[default]
    Unknown,
    /// `q` other members have claimed it to this process, so `f + 1` correct ones hold it. An operator who replaces the disk
    /// of one of those next finds that member unready, until `q` hold it again.
    Delegated,
    /// This process has held it. Any height that it loses afterward must be fetched before it is ready again.
    Own,
}

impl ArchiveCustody {
    /// Returns the custody of a recovered validator. `has_quorum_of_claims` is called only if the result depends on it.
    pub fn advance_custody(self, holds_archive: bool, has_quorum_of_claims: impl FnOnce() -> bool) -> Self {
        match self {
            _ if holds_archive => Self::Own,
            Self::Unknown if has_quorum_of_claims() => Self::Delegated,
            _ => self,
        }
    }
}
