//! Who may join a committee, and the life cycle of a validator's keys. Everything here is a pure function.
//!
//! `docs/protocol/identities.md` specifies the rules, and `pelagic-model` checks M3 to M5.
//!
//! # Invariants
//! - M1: an identity is bound to one chain: it names that genesis hash, or the genesis lists it.
//! - M2: a joiner or a new address needs a bound identity. Admission reads only the genesis and the preceding committee.
//! - M3: a receiver without a fresh registration gets its sub-shares under its authentication key.
//! - M4: that key decrypts only the ceremonies at or above the floor, which is lost with the secrets.
//! - M5: a launch key signs the decisions of the genesis log, and is erased after its seal.
//! - M6: a validator's data may be deleted once nothing lists it, it holds no key, and others hold the history.

mod admission;
mod keys;

pub use admission::{
    AdmissionError, Binding, CandidateError, CandidateVerdict, RosterRole, check_approved_size,
    check_candidate, check_distinct_addresses, check_roster, list_approved_sizes,
};
pub use keys::{
    DeletionFacts, FloorFacts, find_floor, find_future_floor, is_listed_launch_key, select_fallback_key,
    select_next_floor,
};
