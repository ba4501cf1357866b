# Keeping ceremonies out of certification's way

## Problem

At 3920e5f, heights took 0.8 to 1.5 s right after an Open on one machine. On 16 machines, `false-accusers` had a window
with p99 2,312 ms, and `turnover` a maximum of 3.1 s. `node-runtime.md` blamed thread priorities. That was wrong.

## One machine: the disk

Sampling the protocol threads' `wchan` every 20 ms showed about 80% of them in `rq_qos_wait` or `__sync_dirty_buffer` for
the 2.5 s after an Open, and under 13% runnable. On that ext4, which has no journal, every `fdatasync` also writes the inode's
block, through the kernel's writeback throttle. An Open makes each of 440 validators write four small files: the entry, the
log, its next decryption key and its dealing. Their metadata filled that queue. The disk gate did not help, because it
reopened two commit durations after each commit, and never held a writer for more than 100 ms.

Each row is one storm handoff, with epochs of 100 heights.

| build | worst height after Open | first height of the epoch |
| --- | --- | --- |
| 3920e5f | 1,452 ms, the run's maximum | at most 313 ms |
| arithmetic thread at nice 19, dealings slowed during heights | 915 and 1,371 ms | 456 and 513 ms |
| the same, with the gate closed from just before a height until it is final | 361 ms | 499 ms |
| the same at nice 10 | 259 ms | 482 ms |

Nice 19 lowered the heights during Derive from about 180 to 150 ms and did nothing for the worst one, so nice 10 stays. The
slow first height was a regression, described in `mass-restart.md`.

Not built: one preallocated file for all small blobs, which would remove their metadata writes but changes the stored format.

## Several machines: the network

A copy of `false-accusers` with 120-height epochs ran on 16 machines, once per row. That cluster did not reproduce the
2,312 ms, so that failure's cause is inferred from `turnover` below, not observed.

| build | worst height in Deal | worst in the ceremony |
| --- | --- | --- |
| 3920e5f | 425 ms | 425 ms |
| faster restarts and certification; no catching up after a late batch | 380 ms | 380 ms |
| and a sixth of the rate while a height is unfinished | 307 ms | 307 ms |
| and one write per dealing, contributions counted every 100 ms, nice 19 | 327 ms | 424 ms |
| and nice 15 for the other low-priority threads, file writes on a normal-priority thread | 204 ms | 226 ms |

The differences are within the noise of single runs. The nice values and the writer thread were not kept.

A sixth of the rate was too little. With 133 validators down in three regions, a height lasts longer than a round, so one
is always unfinished, and Deal took 19 s instead of 5. The factor is now 2.

`turnover` then failed at 9b5dbb4, with two windows at 2.4 s. The committee never changed its collector. But every request
from the clients' host, to any server, took 0.7 to 2 s from about 2 to 5 s after an Open, and that host's validators were the last to
learn each entry. Its 27 validators were receiving about 170 MB/s. Each dealing is a separate short flow, so TCP's congestion
control never acts, and slowing down during heights reacts only to congestion that delays a quorum.

bc3c42a lowers the rate from 8 to 3.5 MB/s per dealer, and gives client streams linear retransmission timeouts. The two were
measured only together; `docs/performance.md` has the result. Flow control by the receiver would adapt to any link, at the price of
`n^2` more messages. It was not built.

## After a restart of all

Dealings are held in memory. After a restart past the Close, each validator asked random peers, which held only their own.
Dealers now send theirs again, and fetching waits while they arrive. In `handoff-kills`, from the end of recovery to the next
step took 13.8 s twice before and 12.6 and 11.9 s after, one run each, and one collector change disappeared.

## Memory

jemalloc kept freed pages for 10 s, in one arena per thread. With 1 s, and the same allocator in the testbed's binary, the highest
peak in the storm above fell from 70 MiB to between 50 and 56 MiB. The later runs include other changes.
