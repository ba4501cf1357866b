# A conditional PUT replaced an unreadable roster

**Found by** a model testing the storage, on real processes.

**Symptom.** While `data/rosters/` gave `EIO`, `GET` answered 404, and a `PUT` with `If-None-Match: *` replaced the operator's correction.

**Cause.** `read_roster` returned `None` for an unreadable file. It did so for a corrupt or deleted one too, although the protocol
still had the correction.

**Fix.** If the file is damaged and the protocol has that roster, both requests store it again first. Otherwise an unreadable file
gives 503 `roster_unreadable`. A corrupt one still counts as absent: its content cannot return, and the adapter submits the
correction that it remembers only after a 404.

**Tests.** `roster_survives_a_transient_read_error_and_only_an_unconditional_put_replaces_it` and
`running_validator_restores_its_last_roster_before_a_conditional_put`.

**A bug of the fix.** A model testing it repeated the running epoch's roster, which displaced the next one from memory. The highest
epoch now stays there. The test is `repeated_roster_of_the_running_epoch_leaves_the_next_one_restorable`.

**Cost.** After a restart with a permanent bad sector in that file, the node has no roster of that epoch until an unconditional `PUT`.
A `GET` waits for a running submission.
