# 148: The protocol thread waited for starved threads, and shares were erased late

- **Found by** a model that ran 100 validators beside a slow host, and by a run of 400 on one machine.
- **Symptom.** The protocol thread slept for up to 3 s on a lock. With exactly `q` members, that stalls all. 204 of 400 members kept a superseded share for over 5 s (P2).

## The locks

`perf record -e syscalls:sys_enter_futex --call-graph dwarf` shows each contended lock of the main thread, however short the wait. These are single runs of 0.4.0, with 40
validators, a refresh and two handoffs, on a shared machine:

| cores | jemalloc's arenas | waits in the allocator |
| --- | --- | --- |
| 1 | 1 | 19 |
| 2 | 8 | 4 |
| 6 | 24 | 0 |
| 1, with `narenas:64` | 64 | 0 |

- **Cause.** jemalloc has four arenas per core, and a validator about 17 threads. So on a small host the protocol thread shared its arena with a low-priority one. Also, tokio's `try_recv`
  parks while a sender is preempted in its push, and a block waited in one channel behind such a sender.
- **Fix.** 256 arenas, which are created on demand. The driver polls the channels that have a low-priority sender, and blocks have their own channel.
- **Cost.** Memory rose from 25 to 26 MiB with 64 validators on six cores, together with the other changes of this round.
- **Test.** `allocator_has_an_arena_for_each_thread`; 0.4.0 prints another number. The channels have none, since a test cannot preempt a sender within its push.
- **Later.** `PeerSet` has no lock, each lane has its own flag of a stall, and the protocol thread reads the own address's state from an atomic. In 45 s of a refresh beside a slow host, with 80% stolen,
  its 16 protocol threads then waited 16 times, for at most 70 ms. All were `thread::park`, probably for a sync on a worker of their own priority; `perf` did not unwind those stacks. The arithmetic
  got 0.8 to 2.8 ms/s instead of 0.3, and the shares came after 16 s, because a lag causes fewer retries. [A lower niceness](../design/restart-peak.md#what-failed) gained nothing.
- **Not fixed.** Short critical sections are still shared: memory that one thread allocates and another frees, tokio's inject queue, the history's index and the table of host names. No
  run above showed a wait there. The reported waits for the router did not recur either; no low-priority thread takes that lock, so its holder probably waited for the allocator. A build
  without `.cargo/config.toml` keeps the default arenas.
- **Rejected,** by argument. Equal priorities end every inversion, but leave the protocol thread half of a saturated host during a ceremony. mimalloc has no such locks, but kept twice the memory in
  [an earlier measurement](../design/node-runtime.md).

## The erasure

- **Cause,** from `strace` of one refresh. The floor took 3 syncs, and each of three secrets 7 more: 4 for the two lists of erased secrets, and 3 for its file. The share was last. So it needs over 5 s
  once a sync takes 0.23 s, and commits of 0.25 to 0.65 s had been seen on that disk. These jobs also ran at low priority, behind the verification of history. The run of 400 was not repeated,
  so that this was its cause is inferred.
- **Fix.** The secrets of one erasure share their syncs: 9 instead of 21. Keys are written and erased on their own thread, at normal priority. Wrapped files still take 3 syncs each.
- **Cost.** One thread. The simulator gives it its own queue only in runs with stalled jobs, since that would otherwise [redraw every directed test](../measurements/failure-rates-0.4.md).
- **Tests.** `erasure_of_three_secrets_takes_nine_syncs`, and the crash tests of the secrets, which now erase several at once.
