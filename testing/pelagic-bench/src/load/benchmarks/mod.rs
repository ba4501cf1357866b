//! Self-contained benchmarks, which start their own servers on loopback.

pub mod backfill;
pub mod bare_writer;
pub mod endpoints;
pub mod fanout;
pub mod history;
pub mod joining;
pub mod reads;
mod source;
pub mod tree;
