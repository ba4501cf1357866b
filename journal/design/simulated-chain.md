# The simulated chain and the supervisor

## Problem

Every latency figure counts from a round's due time, so the simulated chain is inside the measurement. It must
reach 400 validators at once, must not slow down when the cluster does, and must give the same blocks on 24 hosts.

## Feeding

| Option | Outcome |
| --- | --- |
| One thread posts to each validator in turn | Not built. A send that wakes a process costs about 24 µs, so the last validator would start 10 ms late, and one paused validator would hold up the rest |
| A pooled HTTP client, one request future per block | Not built. It hides reconnections, and a reconnection is the only sign that a validator restarted and needs its blocks again |
| One task and one keep-alive connection per validator | Chosen. The task drives both halves of the connection, so a block needs one wake-up |

The producer is a thread, because tokio's timers round up to the next millisecond. The supervisor's blocking work
(keys, `fsync`, starting 40 processes) runs on the main thread, apart from the producer, the links and the task that
timestamps certificates.

## One chain on many hosts

A block's hash is a function of the seed, height, round and parent. The seed is the genesis hash and the start time
is an argument, so hosts share nothing at run time. A supervisor learns which committee sits by comparing a verified
`committee_root` with the planned rosters. The same rule handles a carry-over (the root is unchanged, so the same
roster goes in again) and a host that was down for several handoffs.

## Resuming

Validators store the blocks that they are given. A resumed chain that built on the latest certificate would
therefore fork from its own uncertified blocks. Each certificate on the old fork would rebuild the new one and add a
candidate at every pending height, until the validators refused more.

| Option | Outcome |
| --- | --- |
| Produce every missed round | Right for several hosts, which cannot agree on a gap. On a laptop, a night's pause is 60,000 blocks of backlog |
| Save the chain durably before each block | Two `fsync` calls at the moment that the validators need the disk |
| Reserve rounds 10 s ahead, and save every 5 s | Chosen for the devnet. After a crash it produces the reserved rounds again, a superset of what was submitted, then skips to the present. A clean stop saves the exact chain |

## No process left behind

A signal handler does not cover `kill -9` of the devnet. `PR_SET_PDEATHSIG` is Linux-only and fires when the spawning
*thread* ends. Each child instead reads a pipe from its supervisor and raises `SIGTERM` at end of file. That costs one
idle thread per node. A node started by hand from `command` has no such pipe and is left alone.

## A wrong guess: one connection per validator

Rosters first shared the blocks' connection. At 400 validators, the five heights after each roster took up to 2.27 s.
It looked like the cost of starting 40 joiners, but the latencies fell by exactly one round interval per height: a
queue. A validator checks a roster's 400 proofs at low priority before it answers, and the blocks waited behind that
request. With a second connection, and no other change, the same heights took at most 283 ms. Both are single runs
on a shared 32-core machine, good for tuning only. A real chain node must keep the two apart as well.

In steady state on that machine, the validators' three steps added up to 110.5 ms and the client's p50 was 113.4 ms,
so feeding, the stream and verification together cost about 3 ms.
