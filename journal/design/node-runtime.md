# The node's threads, priorities and memory

All timings here are from 400 validators on a 32-core virtual machine that ran other builds and tests, often
on a third of its cores. Identical runs differed by 20 ms. The figures guided the design and are not benchmark
results. "The timing model" is the real node around a state machine that only imitates the three collections.

## Steady state

The baseline (5b4980f) had a median of about 112 ms and 1.7 core-seconds per height. One thread polls the
Certification sockets and the chain API, runs the state machine and commits the journal, so a step costs a
validator one wake-up and those of its disk.

| change, by itself, in the timing model | median height |
| --- | --- |
| none | 92 ms |
| direct journal writes (`signing-journal.md`) | 78 ms |
| without commits: one thread broadcasts | 58 ms |
| without commits: 3 helper threads | 40 ms |
| without commits: 7 helper threads | 30 ms |
| with direct commits: 0, 3, 7 and 15 helper threads | 76 and 78; 61; 71 and 80; 67 and 68 ms |

Most of the fan-out's gain disappears behind the disk, whose queue is the limit on one machine. With both
changes (aa4f18d, 72716f5), 50 heights of the real protocol had a median of 76 ms, a maximum of 95 ms and
1.12 core-seconds each. The three steps took 25, 22 and 20 ms, of which a wave of commits needs 15 to 18.

## Handoffs

At first, heights took 1.7 to 2.9 s after Open, and the collector changed ten times.

| cause | evidence | change |
| --- | --- | --- |
| Duplicate dealings | Validators asked 48 unheard dealers for dealings that were under way. One sent 48 MB for less than the two ceremonies that need 33 MB, and encoded each copy on the protocol thread. | Pull only once arrivals stop, and from 8 dealers (0d33e4e): 34 MB. |
| Bursts | Every dealer sent 15 MB at once, to the receivers in the same order. | Pace at 8 MB/s, each dealer starting at another receiver (1b98864). |
| Disk queue | Open makes every validator write 92 KB, and Close makes 24 of them write 10 MB. The spikes followed the log entries, with CPUs idle at Open. | Blob writes go in chunks and wait for a gap between commits (17e8726). |

Together, and with longer protocol timeouts during ceremonies, they gave a 14 s handoff with no collector
change, heights of 65 to 260 ms, and one spike of 800 ms in the 2 s after Open. The machine was too busy to
measure each by itself. The first gate allowed 64 chunks of 200 ms, so an archive could hold the storage queue for
13 s; it is now 16 of 100 ms.

### Priority

During the remaining spike about 900 threads are runnable, and 20 to 100 protocol threads wait for a core: 28
threads at nice 10 outweigh one at nice 0 three times. Four handoffs of one devnet, and separate runs for
`SCHED_IDLE`:

| low-priority threads | worst height |
| --- | --- |
| nice 10 | 927 ms |
| nice 19 | 382 ms |
| nice 19, `SCHED_BATCH` | 307 ms |
| nice 15, `SCHED_BATCH` | 186 ms |
| `SCHED_IDLE` | 2.4, 6.1 and 5.3 s |

`SCHED_IDLE` was the obvious guess and the worst. Other processes starve such threads for seconds, probably
while they hold an allocator or file system lock that the protocol thread needs.

Nice 15 with `SCHED_BATCH` was committed (7760d2c) and removed (97bc111). With other work on half the cores,
14 validators missed the genesis ceremony, and after a restart of all, only 283 of 440 processes recovered
in two minutes. A second restart gave its first certificate in 10 s and then stalled for 8 s. Recovery repeats
its poll of every unanswered peer each 700 ms, so a slow Background thread probably raises its own load. A
restart at nice 10, under lighter load, took 15 s. Robustness comes first, so nice 10 stays, and the 250 ms
target for a handoff on one machine is missed. The spike later proved to be the disk's
(`ceremony-interference.md`).

## Memory

Mean resident memory after the genesis ceremony; 10 MiB of it is file pages, mostly the shared binary.

| allocator | steady | peak |
| --- | --- | --- |
| glibc | 39 MiB | 39 MiB |
| mimalloc 3 | 48 MiB | 49 MiB |
| jemalloc with its background threads | 21 MiB | 43 MiB |

The dealings are freed, but their threads then go idle, and glibc and mimalloc (measured 6 s later) keep the
pages. jemalloc's own threads return it within 10 s (4e40ff7). `malloc_trim` would need `unsafe`
code. The highest peak of any validator in a handoff was 60 to 63 MiB.
