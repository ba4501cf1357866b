# An unwritable standard error turned every failure into an abort

**Found by.** A model testing the runtime.

**Symptom.** With standard error on a closed pipe or a full device, a duplicate died of SIGABRT instead of exiting with
4, so a supervisor would restart it.

**Cause.** `eprintln!` panics if the write fails.

**Fix.** The final error message is written with `writeln!`, whose failure is ignored.

**Test.** `unwritable_standard_error_keeps_the_exit_code`.

**Cost.** None.
