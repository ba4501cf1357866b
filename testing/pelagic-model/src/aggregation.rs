//! A model of the aggregated check (K11) in one reshare, with polynomials over the field of five elements.
//!
//! The correct dealers' sub-shares sum to [`HONEST_POLYNOMIAL`]. The dishonest member deals and aggregates: it adds any
//! offset to each receiver's sum, in an excerpt or in the fallback's dealing, and proposes any polynomial.

use stateright::{Model, Property};

use crate::checker::{Condition, DesignModel, list_properties};
use crate::committee::{MemberId, QUORUM};
use crate::invariant::Invariant;
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

/// An element of the field.
type Value = u8;
/// The coefficients, lowest degree first. Those of a valid sharing end with zero.
type Polynomial = [Value; QUORUM as usize + 1];

const MODULUS: Value = 5;
const MEMBER_COUNT: u8 = 4;
/// Its constant is the group's secret.
const HONEST_POLYNOMIAL: Polynomial = [2, 1, 3, 0];

/// The aggregated check under `rules`.
#[derive(Debug, Clone, Copy)]
pub struct AggregationModel {
    /// The rules in force.
    pub rules: Rules,
    /// Whether each coefficient of the aggregate exceeds the honest one by at most 1, and each sum is the honest or the
    /// aggregate's share. That suffices for a counterexample.
    pub has_small_offsets: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// The receiver's excerpts sum to the honest share plus `offset`. It compares that with the aggregate.
    CheckExcerpts {
        id: MemberId,
        offset: Value,
    },
    /// It acknowledges another aggregate, or falls back and acknowledges a dealing, with this `offset`.
    AcknowledgeOther {
        id: MemberId,
        offset: Value,
    },
    SyncJournal(MemberId),
    SendAcknowledgement(MemberId),
    Restart(MemberId),
    Activate,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Receiver {
    /// The share that its recorded ciphertexts yield.
    record: Option<Value>,
    synced_record: Option<Value>,
    /// Whether it has signed the aggregate, and withholds that signature.
    is_withholding: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    dishonest: MemberId,
    aggregate: Polynomial,
    receivers: [Receiver; MEMBER_COUNT as usize],
    /// The members whose signatures on `aggregate` the aggregator has.
    acknowledged: BitSet,
    is_activated: bool,
}

fn evaluate_share(polynomial: Polynomial, id: MemberId) -> Value {
    polynomial.iter().rev().fold(0, |sum, coefficient| (sum * (id + 1) + coefficient) % MODULUS)
}

/// Returns every polynomial whose degree is at most `q`.
fn iterate_polynomials() -> impl Iterator<Item = Polynomial> {
    let modulus = u32::from(MODULUS);
    (0..modulus.pow(QUORUM + 1)).map(move |number| {
        std::array::from_fn(|degree| (number / modulus.pow(degree as u32) % modulus) as Value)
    })
}

/// Returns the value at zero of the polynomial of degree `q - 1` through the `shares`.
fn interpolate_secret(shares: &[(MemberId, Value)]) -> Value {
    let divide = |dividend: Value, divisor: Value| {
        dividend * (divisor.pow(u32::from(MODULUS) - 2) % MODULUS) % MODULUS
    };
    let weigh_share = |&(id, share): &(MemberId, Value)| {
        let others = shares.iter().filter(|(other, _)| *other != id);
        others.fold(share, |term, (other, _)| {
            term * divide(other + 1, (other + MODULUS - id) % MODULUS) % MODULUS
        })
    };
    shares.iter().map(weigh_share).sum::<Value>() % MODULUS
}

impl State {
    fn list_correct(&self) -> BitSet {
        BitSet::from_iter((0..MEMBER_COUNT).filter(|id| *id != self.dishonest))
    }
}

impl AggregationModel {
    /// S9: returns whether `receiver` has recorded `share`.
    fn record_share(&self, receiver: &mut Receiver, share: Value) -> bool {
        if receiver.record.is_none() || !self.rules.is_enabled(Rule::SingleAcknowledgement) {
            receiver.record = Some(share);
        }
        receiver.record == Some(share)
    }

