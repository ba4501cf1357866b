//! The aggregated check (K11), under a dishonest dealer and aggregator.

use pelagic_model::{AggregationModel, Invariant, Rule, Rules, Search};

use crate::{assert_invariants, assert_violation};

/// The rules that only this model checks, each with an invariant that depends on it.
pub(crate) const DEPENDENCIES: [(Rule, Invariant); 5] = [
    (Rule::SingleAcknowledgement, Invariant::Recoverability),
    (Rule::AggregateShareCheck, Invariant::Recoverability),
    (Rule::AllAggregateAcknowledgements, Invariant::Recoverability),
    (Rule::AggregateGroupKey, Invariant::SingleGroupKey),
    (Rule::AggregateDegree, Invariant::SingleGroupKey),
];

#[test]
fn holds_in_every_state() {
    let report = assert_invariants(
        AggregationModel { rules: Rules::default(), has_small_offsets: false },
        Search::DepthFirst,
    );
    assert_eq!(report.unreached_scenarios, [""; 0]);
    println!("{report}");
}

#[test]
fn violates_an_invariant_without_each_rule() {
    for (rule, expected) in
        DEPENDENCIES.into_iter().chain([(Rule::DurableAcknowledgement, Invariant::Recoverability)])
    {
        let model = AggregationModel { rules: Rules::from_disabled(&[rule]), has_small_offsets: true };
        assert_violation(model, Search::DepthFirst, expected);
    }
}
