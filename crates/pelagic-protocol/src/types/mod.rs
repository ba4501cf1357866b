//! Identifiers, and the formats that validators sign, send and store. All encodings are Borsh.

pub mod address;
pub mod block;
pub(crate) mod bundle_file;
pub mod bytes;
pub(crate) mod combiner;
pub mod committee;
pub mod completion;
pub(crate) mod derived_sharing;
pub mod entry;
pub mod evidence;
pub mod genesis;
pub(crate) mod hasher;
pub mod identifiers;
pub mod identity;
pub mod identity_table;
pub mod log_file;
pub mod message;
pub mod misbehavior;
pub mod object;
pub mod record;
pub mod report;
pub mod sharing;
pub(crate) mod sharing_with_open;
pub mod statement;
pub mod store;
pub(crate) mod verified;
