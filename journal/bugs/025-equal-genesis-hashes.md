# Different genesis files had one hash

**Found by** a model testing with users' files and public bug reports.

**Symptom.** After a trial run, a new genesis with newly signed identities adopted the trial's anchor and blocks from one
forgotten data directory. Two files that differed in a `staker` connected, and their ceremony hung.

**Cause.** The hash covered the `committee_root`, which omits the signed fields.

**Fix.** Version 2 of the genesis file hashes each member's initial key, validity, staker and chain too. A file of version 1 keeps
its hash. A proof of misbehavior carries the members' hash where it carried their root, so its format is unchanged. A trial's
votes no longer verify on the next network.

**Tests.** `hash_of_a_new_file_covers_the_initial_keys_and_that_of_version_1_is_unchanged` fails at af20bb4.

**A test that depended on the hash.** `lost_vote_of_an_exact_quorum_starts_no_view` failed with the new ranking. A member repeats
its vote and sends its timeout together, and the simulator delays each message independently. So a collector often had `q`
timeouts first: in 41 of 60 seeds at af20bb4, and in 42 now. The failing height took 535 ms. The test now delivers in order, and
runs 16 seeds instead of one.
Two models that read the change called it weaker, so the case with reordering stayed as an expected failure until [its fix](new-timeout-overtakes-vote.md).
