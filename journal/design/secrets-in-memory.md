# Keeping secrets out of swap

## Problem

Bug 113: only the systemd unit disabled swap. A validator that was started otherwise had `VmLck` 0.

## Options

**Lock only the secrets,** within the usual limit of 8 MiB. A scalar is moved through stacks, job queues and maps, and each move
leaves a copy elsewhere. `VmLck` would look right without being a guarantee. Not built.

**`mlockall`,** with `MCL_ONFAULT`. The limit counts address space: 1.1 GiB with 64 members on 4 cores, and it grows with the threads.
A first version accepted a limit of 2 GiB, until that was measured. Beyond a limit an allocation aborts the process, so only an
unlimited one, or `CAP_IPC_LOCK`, is used.

jemalloc cannot `madvise` locked memory away. Medians of 64 validators after the genesis and one handoff, in three alternating runs of
a test build, on 4 cores of a shared machine:

| Variant | Anonymous memory, MiB | Peak, MiB | Processor time, s | Mappings |
| --- | --- | --- | --- | --- |
| Unlocked | 8.7 | 27.5 to 27.8 | 0.88 to 1.10 | 133 |
| Locked | 13.0 to 13.2 | 30.9 to 31.1 | 0.88 to 1.13 | 133 |
| Locked, with `retain:false` | 8.5 to 8.7 | 27.4 to 27.8 | 0.97 to 1.08 | 243 |

With 32 members and without `retain:false`, locked memory was 12.3 MiB after 3 handoffs, 14.0 after 22, and 14.4 after 37. It is not known where that ends.

`retain:false` was first compiled in. It would also apply to relays, whose heap of gigabytes could fragment beyond
`vm.max_map_count`, so the service sets it for the validator only.

**Refuse swap.** Without the privilege, the node runs only if the host has no swap or its cgroup forbids it. It checks every
second, because an operator may add swap later.

## Decision

The last two together. A disposable network does neither, so a devnet of 400 needs no privilege and no more memory than before.

The tests replace `/proc/meminfo` and the cgroup files. No test has used a real swap device.
