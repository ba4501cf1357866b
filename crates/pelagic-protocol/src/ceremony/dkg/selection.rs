//! Chooses the `q` dealers of this validator's draft, so that members normally choose the same ones (K5).

use std::collections::BTreeSet;
use std::time::Duration;

use pelagic_types::entry::CompleteDealing;

use super::board::Board;
use crate::context::Context;
use crate::sync::Downloader;
use crate::timer::Timer;

/// Each failed dealer is replaced by this many, so `f` of them cost a logarithmic number of timeouts.
const REPLACEMENT_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct DealerSelection {
    /// When the wait for the other dealers ends. It starts with `q` announced completions.
    close_at: Option<Duration>,
    /// Empty until that wait ends. Then it has the dealers with a completion at that time, ascending, and later ones
    /// in the order of their announcements.
    order: Vec<u16>,
    /// The selected dealers that were disqualified, or whose items were invalid, late or replaced.
    failed: BTreeSet<u16>,
    /// By dealer: what it had announced when it entered `order`.
    names: Vec<Option<CompleteDealing>>,
}

/// Returns the first `q` complete dealings of the dealers for which `is_qualified` holds.
fn find_quorum(board: &Board, is_qualified: impl Fn(u16) -> bool) -> Option<Vec<CompleteDealing>> {
    let items = &board.items;
    let dealers = &items.get_parameters().dealers;
    let announced = (0..dealers.get_size()).filter_map(|dealer| items.find_announced_name(dealer));
    let complete = announced.filter(|named| is_qualified(named.dealer) && board.is_obtained(named));
    Some(Vec::from_iter(complete.take(dealers.get_quorum())))
        .filter(|names| names.len() == dealers.get_quorum())
}

impl DealerSelection {
    /// Returns the dealings of this validator's draft, once the wait has ended and it has them.
    pub fn find_dealings(
        &self,
        board: &Board,
        is_qualified: impl Fn(u16) -> bool,
    ) -> Option<Vec<CompleteDealing>> {
        if self.order.is_empty() { None } else { find_quorum(board, is_qualified) }
    }

    /// Returns how many dealers may still be chosen, once the wait has ended.
    pub fn count_usable(&self) -> usize {
        self.order.len() - self.failed.len()
    }

    pub fn has_failed(&self, dealer: u16) -> bool {
        self.failed.contains(&dealer)
    }

    /// K5: obtains the completions of the first `q` qualified dealers. Returns whether [`Self::find_dealings`] succeeds.
    pub fn poll_dealings(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        board: &mut Board,
        is_qualified: impl Fn(u16) -> bool + Copy,
    ) -> bool {
        let dealt = board
            .items
            .iterate_announcements()
            .filter(|(dealer, known)| known.dealing.is_some() && is_qualified(*dealer));
        let names: Vec<_> = dealt.map(|(dealer, _)| board.items.find_announced_name(dealer)).collect();
        let dealers = board.items.get_parameters().dealers.clone();
        let (quorum, complete_count) = (dealers.get_quorum(), names.iter().flatten().count());
        if self.order.is_empty()
            && (complete_count < quorum || !self.poll_close(context, complete_count, names.len()))
        {
            // These are among the first `q`, whichever others complete.
            for named in names.into_iter().take(quorum).flatten() {
                board.require_announced(context, downloader, named);
            }
            return false;
        }
        self.names.resize(dealers.get_size().into(), None);
        for named in names.into_iter().flatten() {
            if let slot @ None = &mut self.names[usize::from(named.dealer)] {
                *slot = Some(named);
                self.order.push(named.dealer);
            }
        }
        if find_quorum(board, is_qualified).is_some() {
            return true;
        }
        for (index, &dealer) in self.order.iter().enumerate() {
            if index >= quorum + self.failed.len() * REPLACEMENT_COUNT {
                break;
            }
            let named = board.items.find_announced_name(dealer);
            if !is_qualified(dealer)
                || named.is_none_or(|named| board.require_announced(context, downloader, named))
                || named != self.names[usize::from(dealer)]
            {
                self.failed.insert(dealer);
            }
        }
        false
    }

    fn poll_close(&mut self, context: &mut Context, complete_count: usize, dealt_count: usize) -> bool {
        let duration = context.config.completion_grace_period + context.get_spaced_broadcast_duration();
        let close_at = *self.close_at.get_or_insert(context.now + duration.min(context.get_phase_window()));
        complete_count == dealt_count || context.poll_deadline(Timer::Control, close_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ceremony::dkg::test_ceremony::TestCeremony;

    /// Returns the chosen dealers, and those whose completions were verified. `incomplete` has only dealt.
    fn select_dealers(
        incomplete: Option<u16>,
        invalid: Option<u16>,
        disqualified: Option<u16>,
    ) -> [Vec<u16>; 2] {
        let (mut ceremony, mut selection) = (TestCeremony::new(4), DealerSelection::default());
        let mut all = [0, 1, 2, 3].map(|dealer| ceremony.create_items(dealer, true));
        if let Some(dealer) = invalid {
            all[usize::from(dealer)].name.dealing_hash = all[3].name.dealing_hash;
        }
        for items in &all {
            ceremony.announce_items(items, Some(items.name.dealer) != incomplete);
            ceremony.deliver_items(items);
        }
        let is_qualified = |dealer| Some(dealer) != disqualified;
        assert!(ceremony.run_passes(|context, downloader, board| {
            selection.poll_dealings(context, downloader, board, is_qualified)
        }));
        let chosen = selection.find_dealings(&ceremony.board, is_qualified).unwrap();
        let verified = all.iter().filter(|items| ceremony.board.items.find_complete(&items.name).is_some());
        [chosen.iter().map(|named| named.dealer).collect(), verified.map(|items| items.name.dealer).collect()]
    }

    #[test]
    fn verifies_only_the_first_quorum() {
        assert_eq!(select_dealers(None, None, None), [[0, 1, 2]; 2]);
    }

    #[test]
    fn replaces_an_incomplete_invalid_or_disqualified_dealer() {
        assert_eq!(select_dealers(Some(0), None, None), [[1, 2, 3]; 2]);
        assert_eq!(select_dealers(None, Some(1), None), [[0, 2, 3]; 2]);
        assert_eq!(select_dealers(None, None, Some(2)), [[0, 1, 3]; 2]);
    }
}
