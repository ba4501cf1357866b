//! The chain's roster for the next epoch, and how the newest epoch began.

use std::sync::Arc;

use pelagic_membership::{check_approved_size, check_roster};
use pelagic_types::bytes::Hash;
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::ControlLogId;

use crate::context::Context;
use crate::io::RosterError;
use crate::sync::Objects;

pub(crate) struct Succession {
    next_epoch: u64,
    roster: Option<Arc<Committee>>,
    /// The next sharing to load. After a jump to a refreshed sharing, that continues with its sources up to the
    /// handoff's, which [`crate::read_sealed_identities`] needs.
    unloaded_sharing: Option<Hash>,
    /// Whether a CarryOver started the newest epoch. After a start or a jump, it is `None` until the sharings tell.
    pub has_carried_over: Option<bool>,
}

impl Succession {
    /// Starts in the genesis log, which already accepts the roster of epoch 1.
    pub(super) fn new() -> Self {
        Self { next_epoch: 1, roster: None, unloaded_sharing: None, has_carried_over: Some(false) }
    }

    /// Continues with `log`, in whose epoch `sharing` is activated.
    pub(super) fn start_log(&mut self, log: ControlLogId, sharing: Hash) {
        let Some(next_epoch) = log.get_epoch().map(|epoch| epoch + 1) else { return };
        let roster = self.find_roster(next_epoch).cloned();
        *self = Self { next_epoch, roster, unloaded_sharing: Some(sharing), has_carried_over: None };
    }

    /// Loads the sharings of the newest epoch, back to its first, from the disk or from peers.
    pub fn load_sharings(&mut self, context: &mut Context, objects: &mut Objects) {
        while let Some(sharing) =
            self.unloaded_sharing.and_then(|root| objects.request_sharing(context, root))
        {
            let is_carried = sharing.is_carried_into(ControlLogId(self.next_epoch));
            self.unloaded_sharing = sharing.find_refresh_source();
            if is_carried || self.unloaded_sharing.is_none() {
                self.has_carried_over.get_or_insert(is_carried);
            }
        }
    }

    /// Checks that `roster` may follow `sealed`, and replaces the previous one. Returns whether its root is new.
    pub(super) fn submit_roster(
        &mut self,
        context: &Context,
        sealed: &Committee,
        roster: Arc<Committee>,
    ) -> Result<bool, RosterError> {
        if self.roster.as_ref().is_some_and(|known| known.get_members() == roster.get_members()) {
            return Ok(false);
        }
        check_approved_size(context.config.committee_size_range.as_ref(), sealed, &roster)?;
        check_roster(&context.genesis, sealed, &roster)?;
        let root = roster.get_root();
        Ok(self.roster.replace(roster).is_none_or(|previous| previous.get_root() != root))
    }

    pub(super) fn find_roster(&self, epoch: u64) -> Option<&Arc<Committee>> {
        if epoch == self.next_epoch { self.roster.as_ref() } else { None }
    }
}
