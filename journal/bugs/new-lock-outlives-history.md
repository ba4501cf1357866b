# A closed history stayed locked

- **Found by** a model running the process tests.
- **Symptom.** `checkpoint_requires_one_whole_valid_chain` failed once with "is in use by another process".
- **Cause**, by reading. Only closing the descriptor released the lock. A child that another thread is spawning has a copy of it until its `exec`.
- **Fix.** The history and the data directory share `DirectoryLock`, which unlocks when it is dropped.
- **Test.** `drop_releases_the_lock_despite_a_copy_of_its_descriptor`.
- **Cost.** None.

## Again, at a restart within one process

`repairs_each_metadata_file_from_its_other_copies` failed once on a saturated machine: it got the data directory's lock, and found the history locked.
By reading, a job's thread can drop the last handle after the node has returned, and the directory's lock was the first field to drop. It is now the last.
`next_holder_of_the_lock_finds_the_history_unlocked` fails with the former order. A real process releases both locks at its exit.
