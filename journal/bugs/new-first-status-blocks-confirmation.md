# A new relay's first status blocked every later confirmation

- **Found by** a model testing [the fix for a faster upstream](new-faster-upstream-blocks-confirmation.md), which was incomplete.
- **Symptom.** A validator answered after 1.8 s, and a nearby relay delivered heights but confirmed nothing. A wiped relay below both had no `latest` for 30 s, in 3 of 3 runs.
- **Cause.** The relay had no height at its first request, so that status did not count as current. It stayed pending, and no status with a higher height could replace it.
- **Fix.** A status that was current replaces one that was not. The conditions for a confirmation are unchanged.
- **Test.** `distant_validator_confirms_although_its_first_status_preceded_the_first_height`, which failed without the fix.
