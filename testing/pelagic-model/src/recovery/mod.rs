//! A model of the recovery poll around one handoff, in which member 4 replaces member 0.
//!
//! This file has the states, and the actions that a state enables.

mod member;
mod properties;

use stateright::{Model, Property};

use self::member::{Disk, HANDOFF_HEIGHT, Height, LAST_HEIGHT, Member, compute_epoch, get_committee};
use crate::checker::list_properties;
use crate::committee::{IDENTITY_COUNT, JOINER, LEAVER, MemberId, QUORUM};
use crate::rules::Rules;
use crate::set::BitSet;

/// The limits of the state space.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct RecoveryBounds {
    /// How many restarts all members have together
    #[arg(long, default_value_t = 1)]
    pub restart_count: u8,
}

/// Recovery under `rules`, within `bounds`.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct RecoveryModel {
    pub rules: Rules,
    pub bounds: RecoveryBounds,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    /// At most one per committee. They sign everything, and answer a poll as if they had missed everything.
    faulty: BitSet,
    is_sealed: bool,
    final_height: Height,
    restart_count: u8,
    restarted: BitSet,
    members: [Member; IDENTITY_COUNT as usize],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    DecideSeal,
    /// These correct members, and the faulty ones, sign the next height's certificate and receipt.
    Finalize(BitSet),
    Local(MemberId, Step),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Restart(Disk),
    /// The retired leaver starts without its data (S12), which counts as no restart.
    DeleteData,
    /// A member without a share gets it back (S20). The model assumes that helpers exist.
    RepairShare,
    RecordFinal(Height),
    RecordAnswer(MemberId),
    ApplySeal,
    AdvanceRecovery,
}

impl State {
    fn get_member(&self, id: MemberId) -> &Member {
        &self.members[usize::from(id)]
    }

    fn apply_step(&mut self, rules: Rules, id: MemberId, step: Step) {
        let mut member = *self.get_member(id);
        match step {
            Step::Restart(disk) => {
                self.restart_count += 1;
                self.restarted.insert(id);
                member = Member::start_process(disk, self.final_height);
            }
            Step::DeleteData => member = Member::start_process(Disk::default(), self.final_height),
            Step::RepairShare => member.disk.has_share = true,
            Step::RecordFinal(height) => member.record_final(id, height),
            Step::RecordAnswer(peer) if self.faulty.contains(peer) => {
                member.record_answer(rules, peer, Disk { has_share: true, ..Disk::default() })
            }
            Step::RecordAnswer(peer) => member.record_answer(rules, peer, self.get_member(peer).disk),
            Step::ApplySeal if self.is_sealed => member.apply_seal(rules, id),
            Step::ApplySeal => {}
            Step::AdvanceRecovery => member.advance_recovery(rules, id),
        }
        self.members[usize::from(id)] = member;
    }

    /// Lists what member `id` may find at a restart: its disk, or any rollback or an empty disk if it is faulty.
    fn list_disks(&self, id: MemberId) -> Vec<Disk> {
        if !self.faulty.contains(id) {
            return vec![self.get_member(id).disk];
        }
        let backups = (0..=self.final_height).flat_map(|height| {
            [false, true].map(|has_seal| Disk { height, has_seal, has_share: has_seal || id != JOINER })
        });
        let is_possible =
            |disk: &Disk| if disk.has_seal { self.is_sealed } else { disk.height <= HANDOFF_HEIGHT };
        backups.filter(is_possible).chain([Disk::default()]).collect()
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        // The staying members are interchangeable, and a faulty member can behave like a correct one.
        let build_state = |faulty: &[MemberId]| State {
            faulty: faulty.iter().copied().collect(),
            is_sealed: false,
            final_height: 0,
            restart_count: 0,
            restarted: BitSet::EMPTY,
            members: std::array::from_fn(|id| Member::new(id as MemberId)),
        };
        [&[][..], &[1], &[LEAVER, JOINER]].map(build_state).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !state.is_sealed {
            actions.push(Action::DecideSeal);
        }
        let epoch = compute_epoch(state.final_height + 1);
        if state.final_height < LAST_HEIGHT {
            let committee = get_committee(epoch);
            let signers = (committee - state.faulty).filter(|id| state.get_member(id).can_sign(epoch));
            let required_count = QUORUM - (committee & state.faulty).len();
            actions.extend(signers.iterate_combinations(required_count).map(Action::Finalize));
        }
        for (id, member) in (0..).zip(&state.members) {
            let mut steps = Vec::new();
            if state.restart_count < self.bounds.restart_count {
                steps.extend(state.list_disks(id).into_iter().map(Step::Restart));
            }
            if id == LEAVER && member.disk.height == LAST_HEIGHT && !member.disk.has_share {
                steps.push(Step::DeleteData);
            }
            if state.restarted.contains(id) {
                steps.extend(member.can_request_share(id).then_some(Step::RepairShare));
                steps.extend((member.final_height + 1..=state.final_height).map(Step::RecordFinal));
                steps.extend([Step::ApplySeal, Step::AdvanceRecovery]);
                steps.extend((0..IDENTITY_COUNT).filter(|peer| *peer != id).map(Step::RecordAnswer));
            } else if !state.faulty.contains(id) {
                // A height that it has not signed would only make its answers more useful, unless it then retires.
                steps.push(Step::ApplySeal);
                steps.extend(
                    (id == LEAVER && member.disk.has_seal && state.final_height == LAST_HEIGHT)
                        .then_some(Step::RecordFinal(LAST_HEIGHT)),
                );
            }
            actions.extend(steps.into_iter().map(|step| Action::Local(id, step)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        match action {
            Action::DecideSeal => next_state.is_sealed = true,
            Action::Finalize(signers) => {
                for id in signers.iter() {
                    let member = &mut next_state.members[usize::from(id)];
                    // S6, S7
                    member.record_final(id, state.final_height);
                    member.disk.height = state.final_height + 1;
                }
                next_state.final_height += 1;
            }
            Action::Local(id, step) => next_state.apply_step(self.rules, id, step),
        }
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}
