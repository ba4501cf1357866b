//! `f` dishonest validators that hold the first `f` terms, and so every default aggregator of a demotion.

use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::compute_collector_order;
use pelagic_simulator::{Parameters, Role, Simulation};

const FAULTY_COUNT: usize = 5;
const TIMEOUT: Duration = Duration::from_secs(600);

#[test]
fn genesis_completes_after_five_silent_leaders() {
    let parameters = Parameters { committee_size: 3 * FAULTY_COUNT + 1, ..Parameters::new_fault_free(1) };
    let mut simulation = Simulation::new(parameters);
    for index in compute_collector_order(&simulation.genesis).into_iter().take(FAULTY_COUNT) {
        simulation.nodes[usize::from(index)].role = Role::Dishonest(Behavior::Silent);
    }
    let has_final_height =
        simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height().is_some());
    assert!(has_final_height, "no height became final in {TIMEOUT:?}");
}
