# A first aarch64 build

No registry had Rust 1.95's standard library for aarch64. A scratch copy was built with conda-forge's 1.94.0, with `push_mut`,
`cfg_select` and `if_let_guard` enabled as unstable features, and Debian's `gcc-aarch64-linux-gnu`. It built without a warning.

Under `qemu-aarch64` 7.2, `pelagic verify` gave the expected exit code for all 36 certificate vectors.

A validator does not run there. The emulator refuses `SO_RXQ_OVFL`. With that error ignored, it returns 4 bytes for `TCP_INFO`, and
`nix` panics unless it gets all 216. A real host, or a whole emulated system, is still needed.
