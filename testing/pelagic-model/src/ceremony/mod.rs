//! A model of the control log and its replay, key selection, activation and erasure.
//!
//! This file has the initial states, and the actions that a state enables. It follows `reconfiguration::schedule` and
//! `dkg::drafts`.

mod log;
mod log_store;
mod member;
mod properties;
mod state;
mod view;

use stateright::{Model, Property};

use self::log::{AUTHENTICATION_KEY, CeremonyKind, Entry, MAX_ENTRY_COUNT, Position};
use self::member::{Member, Step};
use self::state::{Action, State};
use self::view::EpochSharing;
use crate::checker::list_properties;
use crate::committee::{FAULT_BOUND, IDENTITY_COUNT, JOINER, LEAVER, MemberId, QUORUM, build_committee};
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

/// The limits of the state space.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct CeremonyBounds {
    /// The most log entries. A ceremony takes two, and a carry-over one
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(2..=MAX_ENTRY_COUNT as i64))]
    pub entry_count: u8,
    /// How many correct members take each step at an arbitrary time
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(0..i64::from(IDENTITY_COUNT)))]
    pub asynchronous_count: u32,
    /// Those members are synchronous until this many entries are decided
    #[arg(long, default_value_t = 0)]
    pub synchronous_entry_count: u8,
    /// How many members are dishonest
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(0..=i64::from(FAULT_BOUND)))]
    pub dishonest_count: u32,
    /// The most disk losses
    #[arg(long, default_value_t = 0)]
    pub disk_loss_count: u8,
    /// The most restarts of asynchronous members
    #[arg(long, default_value_t = 0)]
    pub restart_count: u8,
    /// Lets one restart find a corrupt log file, entry or roster
    #[arg(long, requires = "restart_count")]
    pub corrupt_file: bool,
    /// Lets an Open omit the registration of any member, and not only of an asynchronous one
    #[arg(long)]
    pub omit_any_registration: bool,
}

/// The ceremonies under `rules`, within `bounds`.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct CeremonyModel {
    pub rules: Rules,
    pub bounds: CeremonyBounds,
}

impl CeremonyModel {
    /// Returns `QUORUM`, or one less if `rule` is disabled.
    fn compute_threshold(&self, rule: Rule) -> u32 {
        QUORUM - u32::from(!self.rules.is_enabled(rule))
    }

    fn list_decisions(&self, state: &State, actions: &mut Vec<Action>) {
        let view = &state.view;
        let voters = state.filter_members(view.committee, |member| member.view.head == view.head);
        if view.head == self.bounds.entry_count || voters.len() < QUORUM {
            return;
        }
        if let Some(ceremony) = view.running.or_else(|| self.find_overtaken_handoff(state)) {
            self.list_activations(state, ceremony, voters, actions);
        }
        let running_kind = state.find_running_kind();
        match view.find_newest_sharing() {
            None if running_kind.is_none() => {
                self.list_opens(state, CeremonyKind::Genesis, view.committee, actions)
            }
            None => {}
            Some(sharing) => {
                let has_signed = view.has_finalized(EpochSharing { log_id: view.log_id, sharing })
                    || state.certificates.is_empty();
                if running_kind.is_none() && has_signed {
                    self.list_opens(state, CeremonyKind::Refresh, view.committee, actions);
                }
                // The deadlines of a handoff and a CarryOver lie in the second half of the epoch.
                if view.final_log_id == view.log_id {
                    actions.push(Action::CarryOver);
                    if running_kind != Some(CeremonyKind::Handoff) {
                        for roster in [LEAVER, JOINER].map(build_committee) {
                            self.list_opens(state, CeremonyKind::Handoff, roster, actions);
                        }
                    }
                }
            }
        }
    }

