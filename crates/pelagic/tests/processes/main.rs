//! Runs the `pelagic` binary as its users do: real processes, sockets and disks.

mod absence;
mod certification;
mod clients;
mod commands;
mod connections;
mod corruption;
mod deployment;
mod diagnostics;
mod disaster_recovery;
mod durability;
mod erasure;
mod evidence;
mod exit_codes;
mod forks;
mod handoff;
mod identities;
mod interrupted_ceremonies;
mod operation;
mod paths;
mod protection;
mod readiness;
mod shares;
mod stored_bundles;
mod stored_data;
mod stored_switch;
mod support;
