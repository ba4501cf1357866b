//! Runs [`pelagic_fuzz::check_transfer`].
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| pelagic_fuzz::check_transfer(input));
