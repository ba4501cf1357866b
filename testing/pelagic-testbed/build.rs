//! Compiles the `LD_PRELOAD` library that injects disk and clock faults.

use std::{env, path::PathBuf};

const SOURCE: &str = "src/disk/shim.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let output = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR")).join("shim.so");
    let status = cc::Build::new()
        .opt_level(2)
        .warnings_into_errors(true)
        .get_compiler()
        .to_command()
        .args(["-shared", "-pthread", SOURCE, "-ldl", "-o"])
        .arg(output)
        .status()
        .expect("the C compiler starts");
    assert!(status.success(), "compiling {SOURCE} failed with {status}");
}
