# Thousands of holes in ended epochs delayed finality

**Found by** a model testing the core, on real processes.

**Symptom.** One of exactly `q` members had 30,000 scattered corrupt records among 4.3 million.

**Cause.** Each sync read and stored 4 KiB of copies per hole (H5), and each insertion pruned all of them on the protocol thread.

**Fix.** Only the gaps in a window of about 144 stored ranges have copies, and the end of the history. An insertion elsewhere moves the window and
syncs once before it writes, as after the discovery of a corrupt record. That snapshot is overwritten only by the writer's second sync after it,
when the first has made the write durable. An earlier entry had rejected this, in the belief that it needs two syncs.

| | p50 | maximum | one snapshot | peak memory | holes repaired per second |
| --- | --- | --- | --- | --- | --- |
| before | 3,200 ms | 5,400 ms | 126 MB | 1,800 MB | 13 |
| now, as a test build | 27 ms | 54 ms | 1.1 MB | 58 MB | 300 |

**Tests.** `copies_in_a_snapshot_do_not_grow_with_the_number_of_gaps`. `torn_insertion_among_many_gaps_loses_no_synced_height` guards H5.

**Cost.** With more than 144 gaps, one more sync per 48 that are filled in order. A snapshot still lists every range, in 16 to 64 bytes.
