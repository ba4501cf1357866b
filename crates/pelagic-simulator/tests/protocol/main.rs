//! Tests of the protocol under the simulator.

mod ceremonies;
mod epochs;
mod fuzz;
mod refusals;
mod restarts;
mod seeds;
mod support;
