# keygen ignored `chain_token_file`

- **Found by** a model reading `keygen`.
- **Symptom.** With another `chain_token_file` in `node.toml`, it wrote a token that the node does not read, and not the one that it needs.
- **Cause.** It took three paths from the existing file, and this one from the defaults.
- **Fix.** It takes all four. It creates no token in a directory that it cannot see, such as a service's credentials.
- **Test.** `keygen_creates_the_token_where_the_configuration_names_it`.

## Two bugs of the fix

- **Found by** a model reading it.
- **Symptom.** In a missing directory, `keygen` created no token and did not say so. With another `chain_token_file`, `pelagic-keygen` created no `chain-token` credential, and left a plain token.
- **Cause.** The packaged service reads its credential instead of `chain_token_file`, which `keygen` cannot know.
- **Fix.** `pelagic-keygen` passes the new `--chain-token-file`. A skipped token gets a notice; an error would block hosts whose service alone sees that directory.
- **Tests.** `keygen_reports_a_token_that_it_cannot_create`, and `packaged_keygen_creates_the_token_credential_despite_another_chain_token_file`, which replaces `systemd-creds` with a stub.