    /// Without [`Rule::SealEndsLog`], returns the handoff that the newest entry, a CarryOver, has overtaken.
    fn find_overtaken_handoff(&self, state: &State) -> Option<Position> {
        let (ceremony, open) = state.log.iterate_opens().last()?;
        let is_overtaken = open.kind == CeremonyKind::Handoff
            && ceremony + 2 == state.view.head
            && matches!(state.log.find_entry(ceremony + 1), Some((_, Entry::CarryOver)));
        (is_overtaken && !self.rules.is_enabled(Rule::SealEndsLog)).then_some(ceremony)
    }

    fn list_opens(&self, state: &State, kind: CeremonyKind, receivers: BitSet, actions: &mut Vec<Action>) {
        let candidates =
            state.filter_members(receivers, |member| member.disk.fresh_keys.contains(state.view.head));
        let replayable = receivers.filter(|id| {
            !self.rules.is_enabled(Rule::RegistrationPosition)
                && state.find_previous_key(id) < AUTHENTICATION_KEY
        });
        // No invariant depends on a dishonest member's key, so it always registers.
        let optional = match self.bounds.omit_any_registration {
            true => candidates - state.dishonest,
            false => candidates & state.asynchronous,
        };
        for registered in optional.iterate_subsets().map(|omitted| candidates - omitted) {
            for replayed in (replayable - registered).iterate_subsets() {
                if (registered | replayed).len() >= self.compute_threshold(Rule::FreshKeyQuorum) {
                    actions.push(Action::Open { kind, receivers, registered, replayed });
                }
            }
        }
    }

    fn list_activations(&self, state: &State, ceremony: Position, voters: BitSet, actions: &mut Vec<Action>) {
        let (source, receivers) = (state.view.find_newest_sharing(), state.log.get_open(ceremony).receivers);
        let dealers = state
            .filter_members(voters, |member| source.is_none_or(|source| member.disk.shares.contains(source)));
        let acknowledgers = state.filter_members(receivers, |member| {
            member.disk.ciphertexts.contains(ceremony) || state.view.running != Some(ceremony)
        });
        if dealers.len() < QUORUM || acknowledgers.len() < QUORUM {
            return;
        }
        // Each dealing can omit another acknowledgement. A synchronous member would fetch its bundle at once, so only
        // the others are omitted, and only their bundles make the choice of endorsers matter.
        let optional =
            if acknowledgers == receivers { receivers & state.asynchronous } else { BitSet::EMPTY };
        for omitted in optional.iterate_subsets() {
            let unacknowledged = omitted | (receivers - acknowledgers);
            let has_bundles = !(unacknowledged & state.asynchronous).is_empty();
            let holder_count = if has_bundles { self.compute_threshold(Rule::EndorsementQuorum) } else { 0 };
            for bundle_holders in voters.iterate_combinations(holder_count) {
                let uncovered = (unacknowledged & state.asynchronous)
                    .filter(|receiver| self.can_omit_coverage(state, receiver, bundle_holders));
                actions.push(Action::Activate { ceremony, unacknowledged, uncovered, bundle_holders });
            }
        }
    }

    /// Returns whether `endorsers` accept a dishonest dealer's completion without a valid encryption to `receiver`.
    fn can_omit_coverage(&self, state: &State, receiver: MemberId, endorsers: BitSet) -> bool {
        let exempt_count = QUORUM - FAULT_BOUND - u32::from(self.rules.is_enabled(Rule::ExemptionBound));
        // The dealer varies the completion's hash to select the exempt members, which exclude `receiver` (R3).
        let verifiers = endorsers - state.dishonest;
        let is_unverified = verifiers.len() <= exempt_count && !verifiers.contains(receiver);
        !(state.view.committee & state.dishonest).is_empty()
            && (is_unverified || !self.rules.is_enabled(Rule::Completeness))
    }

