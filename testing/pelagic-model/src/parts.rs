//! A model of one part of a divided handoff (K12), in a committee of ten that replaces member 0.
//!
//! With four members, nobody could skip a part. Any three members are dishonest: they endorse anything, and keep nothing.

use stateright::{Model, Property};

use crate::checker::{Condition, DesignModel, list_properties};
use crate::committee::{LEAVER, MemberId};
use crate::invariant::Invariant;
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

const MEMBER_COUNT: u8 = 10;
const FAULT_BOUND: u32 = 3;
const QUORUM: u32 = 7;
/// The correct holders that remain. One file fewer may be corrupt at once.
const HOLDER_MARGIN: u32 = 3;

/// Endorsing, keeping and restoring a part under `rules`.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "the type's documentation names the field")]
pub struct PartModel {
    pub rules: Rules,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Endorse(MemberId),
    Activate,
    /// The leaver deletes its data.
    Retire,
    /// A corrupt file does not count toward `f`.
    CorruptFile(MemberId),
    /// R5: its owner downloads the bundles again.
    RestoreFile(MemberId),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    dishonest: BitSet,
    skipping: BitSet,
    /// Whether the part's completions are valid, and the draft has their digests.
    is_valid: bool,
    endorsers: BitSet,
    /// The correct members with an intact copy of the part's bundles.
    holders: BitSet,
    corrupt_holders: BitSet,
    is_activated: bool,
}

impl Model for PartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let members = BitSet::from_iter(0..MEMBER_COUNT);
        let skipping_count =
            QUORUM - FAULT_BOUND - HOLDER_MARGIN + u32::from(!self.rules.is_enabled(Rule::PartHolderBound));
        // The members that stay are interchangeable.
        let first_skipping = LEAVER + u8::from(!self.rules.is_enabled(Rule::LeaversSkipParts));
        let skipping = BitSet::from_iter((first_skipping..).take(skipping_count as usize));
        let create_states = |dishonest| {
            [true, false].map(|is_valid| State {
                dishonest,
                skipping,
                is_valid,
                endorsers: dishonest,
                holders: BitSet::EMPTY,
                corrupt_holders: BitSet::EMPTY,
                is_activated: false,
            })
        };
        members.iterate_combinations(FAULT_BOUND).flat_map(create_states).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !state.is_activated {
            let accepts_draft = |id: &MemberId| {
                state.is_valid || state.skipping.contains(*id) || !self.rules.is_enabled(Rule::PartCheck)
            };
            let undecided = (0..MEMBER_COUNT).filter(|id| !state.endorsers.contains(*id));
            actions.extend(undecided.filter(accepts_draft).map(Action::Endorse));
            actions.extend((state.endorsers.len() >= QUORUM).then_some(Action::Activate));
            return;
        }
        actions.extend(state.corrupt_holders.iter().map(Action::RestoreFile).chain([Action::Retire]));
        if state.corrupt_holders.len() < HOLDER_MARGIN - 1 {
            actions.extend(state.holders.iter().map(Action::CorruptFile));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Endorse(id) => {
                next.endorsers.insert(id);
                if !state.skipping.contains(id) {
                    next.holders.insert(id);
                }
            }
            Action::Activate => next.is_activated = true,
            Action::Retire => {
                next.holders.remove(LEAVER);
                next.corrupt_holders.remove(LEAVER);
            }
            Action::CorruptFile(id) => {
                next.holders.remove(id);
                next.corrupt_holders.insert(id);
            }
            Action::RestoreFile(_) if state.holders.is_empty() => return None,
            Action::RestoreFile(id) => {
                next.corrupt_holders.remove(id);
                next.holders.insert(id);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}

impl DesignModel for PartModel {
    const INVARIANTS: &[(Invariant, &str, Condition<Self>)] =
        &[(Invariant::Recoverability, "recoverability", |_, state| {
            !state.is_activated || (state.is_valid && !state.holders.is_empty())
        })];

    const SCENARIOS: &[(&str, Condition<Self>)] =
        &[("one copy remains", |_, state| state.is_activated && state.holders.len() == 1)];

    fn list_dishonest(state: &State) -> Vec<MemberId> {
        state.dishonest.iter().collect()
    }
}
