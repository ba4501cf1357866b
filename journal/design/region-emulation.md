# Regions on one machine, and critical paths

## Problem

Every figure across regions needed a cluster. The testbed's `links` delayed messages inside a wrapped state machine. That left out relays and
clients, had no loss, bypassed the transport's own timers, and worked only with the testbed's own protocol code, so not with 0.3.0.
A study's prototype delayed only UDP, and the traffic moved to the undelayed TCP.

## Options

| Option | Result |
| --- | --- |
| `netem` | The kernel has `CONFIG_NET_SCH_NETEM` unset, and no `fq`, `etf` or `plug` either. |
| NFQUEUE | The netlink queue exists, but `CONFIG_NFT_QUEUE` is unset. Not built. |
| A namespace per region, joined by TUN devices | Not built. The runner would need a socket in each namespace for the chain API and for its clients. |
| `tc` redirects loopback packets to one multiqueue TUN device, and threads hold them | Chosen. The existing shaper already identifies a process by its ports and its source address. |

Packets inside a region cross the device too, with no delay. Sorting them in the kernel would save a third of the work, but needs a filter per port.

The source address used to come from the disk shim, which calls `statx` on every `write` and logs every overwritten byte. That would distort a
latency, so `connect` has a library of its own now.

Two attempts failed: the `SIOCSIFTXQLEN` ioctl does not work in a user namespace, where `ip link set` does, and that refused a queue of 65,536 packets.

[The runs](../measurements/regions-0.4.md) have the emulator's error and throughput.

## The floor

Three all-to-all steps take 120 ms in regions 0 and 1 and 190 ms in region 2 with all members. With `f` down in all regions they take 300, 330
and 330 ms. The targets were set against 151 / 218 and 363 / 365. Those are 28 to 35 ms higher, and their computation is not recorded. A cost of
10 ms per step, such as one sync of the slowest supported disk, gives 150 / 220 and 360 / 360, within 5 ms of all four. The report prints the floor of
the network alone, since it measures the syncs separately.

## Critical paths

| Option | Why not |
| --- | --- |
| The means of `pelagic_step_duration_seconds` and of the syncs | A step waits for the `q`th member, not for the mean one. |
| Logging system calls through `LD_PRELOAD`, for any release | With several heights in flight, the last read before a write is often of another height. |
| Counters in the node's driver | They see one node, so they cannot tell a detour from a slow peer. |

So a wrapper around the state machine decodes the agreement messages, and records four to seven spans per height and validator. The checker joins them.
Clock offsets between hosts move time from one hop's `transit` to the next, and cancel in the sum.

A wrong guess: a test asserted that a path's `network` is at least the floor. It failed with 80 ms against 120, on a loaded machine. The last signature of a
quorum can come from a near member that was slow.

## The second launcher

`testing/checks` started its own networks from Python, and CI never ran it. Reading the testbed's records from Python would have needed the same
additions to the runner as moving the checks, and would have kept two checkers. These were new to the testbed, and now run in every scenario:

| Check | Now |
| --- | --- |
| JSON fields, `/v1/rounds`, unexpected statuses, refusals of the chain API | the `API` verdict |
| The anchor's parameters; `q - 1`, `q` and all shares; the group secret in any file; erasure within 5 s | P2 |
| `committee_root` without the product's code; `pelagic verify` at epoch boundaries | P3 |
| Streams resumed with `Last-Event-ID`; every member's whole history, up to 16 servers | P5, `run` |
| A share within 1.5 epochs; a handoff within P8's windows | P7, P8 |
| Relays that are killed, wiped and lose power | `relay-restarts.toml` |

What differs: signatures are verified with `blst` instead of arkworks, the census reads disks through `pelagic audit` instead of searching synced copies for
certificates, and faults follow a scenario instead of a random order. The first run of the `API` verdict found a documented 500 on a full disk, which it now allows.
