# `--check-host` accepted secret files that a start refuses

- **Found by** a model that read the fix of [J12](137-group-readable-secrets.md), and confirmed it on processes.
- **Symptom.** After `chmod -R g+r` of `data/`, or with readable files in `--credentials-directory`, an upgrade was scheduled although the next binary would exit with 1 at the switch, which is irreversible. 0.4.0 tolerates its own group, so that fix had made this likelier.
- **Cause.** The check skipped `secrets/`, and the running node did not pass its `--credentials-directory` to it.
- **Fix.** A start and the check share one function for all secret files, and the node passes that option.
- **Not covered.** 0.4.0 passes no such option, so its operator runs the check by hand. systemd's credentials always have an accepted mode.
- **Tests.** `validator_refuses_secrets_that_other_users_can_read`, `next_binary_checks_the_files_of_the_credentials_directory`.
