# `pelagic-keygen` left plaintext keys at a custom `identity_file`

- **Found by** a model reading the Debian package.
- **Symptom.** With an `identity_file` in `node.toml`, the keys stayed unencrypted at that path. The script said that they were encrypted, and the service had no credential.
- **Cause.** The script encrypts and decrypts `/var/lib/pelagic/identity.json`, but let `keygen` choose the path.
- **Fix.** `--identity-file` also applies to new keys, and the script passes it, as it does the token's path. Initial keys stay beside `identity_file`, and
  keys that already exist there still prevent new ones.
- **Test.** `keygen_writes_new_keys_only_to_the_given_identity_file`, and `check_keygen_keeps_keys` in `deploy/test/main.py`.
- **Cost.** None.
