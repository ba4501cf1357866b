# `pelagic-keygen` stored an empty credential, or left plaintext keys

- **Found by** a model testing the Debian package.
- **Symptom.** With an `identity.json` that only root could read, it stored a credential of 0 bytes, and then advised removing one of the two files. A closed standard error or a signal left
  the secrets unencrypted, and later runs refused. With a full `/etc`, it said that they were encrypted. Two concurrent runs both failed.
- **Cause.** `systemd-creds encrypt` writes its output even if its input has failed. The cleanup ended at its first error or signal, the message preceded it, and nothing excluded another run.
- **Fix.** A credential is renamed into place once it is complete and synced. The cleanup ignores signals, handles each secret, and prints the result last. A lock serializes runs, and a leftover copy
  that equals its credential is erased.
- **Tests.** `packaged_keygen_*`, in `crates/pelagic/tests/processes/credentials.rs`.
- **Cost.** One more sync per secret.
