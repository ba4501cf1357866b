//! Runs [`pelagic_fuzz::check_announcement`].
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| pelagic_fuzz::check_announcement(input));
