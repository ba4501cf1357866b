//! Seeds of the `overload` attack that restart all members of one site on busy hosts, which lengthen their round trips.

use pelagic_simulator::{Attack, run_seed};

/// A round trip takes 20 ms on the network, and at least 25.7 ms with the processors.
#[test]
fn members_on_busy_processors_share_their_collectors() {
    for seed in [10_508, 8_000_088] {
        run_seed(Attack::Overload.draw_parameters(seed));
    }
}
