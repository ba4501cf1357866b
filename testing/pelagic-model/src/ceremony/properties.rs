//! The invariants and scenarios of the ceremonies.

use super::CeremonyModel;
use super::log::{AUTHENTICATION_KEY, CeremonyKind, Position};
use super::member::{Disk, Member};
use super::state::State;
use crate::checker::{Condition, DesignModel};
use crate::committee::{FAULT_BOUND, JOINER, LEAVER, MemberId, QUORUM};
use crate::invariant::Invariant;
use crate::set::BitSet;

impl DesignModel for CeremonyModel {
    const INVARIANTS: &[(Invariant, &str, Condition<Self>)] = &[
        (Invariant::SingleSeal, "single seal", has_single_seal),
        (Invariant::SingleLineage, "single lineage", has_single_lineage),
        (Invariant::CompleteView, "complete view", has_complete_views),
        (Invariant::ShareRetention, "share retention", |_, state| !state.has_erased_live_share),
        (Invariant::Recoverability, "recoverability", is_recoverable),
        (Invariant::Secrecy, "secrecy", is_secret),
        (Invariant::Erasure, "erasure", is_erased),
    ];

    const SCENARIOS: &[(&str, Condition<Self>)] = &[
        ("a height is final under a refreshed sharing", |_, state| {
            state
                .view
                .find_final_sharing()
                .is_some_and(|sharing| state.log.get_open(sharing).kind == CeremonyKind::Refresh)
        }),
        ("a carry-over abandons a handoff", |_, state| {
            let newest =
                state.log.iterate_opens().last().filter(|(_, open)| open.kind == CeremonyKind::Handoff);
            state.view.running.is_none()
                && newest.is_some_and(|(ceremony, _)| !state.log.list_activated().contains(ceremony))
        }),
        ("a joiner derives its share with its authentication key", |_, state| {
            let shares = state.get_member(JOINER).disk.shares;
            shares.iter().any(|sharing| state.log.get_key(sharing, JOINER) == AUTHENTICATION_KEY)
        }),
        ("a member that stays derives its share with its authentication key", |_, state| {
            state.iterate_correct().filter(|member| ![LEAVER, JOINER].contains(&member.id)).any(|member| {
                let mut from_bundles = (member.disk.shares & member.needs_bundle).iter();
                from_bundles
                    .any(|sharing| sharing > 0 && state.log.get_key(sharing, member.id) == AUTHENTICATION_KEY)
            })
        }),
        ("a leaver erases its share and its keys", |_, state| {
            let leaver = state.get_member(LEAVER);
            let Disk { fresh_keys, shares, .. } = leaver.disk;
            leaver.lost_keys.is_empty()
                && !leaver.needs_ciphertexts.is_empty()
                && (fresh_keys | shares).is_empty()
        }),
        ("old keys disclose 2 f shares", |_, state| {
            state
                .log
                .list_activated()
                .iter()
                .any(|sharing| count_disclosed(state, sharing) == 2 * FAULT_BOUND)
        }),
        ("a member has a share again after a disk loss", |_, state| {
            state.iterate_correct().any(|member| {
                let has_lost = |sharing| member.lost_keys.contains(state.log.get_key(sharing, member.id));
                !member.disk.shares.is_empty()
                    && !member.lost_keys.is_empty()
                    && list_superseded(state).iter().any(has_lost)
            })
        }),
        ("a member has a repaired share of an epoch whose successor is sealed", |_, state| {
            let mut ending = state.view.get_live().iter().filter(|live| live.log_id < state.view.log_id);
            ending.any(|live| state.iterate_correct().any(|member| member.repaired.contains(live.sharing)))
        }),
        ("a leaver returns without a registration", |_, state| {
            let has_left_before = |sharing| {
                let earlier = state.log.list_activated().filter(|other| other < sharing);
                earlier.iter().any(|other| !state.log.get_open(other).receivers.contains(LEAVER))
            };
            let mut shares = state.get_member(LEAVER).disk.shares.iter();
            shares.any(|sharing| {
                state.log.get_key(sharing, LEAVER) == AUTHENTICATION_KEY && has_left_before(sharing)
            })
        }),
        ("a member restarts below the ceremony of its share", |_, state| {
            state.iterate_correct().any(|member| member.view.head == 0 && !member.disk.shares.is_empty())
        }),
    ];

