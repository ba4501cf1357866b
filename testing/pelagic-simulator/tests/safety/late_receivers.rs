//! A receiver that starts after the early registrations of a handoff still gets its share under a fresh key (K1, K9).

use std::time::Duration;

use pelagic_protocol::read_sealed_identities;
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{TIMEOUT, replace_member, start_joiner, stop_chain_at};

const EPOCH_LENGTH: u64 = 40;

/// Its chain node lacks the roster, so only a member's request makes it register.
#[test]
fn receiver_without_the_roster_that_starts_just_before_the_lead_registers() {
    for is_joiner in [false, true] {
        let mut simulation = Simulation::new(Parameters {
            epoch_length: EPOCH_LENGTH,
            phase_window_ms: 2000,
            ..Parameters::new_fault_free(1)
        });
        stop_chain_at(&mut simulation, 2);
        let joiner = start_joiner(&mut simulation);
        let receiver = if is_joiner { joiner } else { 3 };
        simulation.crash_node(receiver);
        replace_member(&mut simulation, 1, 0, joiner);
        stop_chain_at(&mut simulation, EPOCH_LENGTH / 2 - 2);
        simulation.advance_time(Duration::from_secs(30));
        simulation.start_node(receiver);
        simulation.advance_time(Duration::from_secs(10));
        simulation.parameters.max_backlog = 1;
        assert!(
            simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() > Some(EPOCH_LENGTH))
        );
        let sealed = read_sealed_identities(simulation.nodes[1].get_store(), 1).unwrap().unwrap();
        assert!(simulation.list_members(&sealed.committee).contains(&joiner));
        assert_eq!(sealed.absent_indices, [0; 0], "is_joiner is {is_joiner}");
    }
}
