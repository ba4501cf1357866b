# A joining upstream never confirmed a relay

- **Found by** a model reading the fix of `bug-021-relay-latest-decreases.md`. It was shown in a unit test only.
- **Symptom.** With one upstream down and the other `joining`, a restarted relay withheld `latest` until either changed.
- **Cause.** That fix replaced new heights by the status of an `active` validator.
- **Fix.** A joiner's status confirms too, on the same terms: it reaches more than `f` members, and reports neither `behind` nor `disk_stalled`. A node makes those checks in every state.
- **Test.** `joiner_confirms_unless_it_is_behind_or_cut_off`.
- **Limit.** A joiner that reaches at most `f` members confirms nothing, because it cannot tell whether it trails.
