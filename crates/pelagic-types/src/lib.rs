//! Identifiers, and the formats that validators sign, send and store. All encodings are Borsh.

#![allow(
    missing_docs,
    reason = "internal to a validator; an item is documented where its name does not suffice"
)]

pub mod address;
pub mod aggregate;
pub mod block;
pub mod bundle_file;
pub mod bundle_part;
pub mod bytes;
pub mod combiner;
pub mod committee;
pub mod completion;
pub mod config;
pub mod delivery;
pub mod derived_sharing;
pub mod endorsement_file;
pub mod entry;
pub mod evidence;
pub mod genesis;
pub mod genesis_seal;
pub mod hasher;
pub mod height_limits;
pub mod identifiers;
pub mod identity;
pub mod legacy_identity;
pub mod log_file;
pub mod membership_proof;
pub mod memory_store;
pub mod message;
pub mod misbehavior;
pub mod object;
mod object_id;
pub mod pool;
pub mod ranking;
pub mod record;
pub mod report;
pub mod secret_name;
pub mod sharing;
pub mod sharing_with_open;
pub mod statement;
pub mod store;
pub mod tally;
#[cfg(any(test, feature = "test-support"))]
pub mod test_support;
pub mod verified;
