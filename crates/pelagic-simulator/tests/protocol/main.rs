//! Tests of the protocol under the simulator.

mod carry_overs;
mod ceremonies;
mod deadlocks;
mod dealings;
mod epochs;
mod false_deadlocks;
mod fuzz;
mod heartbeats;
mod hints;
mod refreshes;
mod refusals;
mod reservations;
mod restarts;
mod seeds;
mod silent_peers;
mod standbys;
mod support;
