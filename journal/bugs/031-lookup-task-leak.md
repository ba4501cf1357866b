# Each connection of a member with an unresolvable name leaked a task

**Found by.** A model testing the transport.

**Symptom.** 60,000 connections grew a validator by 31 MB, which was never freed.

**Cause.** The lookup of the datagram address repeats until it succeeds. It ran in a task whose `JoinHandle` the
connection dropped, which does not abort it.

**Fix.** The task is in a `JoinSet` that the connection owns. The transport's other spawned tasks end by themselves or
exist once per peer.

**Test.** `closed_connections_of_an_unresolvable_peer_leave_no_task`. The same 60,000 connections now add 524 KiB.

**Cost.** None.
