# A hung file access outside the watched threads raised no problem

**Found by** a model that read the fix of `bug-new-hung-history-sync.md`. Another reproduced it on real processes.

**Symptom.** With the `fsync` of a roster blocked, no further roster could be stored, and the node reported nothing for the 40 s observed.
By reading, the same held for the scrub, the serving thread and the client API's reads.

**Cause.** Each watched operation had a timer of its own: journal writes, storage jobs and the history's syncs.

**Fix.** `monitor_access` in `pelagic-files` times the syncs, the replacements and deletions of files, and the reads of blobs and records,
on every thread. It has replaced the history's timer. It covers only the system call, so a thread that is starved while it computes
does not blame the disk. Directory listings, `stat` and the small JSON files are not timed.

A model testing that fix found that the peers' `share_holder_margin` still counted such a member, because only its own status had the
deficit. The driver now passes it to the state machine, which withdraws its claim.

**Tests.** `hung_sync_of_a_roster_is_a_stalled_disk` and `peers_do_not_count_a_member_whose_file_access_hangs`.

**Cost.** One clock read and two atomic operations per access.

**A gap in the fix.** A model reading it found that the writes of records and digests, and the sync of digests, were not timed. They now are.
The tests are in `crates/pelagic-history/tests/hung_writes.rs`.
