//! The verification hints in the collectors' broadcasts.

use pelagic_protocol::Config;
use pelagic_protocol::types::message::AgreementMessage;
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{get_agreement, record_traffic, stop_chain_at};

#[test]
fn each_combined_outcome_carries_a_hint_from_the_minimum_committee_size_or_at_short_rounds() {
    for (min_hinted_committee_size, round_interval_ms, expected) in
        [(4, 500, true), (5, 500, false), (5, 10, true)]
    {
        let config = Config { min_hinted_committee_size, ..Config::default() };
        let mut simulation =
            Simulation::new(Parameters { config, round_interval_ms, ..Parameters::new_fault_free(1) });
        stop_chain_at(&mut simulation, 1);
        let traffic = record_traffic(&mut simulation, |_| true);
        stop_chain_at(&mut simulation, 2);
        // The first broadcast of an outcome is that of a collector which has combined it.
        let mut outcomes = Vec::new();
        let has_hints: Vec<bool> = (traffic.take().iter())
            .filter_map(|(_, message)| match get_agreement(message)? {
                AgreementMessage::Outcome { outcome, hint, .. } if !outcomes.contains(outcome) => {
                    outcomes.push(outcome.clone());
                    Some(hint.is_some())
                }
                _ => None,
            })
            .collect();
        assert!(has_hints.len() >= 3 && !has_hints.contains(&!expected), "{has_hints:?}");
    }
}
