# `SIGTERM` still left a secret of `pelagic-keygen` unencrypted

- **Found by** a model testing [the previous fix](new-packaged-keygen-abandons-cleanup.md).
- **Symptom.** A `SIGTERM` to the process group, while the cleanup read a new secret, left it in plaintext, in 6 of 6 runs. The script reported that, and exited with 1.
- **Cause.** `runuser` handles that signal even if its caller ignores it. The test's stub did not.
- **Fix.** The script uses `setpriv`, which executes the command and keeps the signal ignored. Then 0 of 6 such runs left a file, and 0 of 160 untargeted timings.
- **Test.** `packaged_keygen_finishes_the_encryption_despite_a_signal`, whose stub of `runuser` now resets the signal. It failed with the former script.