    fn list_dishonest(state: &State) -> Vec<MemberId> {
        state.dishonest.iter().collect()
    }
}

fn has_single_seal(_: &CeremonyModel, state: &State) -> bool {
    state.log.iterate_sealed_logs().is_sorted_by(|earlier, later| earlier < later)
}

fn has_single_lineage(_: &CeremonyModel, state: &State) -> bool {
    let iterate_views =
        || state.asynchronous.iter().map(|id| &state.get_member(id).view).chain([&state.view]);
    let mut in_use = iterate_views().flat_map(|view| view.get_live()).chain(&state.certificates);
    in_use.all(|used| state.log.list_lineage(used.log_id).contains(used.sharing))
        && iterate_views().all(|view| {
            state
                .log
                .list_lineage(view.log_id)
                .iter()
                .all(|sharing| state.log.get_open(sharing).receivers == view.committee)
        })
}

fn has_complete_views(_: &CeremonyModel, state: &State) -> bool {
    state.asynchronous.iter().map(|id| &state.get_member(id).view).all(|view| {
        let mut passed = state
            .view
            .get_live()
            .iter()
            .filter(|live| live.log_id <= view.log_id && live.sharing + 1 < view.head);
        passed.all(|live| view.get_live().contains(live))
    })
}

fn is_recoverable(_: &CeremonyModel, state: &State) -> bool {
    state.view.list_live_sharings().iter().all(|sharing| {
        let receivers = state.log.get_open(sharing).receivers;
        let faulty = state.filter_members(receivers, |member| {
            (member.lost_keys.contains(state.log.get_key(sharing, member.id))
                || member.lost_ciphertexts.contains(sharing))
                && !is_repaired(state, member, sharing)
        });
        let served_bundles = state.list_stored_bundles(receivers - faulty);
        let can_sign = |member: &Member| {
            member.disk.shares.contains(sharing) || member.can_derive(&state.log, sharing, served_bundles)
        };
        faulty.len() > FAULT_BOUND || (receivers - faulty).iter().all(|id| can_sign(state.get_member(id)))
    })
}

/// Returns whether `member` no longer counts as faulty in `sharing`: it has repaired its share, and no correct receiver needs
/// a bundle that it may have lost. The model omits R5, which would restore those.
fn is_repaired(state: &State, member: &Member, sharing: Position) -> bool {
    member.repaired.contains(sharing)
        && state.iterate_correct().all(|other| !(other.needs_bundle - other.disk.shares).contains(sharing))
}

fn is_secret(_: &CeremonyModel, state: &State) -> bool {
    state.log.iterate_opens().all(|(ceremony, _)| count_disclosed(state, ceremony) < QUORUM)
}

fn is_erased(model: &CeremonyModel, state: &State) -> bool {
    list_superseded(state).iter().all(|sharing| {
        let exposed = state.filter_members(state.log.get_open(sharing).receivers, |member| {
            if state.log.get_key(sharing, member.id) == AUTHENTICATION_KEY {
                return true;
            }
            (member.disk.shares.contains(sharing) || member.has_key(&state.log, sharing))
                && member.view == state.view
                && member.disk == member.compute_retained(model.rules, &state.log)
                && (member.view.list_live_sharings() - member.disk.shares)
                    .iter()
                    .all(|live| !member.has_key(&state.log, live))
        });
        exposed.len() < QUORUM
    })
}

fn list_superseded(state: &State) -> BitSet {
    state.log.list_activated() - state.view.list_live_sharings()
}

/// Counts the receivers of `ceremony` that are dishonest, or whose key was not generated for it.
fn count_disclosed(state: &State, ceremony: Position) -> u32 {
    let receivers = state.log.get_open(ceremony).receivers;
    state.filter_members(receivers, |member| state.log.get_key(ceremony, member.id) != ceremony).len()
}
