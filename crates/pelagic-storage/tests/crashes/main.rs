//! Runs the real stores on a simulated disk, crashes or fails them at every write, and compares what a restart finds with
//! what was acknowledged. `PELAGIC_CRASH_SEEDS=FIRST..END` selects other seeds for a longer search.

mod blobs;
mod explorer;
mod history;
mod journal;
mod migrations;
mod secrets;
mod startup;
