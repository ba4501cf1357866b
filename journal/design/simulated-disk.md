# A simulated disk under the real stores

## Problem

Half of the last bugs of 0.3.0 were regressions, and many were in storage. The protocol simulator had an ideal disk, and the stores were tested by
hand-written tears and by C libraries that were preloaded into processes. Each such test covers the one crash that its author thought of. The
testbed's power loss keeps every rename, and no test crashed a recovery.

## The interface

| option | verdict |
| --- | --- |
| A type parameter on each store | No dispatch, but `History` is named by the node, the relay and the server, and all would become generic |
| Intercept system calls, as the testbed does | Needs a process per crash, and cannot copy a disk cheaply |
| A thread-local file system | No signature changes, but a store's own threads would silently reach the real disk |
| **A trait object in `Disk`** | Chosen. One indirect call per system call, and one allocation per open file |

The journal and the history each run two syncs at once. A real thread would make a run depend on the scheduler, and running the two in sequence
would never show both torn. So the trait starts the worker. The simulated one runs its task at once, and defers the syncs of both sides until the
caller awaits it. The trait also has the clock by which the journal measures a slow disk, which replaced two test hooks in the product.

The disk keeps its files in copy-on-write blocks. So a crash point is a cheap copy, and one run of a workload yields all of them. Only failures
need one run each.

## What it found

All were in 0.3.0, and all have a mutation in `testing/pelagic-simulated-disk/scripts/check-mutations` or a directed test. None loses an
acknowledged journal commit or height. Those marked U need a power loss that leaves the block that was being written unreadable.

| fault | effect | fix |
| --- | --- | --- |
| U, in the last block of the record file, with the old size | Every start fails: the margin after the record lay past the end of the file, so no read noticed the block | Read the whole block |
| U, in a snapshot and in the completion file, or in one snapshot of each caller | Every start fails | Refuse only if both files of one caller are unreadable |
| U, in a snapshot, and after a restart in its partner; or a kill and then U | The same | A start syncs the snapshots, and empties an unreadable one |
| U, during the conversion of a journal of 0.1 or 0.2 | Every start fails, and the remedy discards the journal | Convert by replacing whole files |
| A kill after a secret's rename, and a power loss during the next start | The overwritten file has its own name again, and counts as a corrupt secret | Sync the directory first |
| A kill while the journal is created, and a power loss during the next start | `format.json` without a journal file; every start fails | The same |
| A power loss while a secret is written or replaced | It stays in a freed block, which no erasure reaches | Make the entry and the size durable first, and keep a link to the replaced file |
| A power loss while a shorter control log replaces an unreadable one | The longer one is lost | Sync its link first |
| A power loss on a slow disk, in the commit after a replacement | One start drops the unacknowledged commit, and the next restores it from its copy | A start leaves only the copy of the last commit |
| One power loss on a slow disk, which tears a commit and the preceding end position, but keeps `journal-end` | Every start fails, and the remedy discards the journal | `journal-end` only proves a loss |
| A corrupt record beside an unreadable block | Its copy in memory kept it from becoming missing, or made it count as stored again | A copy stands in only for a record whose own block is unreadable, and a reread takes none |

The three with directory entries need a file system that reorders them, which ext4 and XFS are not known to do. Five of the eleven first failed at a seed
that `cargo test` does not run, between 4 and 471; each of those got a directed test.

**Wrong alarms.** Two failures were the simulated disk's own: it freed, or kept, blocks beyond the durable size at the wrong time. Two were the test's. It gave
the history unsigned certificates, although that verifies signatures after a power loss. And it took an unreadable record for intact, since a read had returned its copy.

## The protocol simulator

Its checker reads an ideal directory at every step, and its faults copy and edit that directory. Replacing it would have rewritten the checker. So the real
stores run behind it: each write goes to both, each read must agree, and at a crash the real stores decide what survives. That brought one new behaviour to the
protocol: a deleted blob can return. A copy of a disk has no real stores, and gets new ones at its next start, so shadows stay cheap.

## The history's split

`Index` decides what a sync stores, without I/O. `Segment` reads one file of one certificate size, without a lock. `Writer` makes every change.
One sync role was considered, on a thread of its own. It was not built: the journal would then wait for a reader's sync before its own, which costs a further
200 ms on a slow disk at each epoch's end. So the two roles and their locks remain, inside `Syncer`.
