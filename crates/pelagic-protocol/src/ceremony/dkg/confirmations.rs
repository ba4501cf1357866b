//! Finds the completions that `q` members have been announced (K10).
//!
//! Dishonest dealers can give each member other items, so that the correct drafts together name `q * f` of them. A
//! dealer has at most one confirmed completion, so the drafts that name only such completions need at most `n`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_dkg::Complaint;
use pelagic_types::bytes::Hash;
use pelagic_types::entry::CompleteDealing;
use pelagic_types::message::Request;

use super::item_store::ItemStore;
use crate::context::Context;
use crate::sync::{Download, Downloader};
use crate::timer::Timer;

#[derive(Default)]
pub(super) struct Confirmations {
    /// Whether a draft has named another item than its dealer announced to this validator.
    has_conflict: bool,
    /// By dealer: the other members whose first completion equals this validator's. None can withdraw.
    members: BTreeMap<u16, BTreeSet<u16>>,
    /// By member: when its last list arrived.
    answered_at: BTreeMap<u16, Duration>,
}

impl Confirmations {
    /// Compares the `names` and `complaints` of a draft with the announcements in `items`.
    pub fn record_draft(&mut self, items: &ItemStore, names: &[CompleteDealing], complaints: &[Complaint]) {
        self.has_conflict = self.has_conflict
            || names.iter().any(|named| {
                items
                    .get_announcement(named.dealer)
                    .completion
                    .is_some_and(|hash| hash != named.completion_hash)
            })
            || complaints.iter().any(|complaint| {
                items
                    .get_announcement(complaint.dealer)
                    .dealing
                    .is_some_and(|hash| hash.0 != complaint.dealing_hash)
            });
    }

    pub fn has_conflict(&self) -> bool {
        self.has_conflict
    }

    /// Takes in the first completion that each dealer has announced to `member`.
    pub fn handle_list(&mut self, now: Duration, items: &ItemStore, member: u16, list: &[Option<Hash>]) {
        self.answered_at.insert(member, now);
        for (dealer, (own, other)) in (0..).zip(items.get_first_completions().iter().zip(list)) {
            if own.is_some() && own == other {
                self.members.entry(dealer).or_default().insert(member);
            }
        }
    }

    /// Returns whether the completion of `named` was its dealer's first for `q` members, including this validator.
    pub fn is_confirmed(&self, items: &ItemStore, named: &CompleteDealing) -> bool {
        let quorum = items.get_parameters().dealers.get_quorum();
        self.members.get(&named.dealer).is_some_and(|members| members.len() + 1 >= quorum)
            && items.get_first_completions()[usize::from(named.dealer)] == Some(named.completion_hash)
    }

    /// Downloads each other member's list, and again half a phase window after each answer.
    pub fn require_lists(&self, context: &mut Context, downloader: &mut Downloader, items: &ItemStore) {
        let (parameters, interval) = (items.get_parameters(), context.get_phase_window() / 2);
        for (member, peer) in (0..).zip(parameters.dealers.iterate_peers()) {
            let answered_at = self.answered_at.get(&member);
            if peer != context.own_peer
                && answered_at.is_none_or(|time| context.poll_deadline(Timer::Control, *time + interval))
            {
                let request = Request::CompletionList { ceremony: parameters.get_id(), member };
                downloader.require_item(Download::from_announcement(context, request, peer));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ceremony::dkg::test_ceremony::TestCeremony;

    #[test]
    fn confirms_only_the_first_completion_and_only_with_a_quorum_of_lists() {
        let (mut ceremony, mut confirmations) = (TestCeremony::new(4), Confirmations::default());
        let versions = [(); 2].map(|()| ceremony.create_items(0, true));
        versions.iter().for_each(|items| ceremony.announce_items(items, true));
        let (items, names) = (&ceremony.board.items, versions.map(|items| items.name));
        let verdicts = [(1, 0), (1, 0), (2, 1), (3, 0), (3, 1)].map(|(member, version)| {
            confirmations.handle_list(Duration::ZERO, items, member, &[Some(names[version].completion_hash)]);
            names.map(|named| confirmations.is_confirmed(items, &named))
        });
        assert_eq!(verdicts, [[false; 2], [false; 2], [false; 2], [true, false], [true, false]]);
    }
}
