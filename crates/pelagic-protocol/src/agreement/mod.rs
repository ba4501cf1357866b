//! Agreement on blocks and log entries, and their certification.
//!
//! `certification` runs each open position. It uses `consensus`, which chooses votes and changes views, and
//! `collector`, which combines signatures. `overload` scales the delays of all three.

pub(crate) mod certification;
pub(crate) mod collector;
mod consensus;
pub(crate) mod overload;
