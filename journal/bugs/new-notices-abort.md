# Setup commands aborted on an unwritable standard error

**Found by** a model that looked for the mistake of bug 65 elsewhere.

**Symptom.** `keygen`, `genesis`, `roster` and `audit --list` aborted at their first notice, some before they printed their result.

**Cause.** `eprintln!` panics if the write fails.

**Fix.** They use `print_notice`, which ignores the failure.

**Test.** `unwritable_standard_error_fails_no_setup_command`.

**Cost.** None.
