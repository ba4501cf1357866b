//! Reads and converts what preceding releases stored. A crash at any write leaves a state that the next start converts.

pub(crate) mod alternating_journal;
