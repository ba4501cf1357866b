//! Dishonest members become the standing collectors at the first height, and are just fast enough for the witnesses (C15).

use pelagic_simulator::{Parameters, Percentiles, Scenario};

#[test]
fn correct_members_replace_collectors_that_equivocate_late() {
    for seed in 0..3 {
        let parameters =
            Parameters { committee_size: 22, corrupts_shadows: false, ..Parameters::new_fault_free(seed) };
        let hedging_delay = parameters.config.hedging_delay;
        let measurement = Scenario::Equivocation.measure_latency(parameters, 6);
        let tail = Percentiles::from_latencies(measurement.latencies.clone()).tail;
        assert!(tail < measurement.floor.tail + hedging_delay, "seed {seed}: {measurement}");
    }
}