    fn is_endorsable(&self, state: &State) -> bool {
        let rules = self.rules;
        let required_count =
            if rules.is_enabled(Rule::AllAggregateAcknowledgements) { MEMBER_COUNT.into() } else { QUORUM };
        state.acknowledged.len() >= required_count
            && (state.aggregate[0] == HONEST_POLYNOMIAL[0] || !rules.is_enabled(Rule::AggregateGroupKey))
            && (state.aggregate[QUORUM as usize] == 0 || !rules.is_enabled(Rule::AggregateDegree))
    }
}

impl Model for AggregationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        // The members differ only in their evaluation points, which a scaling of the field permutes.
        let dishonest = 0;
        let create_state = |aggregate| State {
            dishonest,
            aggregate,
            receivers: Default::default(),
            acknowledged: BitSet::from_iter([dishonest]),
            is_activated: false,
        };
        let is_near = |aggregate: &Polynomial| {
            aggregate
                .iter()
                .zip(HONEST_POLYNOMIAL)
                .all(|(coefficient, honest)| (honest..=honest + 1).contains(coefficient))
        };
        iterate_polynomials()
            .filter(|aggregate| !self.has_small_offsets || is_near(aggregate))
            .map(create_state)
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for id in state.list_correct().iter() {
            let receiver = state.receivers[usize::from(id)];
            let matching_offset = (evaluate_share(state.aggregate, id) + MODULUS
                - evaluate_share(HONEST_POLYNOMIAL, id))
                % MODULUS;
            for offset in
                (0..MODULUS).filter(|offset| !self.has_small_offsets || [0, matching_offset].contains(offset))
            {
                actions
                    .extend([Action::CheckExcerpts { id, offset }, Action::AcknowledgeOther { id, offset }]);
            }
            actions.extend([Action::SyncJournal(id), Action::Restart(id)]);
            let is_durable = receiver.synced_record == receiver.record
                || !self.rules.is_enabled(Rule::DurableAcknowledgement);
            actions
                .extend((receiver.is_withholding && is_durable).then_some(Action::SendAcknowledgement(id)));
        }
        actions.extend(self.is_endorsable(state).then_some(Action::Activate));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let compute_share = |id, offset| (evaluate_share(HONEST_POLYNOMIAL, id) + offset) % MODULUS;
        match action {
            Action::CheckExcerpts { id, offset } => {
                let (receiver, share) = (&mut next.receivers[usize::from(id)], compute_share(id, offset));
                let is_valid = share == evaluate_share(state.aggregate, id)
                    || !self.rules.is_enabled(Rule::AggregateShareCheck);
                receiver.is_withholding |= is_valid && self.record_share(receiver, share);
            }
            Action::AcknowledgeOther { id, offset } => {
                self.record_share(&mut next.receivers[usize::from(id)], compute_share(id, offset));
            }
            Action::SyncJournal(id) => {
                let receiver = &mut next.receivers[usize::from(id)];
                receiver.synced_record = receiver.record;
            }
            Action::SendAcknowledgement(id) => {
                next.receivers[usize::from(id)].is_withholding = false;
                next.acknowledged.insert(id);
            }
            Action::Restart(id) => {
                let receiver = &mut next.receivers[usize::from(id)];
                (receiver.record, receiver.is_withholding) = (receiver.synced_record, false);
            }
            Action::Activate => next.is_activated = true,
        }
        Some(next).filter(|next| next != state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}

impl DesignModel for AggregationModel {
    const INVARIANTS: &[(Invariant, &str, Condition<Self>)] = &[
        (Invariant::Recoverability, "recoverability", |_, state| {
            let has_share = |id| {
                state.receivers[usize::from(id)].synced_record == Some(evaluate_share(state.aggregate, id))
            };
            !state.is_activated || state.list_correct().iter().all(has_share)
        }),
        (Invariant::SingleGroupKey, "single group key", |_, state| {
            let shares = state.list_correct().iter().map(|id| (id, evaluate_share(state.aggregate, id)));
            !state.is_activated || interpolate_secret(&Vec::from_iter(shares)) == HONEST_POLYNOMIAL[0]
        }),
    ];

    const SCENARIOS: &[(&str, Condition<Self>)] = &[
        ("the honest aggregate is activated", |_, state| {
            state.is_activated && state.aggregate == HONEST_POLYNOMIAL
        }),
        ("another aggregate is activated", |_, state| {
            state.is_activated && state.aggregate != HONEST_POLYNOMIAL
        }),
    ];

    fn list_dishonest(state: &State) -> Vec<MemberId> {
        vec![state.dishonest]
    }
}
