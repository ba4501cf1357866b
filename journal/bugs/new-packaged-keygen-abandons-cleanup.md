# `SIGTERM` could make `pelagic-keygen` skip its cleanup

- **Found by** the developer, rerunning a tester's script for [another bug](new-packaged-keygen-false-error.md).
- **Symptom.** An early `SIGTERM` left `identity.json` in the state directory, in 3 of 144 timings. The next run erased it.
- **Cause.** The signal's handler called `exit`, and bash then sometimes ended the `EXIT` trap early, once with "wait_for: No record of process".
- **Fix.** The script ignores these signals from before the decryption. None of 112 timings left a file.
- **Test.** `packaged_keygen_finishes_the_encryption_despite_a_signal` now signals every command of the validator's user.
- **Cost.** Ctrl-C does not interrupt a run, which takes about 0.3 s.
