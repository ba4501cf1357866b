//! Cryptography for the Pelagic certifier, written from the specifications.
//!
//! Operations on secrets are constant-time. Variable-time functions end in `_vartime`.

#![no_std]

extern crate alloc;
