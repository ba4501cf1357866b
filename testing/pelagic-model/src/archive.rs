//! A model of one height of an ended epoch: its seals (S18), its copies, and the leavers that delete theirs (S12).
//!
//! Each handoff replaces one member, so four are a complete turnover. The height has two valid variants, and the dishonest
//! member proposes, signs and serves any value. It never counts as a copy.

use stateright::{Model, Property};

use crate::checker::{Condition, DesignModel, list_properties};
use crate::committee::{FAULT_BOUND, IDENTITY_COUNT, MemberId, QUORUM};
use crate::invariant::Invariant;
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

/// A record of the height. 0 and 1 are the valid variants.
type Value = u8;
const FORGED: Value = 2;
const HANDOFF_COUNT: u8 = 4;

/// Sealing, copying and deleting under `rules`.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "the type's documentation names the field")]
pub struct ArchiveModel {
    pub rules: Rules,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// `q` members of the committee sign a manifest with this value.
    Seal(Value),
    /// A source sends `value`, as a chunk or as a page of certificates.
    Receive {
        id: MemberId,
        value: Value,
    },
    Handoff,
    DeleteData(MemberId),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    dishonest: MemberId,
    handoff_count: u8,
    /// What each member serves to clients.
    records: [Option<Value>; IDENTITY_COUNT as usize],
    sealed: BitSet,
    has_replaced_record: bool,
    has_deleted_data: BitSet,
}

impl State {
    fn get_committee(&self) -> BitSet {
        let outsider = (self.handoff_count + IDENTITY_COUNT - 1) % IDENTITY_COUNT;
        BitSet::from_iter((0..IDENTITY_COUNT).filter(|id| *id != outsider))
    }

    fn list_holders(&self) -> BitSet {
        BitSet::from_iter((0..IDENTITY_COUNT).filter(|id| self.records[usize::from(*id)].is_some()))
    }
}

impl Model for ArchiveModel {
    type State = State;
    type Action = Action;

    /// Two correct members have signed the receipt, each with either variant.
    fn init_states(&self) -> Vec<State> {
        let mut states = Vec::new();
        for dishonest in 0..IDENTITY_COUNT {
            let correct = BitSet::from_iter((0..IDENTITY_COUNT - 1).filter(|id| *id != dishonest));
            for holders in correct.iterate_combinations(FAULT_BOUND + 1) {
                states.extend(holders.iterate_subsets().map(|with_variant| State {
                    dishonest,
                    handoff_count: 0,
                    records: std::array::from_fn(|id| {
                        holders
                            .contains(id as MemberId)
                            .then_some(with_variant.contains(id as MemberId).into())
                    }),
                    sealed: BitSet::EMPTY,
                    has_replaced_record: false,
                    has_deleted_data: BitSet::EMPTY,
                }));
            }
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (committee, rules) = (state.get_committee(), self.rules);
        for value in 0..=FORGED {
            let signers = committee.filter(|id| {
                id == state.dishonest
                    || state.records[usize::from(id)] == Some(value)
                    || value != FORGED
                    || !rules.is_enabled(Rule::SealVerification)
            });
            actions.extend((signers.len() >= QUORUM).then_some(Action::Seal(value)));
            if value != FORGED || state.sealed.contains(value) || !rules.is_enabled(Rule::SealedHash) {
                let correct = committee.iter().filter(|id| *id != state.dishonest);
                actions.extend(correct.map(|id| Action::Receive { id, value }));
            }
        }
        actions.extend((state.handoff_count < HANDOFF_COUNT).then_some(Action::Handoff));
        let claimants = committee.filter(|id| {
            id == state.dishonest
                || state.list_holders().contains(id)
                || !rules.is_enabled(Rule::ArchiveClaims)
        });
        if claimants.len() >= QUORUM {
            actions.extend((state.list_holders() - committee).iter().map(Action::DeleteData));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Seal(value) => next.sealed.insert(value),
            Action::Receive { id, value } => {
                let record = &mut next.records[usize::from(id)];
                let replaces_record =
                    state.sealed.contains(value) && !self.rules.is_enabled(Rule::OwnVariant);
                if record.is_none() || replaces_record {
                    next.has_replaced_record |= record.replace(value).is_some_and(|earlier| earlier != value);
                }
            }
            Action::Handoff => next.handoff_count += 1,
            Action::DeleteData(id) => {
                next.records[usize::from(id)] = None;
                next.has_deleted_data.insert(id);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}

impl DesignModel for ArchiveModel {
    const INVARIANTS: &[(Invariant, &str, Condition<Self>)] = &[
        (Invariant::ValidRecords, "valid records", |_, state| {
            !state.sealed.contains(FORGED) && !state.records.contains(&Some(FORGED))
        }),
        (Invariant::StableRecords, "stable records", |_, state| !state.has_replaced_record),
        (Invariant::Availability, "availability", |_, state| state.list_holders().len() > FAULT_BOUND),
    ];

    const SCENARIOS: &[(&str, Condition<Self>)] = &[
        ("both variants are sealed", |_, state| state.sealed.len() == 2),
        ("every founder has deleted its data", |_, state| state.has_deleted_data.len() == 4),
    ];

    fn list_dishonest(state: &State) -> Vec<MemberId> {
        vec![state.dishonest]
    }
}
