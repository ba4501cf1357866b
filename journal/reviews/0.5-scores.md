# Review of the fixes of 142, 146 and the probe

A model that did not write these changes read and tested them. Each run on processes had ten members, and ran once unless a count is given.

## Found

[One false difference sent a reviewer back to the proposer](../bugs/new-false-difference-defeats-chunk-sharing.md), which undid the fix of 146. It is fixed.

**A very slow disk lowers a score, as in 0.4.0.** A vote can await two syncs, and the witness waits for 1.25 s by default. The member sends no `LateVote`, because its vote is queued.
This was not changed: those votes do arrive late, and the rule also keeps a member with a hung disk from scoring 100.

| duration of a sync at two members | their scores | in 0.4.0 |
| --- | --- | --- |
| 0.3 s with forks, or with 50 ms rounds and distance; 0.4 s, also with batches | 100 | not run |
| 0.7 s, three runs, two with forks | 70 to 76 | 73 |
| 1.5 s | 11 and 18 | 12 and 42 |
| hung, two runs | 0 | 0 to 14 |

## What held

- **Scores on processes.** Every correct member scored 100 with three at a round trip of 220 ms: with batches of 32, with forks, and beside three stalling or selective collectors.
- **Scores in the simulator.** The same in 27 runs on eight sites: nine behaviors of three members, each with 500 ms rounds, 50 ms rounds and forks.
- **Leavers.** `can_delete_data` came 4.6 s after the handoff with `f` members down, 7.1 s after a restart there, and 4.2 s beside false tallies and forged seals. Each epoch had its report.
  With too few tallies it came at the report timeout of 20 s.
- **A live upgrade from 0.4.0,** at the handoff height and 30 heights before it, with a leaver and a joiner: both epochs had ten witnesses and scores of 100.
- **The probe.** The case that showed the copied transport key now seats the real joiner.
- **Seals.** Seven members that shared 20 Mbit/s sealed four epochs, one with variants.

## Changed tests

- `burst_of_40_blocks_…` is looser in its total: 160 messages per height instead of 156, and it measures 157. The limit on agreement messages, the ratio to a single block and the latency limit are unchanged.
  The new term is the design's exact bound of `f` per height, and [142](../bugs/142-false-or-lost-scores.md) records it as a cost. Accepted as that cost, not as an equally strict test.
- `finalizer.test.ts`: the old test required that an unchecked head reach the node. The new one requires `SYNCING` and unchanged tags for a contradicting head, keeps the assertion of `no_certificates`,
  and adds a head that needs no relay. It is as strict.
- `reviewers_serve_each_other_the_chunks_of_a_proposal`, changed in this review: the one copy now goes to a correct member, which then has to serve the others.
- `sealed_record_keeps_its_bytes_while_every_peer_has_a_hole_in_its_chunk`, an expected failure, no longer failed after 146, since reviewers served that chunk from memory. It now restarts the nodes first.
  Two wrong guesses blamed the schedule: neither other latencies nor delayed repairs of the peers brought the failure back.

No document narrows a promise. `participation.md` omits fewer heights, and states a stronger bound on the median.

## Not tested

- A seal with many variants on processes, or with more than ten members: dishonest collectors produced no variant in 1,100 heights.
- A member that lags, and is in the bitmap of its own variant but not in its witness's. It sends no `LateVote`.
- A leaver that restarts after the report timeout without the seal. By the code, it waits for that timeout again.
