# `pelagic-keygen` reported an erased secret as unencrypted

- **Found by** a model testing [its cleanup](new-packaged-keygen-cleanup.md).
- **Symptom.** `SIGTERM` gave "stays unencrypted" for a shredded file, in 7 of 48 timings.
- **Cause.** `runuser` handles that signal even if its caller ignores it, and then fails.
- **Fix.** The script checks whether the file exists, instead of the exit code.
- **Test.** `packaged_keygen_succeeds_if_shred_is_terminated_after_the_erasure`.
- **Cost.** None.
