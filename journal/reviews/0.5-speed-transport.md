# Review of the transport's and the runtime's speed changes

It covers 68e770c7 to 931013f6, on processes in network namespaces of a busy machine. Storage and history had no change.

| what was tried | result |
| --- | --- |
| A restart beside a stopped third and a validator without inbound connections | [A regression, fixed](../bugs/restarted-peer-waits-behind-dead-ones.md) |
| Partitions of 6 to 8 s with TCP resets, with exactly a quorum of 31 and 46 | Finality resumed within 0.9 s, and 0.5 s on 68e770c7 |
| The same for 40 s | It resumed within 0.6 s on both. The backlog delayed new rounds by up to 4.1 and 4.0 s |
| With exactly a quorum of 7: either sentry's uplink dropped or rejected, either paused, both restarted | The slowest round took 1.2 s, and 3.9 s on 68e770c7 |
| Syncs that hang or take 1.5 s on 2 of 7; hang on 3; SIGTERM then | No delay; a stall; exit 0 after 11.9 s |
| A live upgrade of 10 from 0.4.0, also with exactly a quorum, and a handoff after it | The slowest round took 1.3 s |
| The reproductions of bugs 31, 57, 64, 89, 92, 93, 138, 139 and 143, once each | All pass. Those of 64 and 89 need `operator_networks` |
| A full copy of one of 4 validators that cannot reach the original, in 13 combinations of address and fault | The two never both had a quorum of sessions |

**The shorter challenge (T12).** A healthy or paused original kept every session. If the router forwards the listed address to the copy, and the original's link drops everything for 1.5 s or half for 2 s,
the copy takes sessions and recovers, which it did not on 68e770c7. That is the documented rule. Without the listed address, 50% loss split the sessions on both commits, and an outage of 1.7 s did on the new one.
Such a split lasts until an operator stops one process; the copy reports `duplicate_identity`.

**Not tried:** duplicates beside idle streams, 400 validators, and the reproductions of 65, 78, 94 and 95.

## Changed tests

| test | verdict |
| --- | --- |
| `stall_opens_few_idle_streams_and_only_for_agreement`, `stalled_sender_moves_both_directions_to_the_stream_for_a_while`, `peers_stay_connected_without_streams_and_reopen_one_without_a_report` | As strict. They also set `is_unanswered`, which has taken over that meaning of `is_stalled`. The assertions are unchanged |
| `sends_a_signature_twice_unless_overloaded_and_delivers_it_once` | As exact, for an intended change: under overload a retry is a datagram. It no longer covers congestion without overload |
| The helper and the two former tests of `dial_gate.rs` | The same assertions. Refused peers now fall under another budget, which has its own tests |
