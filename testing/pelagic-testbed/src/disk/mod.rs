//! Disk faults, and the census of what stopped validators have stored.

pub mod census;
pub mod damage;
pub mod group_secret;
pub mod power_loss;
pub mod secrets;
pub mod shim;
