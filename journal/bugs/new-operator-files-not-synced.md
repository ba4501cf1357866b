# A node was ready while the files of its next start were not on disk

- **Found by** a model testing the Debian package under systemd, on ext4 in an emulated machine.
- **Symptom.** After a power loss within 30 s of the documented set-up, `genesis.json` or `anchor.json` had 0 bytes, although `/readyz` had been 200.
  After the changelog's move to the package, the encrypted `identity.json` had 0 bytes and the original was shredded, in 2 of 2 runs.
- **Cause.** Neither `install` nor `systemd-creds encrypt` syncs its output, but `shred` does. The node synced only what it wrote.
- **Fix.** A starting node syncs its configuration, genesis, anchor, identity and token, and their directories. It cannot read the encrypted credentials,
  and the shredding precedes its start, so both documented commands that shred an original now run `sync` first, as `pelagic-keygen` does.
  The first commit missed the changelog's command, which a model that read it noticed, and the files of `--credentials-directory`. The finder's control runs with `sync` passed.
- **Test.** `files_that_a_start_needs_are_durable_before_the_validator_is_active`, and `credentials_and_their_link_targets_are_durable_before_the_validator_is_active`.
  `tests/processes/credentials.rs` runs `pelagic-keygen` and the two documented commands with a `shred` that fails while a credential or its directory is unsynced. Each failed without its fix.
- **Cost.** Six syncs per start.
