//! Compiles the `LD_PRELOAD` libraries, which inject disk and clock faults and set source addresses.

use std::{
    env,
    path::{Path, PathBuf},
};

fn main() {
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    for source in ["src/disk/shim.c", "src/network/source_address.c"] {
        println!("cargo::rerun-if-changed={source}");
        let name = Path::new(source).file_name().expect("the source has a name");
        let status = cc::Build::new()
            .opt_level(2)
            .warnings_into_errors(true)
            .get_compiler()
            .to_command()
            .args(["-shared", "-pthread", source, "-ldl", "-o"])
            .arg(output_directory.join(name).with_extension("so"))
            .status()
            .expect("the C compiler starts");
        assert!(status.success(), "compiling {source} failed with {status}");
    }
}
