//! Keeps `include/pelagic.h` equal to what cbindgen generates.

use std::{env, fs};

const HEADER_PATH: &str = "include/pelagic.h";

#[test]
fn header_matches_source() {
    let config = cbindgen::Config::from_file("cbindgen.toml").unwrap();
    let bindings = cbindgen::Builder::new().with_config(config).with_src("src/lib.rs").generate().unwrap();
    if env::var_os("PELAGIC_UPDATE_HEADER").is_some() {
        bindings.write_to_file(HEADER_PATH);
    }
    let mut expected = Vec::new();
    bindings.write(&mut expected);
    let is_current = fs::read(HEADER_PATH).unwrap() == expected;
    assert!(is_current, "{HEADER_PATH} is outdated; run this test with PELAGIC_UPDATE_HEADER=1");
}