    fn list_finalizations(&self, state: &State, actions: &mut Vec<Action>) {
        let view = &state.view;
        for &live in view.get_live() {
            let signers = state.filter_members(state.log.get_open(live.sharing).receivers, |member| {
                member.disk.shares.contains(live.sharing) && member.view.get_live().contains(&live)
            });
            if signers.len() < QUORUM {
                continue;
            }
            if !view.has_finalized(live) {
                actions.push(Action::Finalize(live));
            } else if !self.rules.is_enabled(Rule::SealBeforeSigning) && view.running.is_some() {
                actions.push(Action::Finalize(EpochSharing { log_id: live.log_id + 1, ..live }));
            }
        }
    }

    fn list_steps(&self, state: &State, member: &Member, actions: &mut Vec<Action>) {
        let served_bundles = state.list_served_bundles();
        // The random search of `stateright` records wrong paths if `next_state` rejects a listed action.
        let mut add_step = |step| {
            let mut next_member = member.clone();
            next_member.apply_step(self.rules, &state.log, served_bundles, step);
            actions.extend((next_member != *member).then_some(Action::Local(member.id, step)));
        };
        if state.disk_loss_count < self.bounds.disk_loss_count {
            add_step(Step::LoseDisk);
        }
        if !state.asynchronous.contains(member.id) {
            return;
        }
        // The retirement model checks that a member which may serve `latest` has this view's final sharing.
        if member.view.find_final_sharing() == state.view.find_final_sharing() {
            add_step(Step::RestoreFloor);
        }
        if let Some(store) = &member.log_store {
            let corruptible = store.iterate_files(&state.log).filter(|_| state.can_corrupt_file);
            // A power loss or a corrupt history record can take back any final height that it knows.
            for corrupt_file in corruptible.map(Some).chain([None]) {
                for oldest_log in 0..=member.view.final_log_id {
                    add_step(Step::Restart { oldest_log, corrupt_file });
                }
            }
        }
        // No Open can name a key for a decided position, and no Activate a late acknowledgement.
        if member.view.head == state.view.head && state.view.head < self.bounds.entry_count {
            add_step(Step::AcknowledgeDealings);
            if state.find_running_kind().is_none_or(|kind| kind == CeremonyKind::Refresh) {
                add_step(Step::RegisterKey);
            }
        }
        for sharing in (member.view.list_live_sharings() - member.disk.shares).iter() {
            let receivers = state.log.get_open(sharing).receivers;
            let helpers = state.filter_members(receivers, |helper| {
                helper.disk.shares.contains(sharing) && helper.view.list_live_sharings().contains(sharing)
            });
            if receivers.contains(member.id)
                && !member.has_key(&state.log, sharing)
                && helpers.len() >= QUORUM
            {
                add_step(Step::RepairShare(sharing));
            }
        }
        [Step::ApplyEntry, Step::EraseSecrets]
            .into_iter()
            .chain(state.certificates.iter().copied().map(Step::RecordFinal))
            .chain((member.view.list_live_sharings() - member.disk.shares).iter().map(Step::DeriveShare))
            .chain((!self.rules.is_enabled(Rule::LoggedCarryOver)).then_some(Step::AssumeCarryOver))
            .for_each(add_step);
    }
}

impl Model for CeremonyModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (identities, mut states) = (BitSet::from_iter(0..IDENTITY_COUNT), Vec::new());
        for dishonest in identities.iterate_combinations(self.bounds.dishonest_count) {
            for asynchronous in (identities - dishonest).iterate_combinations(self.bounds.asynchronous_count)
            {
                // The members between `LEAVER` and `JOINER` are interchangeable.
                if (LEAVER + 1..JOINER)
                    .is_sorted_by_key(|id| (dishonest.contains(id), asynchronous.contains(id)))
                {
                    states.push(State::new(*self, dishonest, asynchronous));
                }
            }
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_decisions(state, actions);
        self.list_finalizations(state, actions);
        state.iterate_correct().for_each(|member| self.list_steps(state, member, actions));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        next_state.apply_action(*self, action);
        Some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}
