//! How many members could stop without stalling finality or the next handoff.

use pelagic_safety::finality::Epoch;
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::{FeedState, Inventory};
use pelagic_types::report::Margin;

use super::sharings::count_share_holders;
use crate::ceremony::reconfiguration::is_registration_open;
use crate::context::Context;
use crate::replica::Replica;
use crate::sync::Peers;

/// Returns the certifying epoch, and the sealed one if that is another.
fn iterate_signing_epochs(replica: &Replica) -> impl Iterator<Item = &Epoch> {
    let (certifying, sealed) = (replica.get_certifying_epoch(), replica.get_log().get_current_epoch());
    [certifying].into_iter().chain((!std::ptr::eq(sealed, certifying)).then_some(sealed))
}

/// Returns the present holders of a share, ready or not, minus the quorum, in the signing epoch where that is lowest.
pub(super) fn compute_holder_surplus(context: &Context, replica: &Replica, peers: &Peers) -> i32 {
    let compute_surplus = |epoch: &Epoch| {
        count_share_holders(context, replica, peers, epoch) as i32 - epoch.committee.get_quorum() as i32
    };
    iterate_signing_epochs(replica).map(compute_surplus).fold(i32::MAX, i32::min)
}

/// Returns the margin of the members that can vote and sign, in each signing epoch. A ceremony that runs or is about to
/// open adds that of its receivers that lack nothing.
pub(super) fn list_margins(context: &Context, replica: &Replica, peers: &Peers) -> Vec<Margin> {
    let mut margins = Vec::from_iter(iterate_signing_epochs(replica).map(|epoch| {
        let root = epoch.get_newest_sharing();
        let count_members = |feeds: &[FeedState]| {
            compute_margin(context, replica, peers, &epoch.committee, |inventory| {
                inventory.is_ready && feeds.contains(&inventory.feed) && inventory.sharings.contains(&root)
            })
        };
        // Unless a member awaits the finality of a further block, a pause says nothing against those that had the last one.
        if count_members(&[FeedState::Stalled]).value > -(epoch.committee.get_quorum() as i32) {
            count_members(&[FeedState::Timely, FeedState::Stalled])
        } else {
            count_members(&[FeedState::Timely, FeedState::Paused])
        }
    }));
    let (log, next_height) = (replica.get_log(), replica.get_ledger().get_final_height() + 1);
    let roster = log.get_roster().filter(|_| is_registration_open(log, replica.get_schedule(), next_height));
    margins.extend(
        roster.or(log.get_running().map(|running| &running.receivers)).map(|receivers| {
            compute_margin(context, replica, peers, receivers, |inventory| inventory.is_ready)
        }),
    );
    margins
}

/// Returns the present members that claim the archive, minus the quorum. As in S12, a claim counts only with a share.
pub(super) fn compute_archive_margin(context: &Context, replica: &Replica, peers: &Peers) -> i32 {
    let (committee, epoch_count) =
        (&replica.get_certifying_epoch().committee, replica.get_ledger().count_archive_epochs());
    let holds_archive =
        |claim: &Inventory| claim.stored_epoch_count >= epoch_count && !claim.sharings.is_empty();
    compute_margin(context, replica, peers, committee, holds_archive).value
}

/// Counts the present members of `committee`, with this validator, whose current inventory satisfies `predicate`.
/// A peer that has announced its stop is absent.
fn compute_margin(
    context: &Context,
    replica: &Replica,
    peers: &Peers,
    committee: &Committee,
    predicate: impl Fn(&Inventory) -> bool,
) -> Margin {
    let is_own_counted = committee.find_member(&context.own_keys).is_some()
        && predicate(&replica.get_signer().build_inventory());
    let is_current =
        |peer: &PeerId| !peers.has_missed_probe(context.now, peer) && !peers.has_stale_inventory(peer);
    let claims = peers.iterate_claims(context, committee);
    let counted = claims.filter(|(peer, inventory)| {
        inventory.feed != FeedState::Closed && predicate(inventory) && is_current(peer)
    });
    let peers = Vec::from_iter(counted.map(|(peer, _)| peer));
    Margin { value: peers.len() as i32 + i32::from(is_own_counted) - committee.get_quorum() as i32, peers }
}
