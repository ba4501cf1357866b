//! Gives the shared library the name under which the Makefile installs it.

fn main() {
    // Raise the number, here and in the Makefile, with any incompatible change to `pelagic.h`.
    println!("cargo::rustc-link-arg-cdylib=-Wl,-soname,libpelagic.so.0");
}
