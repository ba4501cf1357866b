# The C library and the Python package

**Problem.** A model that tried 0.3.0 as a wallet developer found verifiers only in Rust, TypeScript and Solidity. Its prototype of a C interface
returned -1 for every error, and followed null pointers. Both bindings now wrap `pelagic-certificate`, and hold no rule of their own.

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| Where | A second Cargo workspace | The root's: its release profile has `panic = "abort"`, which would end the caller's process, and `cargo test-all` would need Python. The price is a second lock file and version, which a release must raise too |
| A C result | `bool`, marked `warn_unused_result` | A status with 0 for success: `if (pelagic_verify_final(...))` would then accept exactly the invalid certificates |
| A C error | A struct of the caller, with the TypeScript client's codes as strings | A thread-local last error, which fails when a goroutine changes threads. An allocated error, which callers leak |
| No receipt | A second function, whose name says so | A flag, whose zero value could be the unsafe one |
| Python | PyO3 with the stable ABI, so one wheel serves 3.10 and later | `ctypes` over the C library, which repeats each struct's layout unchecked |
| The header | Committed, and compared with cbindgen's output by a test | Generated by `build.rs`, so that every user compiles cbindgen |

**Cost.** Python's overhead is below the noise: [the figures](../../docs/performance.md#c-and-python) of both bindings overlap, at a load average of 295 on 32 cores.
The first call of a process took 0.7 to 1.3 ms. The shared library has 952 kB, and the wheel 511 kB. Nothing was tuned.

**Not built.** Batch verification, committee proofs, an HTTP client, and systems other than Linux. Only Python 3.11 was run.
