//! Runs [`pelagic_fuzz::check_chunk`].
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| pelagic_fuzz::check_chunk(input));
