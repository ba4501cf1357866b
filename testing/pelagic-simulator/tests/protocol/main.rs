//! Tests of the protocol under the simulator.

mod aggregation;
mod backlogs;
mod carry_overs;
mod ceremonies;
mod deadlocks;
mod epochs;
mod forks;
mod freshness;
mod fuzz;
mod group_key;
mod hints;
mod latency;
mod overload;
mod participation;
mod parts;
mod paused_proposers;
mod pipelined_views;
mod refreshes;
mod refusals;
mod repair;
mod reserves;
mod restarts;
mod seeds;
mod segments;
mod short_rounds;
mod support;
