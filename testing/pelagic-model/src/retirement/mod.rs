//! A model of the keys that outlive a member's data: the authentication key with its floor (M3, M4), and the launch key
//! (M5).
//!
//! The genesis and two epochs have one instance each, which stands for both the seal and the handoff height. A member that
//! has signed one is locked on it. Every correct member that has not may have signed a conflicting value, so one signer
//! that forgets its lock and can sign again completes a fork.

mod member;
mod properties;

use stateright::{Model, Property};

use self::member::{GENESIS, Instance, LATER_EPOCH, Member, get_committee};
use crate::checker::list_properties;
use crate::committee::{FAULT_BOUND, IDENTITY_COUNT, MemberId, QUORUM};
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

/// The limits of the state space.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct RetirementBounds {
    /// How often retired members delete their data and start again
    #[arg(long, default_value_t = 2)]
    pub deletion_count: u8,
}

/// Retirements and returns under `rules`, within `bounds`.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct RetirementModel {
    pub rules: Rules,
    pub bounds: RetirementBounds,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// `signers` decide the next instance. The next sharing is encrypted to the authentication keys of `unregistered`.
    Decide {
        signers: BitSet,
        unregistered: BitSet,
    },
    /// The member learns and stores the decision of its instance.
    Advance(MemberId),
    DeriveShare(MemberId),
    /// `q` other members that have not erased their shares return the member's to it (S20).
    RepairShare(MemberId),
    /// A retired member deletes its data, and starts again. It `keeps_floor` unless its list of erased secrets is lost too.
    DeleteData {
        id: MemberId,
        keeps_floor: bool,
        has_anchor: bool,
    },
    /// The member's poll ends on the answers of `peers`.
    Recover {
        id: MemberId,
        peers: BitSet,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    members: [Member; IDENTITY_COUNT as usize],
    /// Signs everything, keeps every key, and answers polls as a share holder that has missed everything.
    dishonest: BitSet,
    /// The first undecided instance.
    next_instance: Instance,
    /// By instance, like `unregistered`.
    signers: [BitSet; LATER_EPOCH as usize],
    unregistered: [BitSet; LATER_EPOCH as usize],
    deletion_count: u8,
}

impl State {
    fn iterate_correct(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| !self.dishonest.contains(member.id))
    }

    /// Returns those of `candidates` that are dishonest or satisfy `predicate`.
    fn filter_members(&self, candidates: BitSet, predicate: impl Fn(&Member) -> bool) -> BitSet {
        candidates.filter(|id| self.dishonest.contains(id) || predicate(&self.members[usize::from(id)]))
    }
}

impl RetirementModel {
    fn list_decisions(&self, state: &State, actions: &mut Vec<Action>) {
        let instance = state.next_instance;
        let able = state.filter_members(get_committee(instance), |member| member.can_sign(instance));
        for signers in able.iterate_combinations(QUORUM) {
            // K1: the other `q` keys are fresh.
            let choices = (get_committee(instance + 1) - state.dishonest).iterate_subsets();
            let choices = choices.filter(|unregistered| unregistered.len() <= FAULT_BOUND);
            actions.extend(choices.map(|unregistered| Action::Decide { signers, unregistered }));
        }
    }

    fn list_recoveries(&self, state: &State, member: &Member, actions: &mut Vec<Action>) {
        let (id, committee) = (member.id, get_committee(member.instance));
        if member.instance == LATER_EPOCH {
            return actions.push(Action::Recover { id, peers: BitSet::EMPTY });
        }
        // S13 keeps a member without its launch key out of a recovery in the genesis log.
        if member.instance == GENESIS && !member.has_key(GENESIS) {
            return;
        }
        let counts_self = committee.contains(id)
            && (member.has_key(member.instance) || !self.rules.is_enabled(Rule::FloorQuorum));
        let holders = state.filter_members(committee - BitSet::from_iter([id]), |peer| {
            peer.instance == member.instance && peer.has_key(member.instance)
        });
        let quorums = holders.iterate_combinations(QUORUM - u32::from(counts_self));
        actions.extend(quorums.map(|peers| Action::Recover { id, peers }));
    }
}

impl Model for RetirementModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |dishonest| State {
            members: std::array::from_fn(|id| Member::new(id as MemberId)),
            dishonest,
            next_instance: GENESIS,
            signers: Default::default(),
            unregistered: Default::default(),
            deletion_count: 0,
        };
        // Members 1 to 3 are interchangeable.
        [0, 1, IDENTITY_COUNT - 1].map(|id| create_state(BitSet::from_iter([id]))).to_vec()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.next_instance < LATER_EPOCH {
            self.list_decisions(state, actions);
        }
        for member in state.iterate_correct() {
            let id = member.id;
            if member.instance < state.next_instance {
                actions.push(Action::Advance(id));
            }
            if member.can_derive_share(self.rules, &state.unregistered) {
                actions.push(Action::DeriveShare(id));
            }
            let helpers = state
                .filter_members(get_committee(member.instance), |helper| helper.has_key(member.instance));
            if member.can_request_share(self.rules) && helpers.len() >= QUORUM {
                actions.push(Action::RepairShare(id));
            }
            if member.is_polling {
                self.list_recoveries(state, member, actions);
            }
            if member.is_retired() && state.deletion_count < self.bounds.deletion_count {
                for (keeps_floor, has_anchor) in [(false, false), (false, true), (true, false), (true, true)]
                {
                    actions.push(Action::DeleteData { id, keeps_floor, has_anchor });
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Decide { signers, unregistered } => {
                let instance = state.next_instance;
                for id in (signers - state.dishonest).iter() {
                    next.members[usize::from(id)].sign_instance(self.rules, instance);
                }
                next.signers[usize::from(instance)] = signers;
                next.next_instance += 1;
                if let Some(receivers) = next.unregistered.get_mut(usize::from(instance) + 1) {
                    *receivers = unregistered;
                }
            }
            Action::Advance(id) => {
                let member = &mut next.members[usize::from(id)];
                member.advance_instance(self.rules);
                // Without its share, a member that has its data can only do less, so no path needs to omit this step.
                if !member.has_deleted_data && member.can_derive_share(self.rules, &state.unregistered) {
                    member.derive_share();
                }
            }
            Action::DeriveShare(id) | Action::RepairShare(id) => next.members[usize::from(id)].derive_share(),
            Action::DeleteData { id, keeps_floor, has_anchor } => {
                next.members[usize::from(id)].delete_data(self.rules, keeps_floor, has_anchor);
                next.deletion_count += 1;
            }
            Action::Recover { id, peers } => {
                let member = &mut next.members[usize::from(id)];
                let mut answers =
                    (peers - state.dishonest).iter().map(|peer| &state.members[usize::from(peer)]);
                let has_found_lock = answers.any(|peer| peer.locks.contains(member.instance));
                member.finish_recovery(self.rules, has_found_lock);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}
