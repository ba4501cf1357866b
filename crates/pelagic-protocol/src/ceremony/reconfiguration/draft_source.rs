//! What proposers and endorsers need from the ceremony.

use std::io;

use pelagic_safety::CheckedEntry;
use pelagic_types::entry::Draft;
use pelagic_types::store::Store;

use crate::context::Context;
use crate::sync::Downloader;

/// Validates a draft and stores its entry, or returns `None`.
pub(crate) type Check = Box<dyn FnOnce(&dyn Store) -> io::Result<Option<CheckedEntry>> + Send>;

pub(crate) enum Preparation<T = Check> {
    Ready(T),
    Waiting,
    Invalid,
}

/// Builds and checks the drafts of one Open header, or those of the running ceremony's Activate.
pub(crate) trait DraftSource {
    /// Gathers what every member needs for a draft. Returns whether it has that.
    fn poll_readiness(&mut self, context: &mut Context, downloader: &mut Downloader) -> bool;

    /// Gathers what only a proposer needs for [`Self::build_draft`].
    fn prepare_draft(&mut self, _: &mut Context, _: &mut Downloader) {}

    /// Returns a draft that is valid, unless a proof or part that this validator has skipped is invalid.
    fn build_draft(&self) -> Option<Draft>;

    /// Verifies and keeps all that the own `draft` names. It is ready once every correct endorser would accept `draft`.
    fn poll_validity(&mut self, draft: &Draft) -> Preparation<()>;

    /// K10: returns a valid draft whose items are common to the members, if those of the own `draft` may not be. It must
    /// follow [`Self::poll_validity`] in each pass, and never replaces its own result.
    fn poll_replacement(&mut self, _: &mut Context, _: &mut Downloader, _draft: &Draft) -> Option<Draft> {
        None
    }

    /// Returns whether the check of `draft` awaits no item that a proposer could serve.
    fn has_items(&self, _draft: &Draft) -> bool {
        true
    }

    /// Gathers what the check of `draft` needs, at the expense of the member `proposer`.
    fn prepare_check(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        draft: &Draft,
        proposer: u16,
    ) -> Preparation;
}
