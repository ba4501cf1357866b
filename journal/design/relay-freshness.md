# Freshness proofs for relays

Supersedes [relay-confirmation.md](relay-confirmation.md).

## Problem

A relay that starts cannot know what it served before: its directory may be new, restored, or a volume snapshot. Until 0.3.0 it trusted an
upstream's unsigned status, with a wait of 10 s and a file that detected copies. That rule had 19 commits and 23 fields, and two faults remained:

- A member that was cut off together with a leaver, just after both signed the receipt of a handoff height, still called itself current. A wiped relay below it
  served `latest` 69 after 95. The member counted who it reached in the old committee, while the new one went on.
- Any upstream that claimed to be current could lower `latest`, if no current one was reachable.

[Bug 21](../bugs/021-relay-latest-decreases.md) argued that no fix exists, because a liar's answers equal those of an honest upstream on a stalled chain. That
assumed that the relay can only listen. If it can ask the committee a question, the two differ.

## Options

All but the last were judged by reasoning.

| evidence | one upstream can fake it | stalled chain | why not |
| --- | --- | --- | --- |
| an upstream's status (0.3.0) | yes | works | The faults above |
| the statuses of two upstreams | no, unless both URLs reach one server | works | A relay may have one upstream |
| new heights after the start | yes, by replaying history slowly | never ready | |
| a round that was due after the start | yes: the anchor has no genesis time, and a restored machine has an old clock | never ready | It also needs every chain to have a round clock |
| the committee signs the time each second | no, if the relay's clock is right | works | `n` signatures per second for good, and P5 would rest on clocks |
| `f + 2` members sign the relay's nonce with vote keys | no, but two members and a partition can | works with `f + 2` up | The relay needs the committee, and no certificate authenticates it on an empty chain or at a handoff height. Vote keys are never erased. At 4 members, `f + 2` is `q` anyway |
| **`q` members sign the relay's nonce with their shares** | no, nor can `f` members | works with `q` up | chosen |

The chosen proof is one signature under the anchor's key, and relays pass it on without trust. It replaces the 10 s wait, `origin-v1.json`, the pause detection,
the hedged status requests and the grace period.

## Details that mattered

- **All signers need the same height, but the chain moves.** A margin above the challenger's height would never be reached in a stall. So a member remembers
  its highest certificate at the first arrival of a nonce, and signs any later attempt above that. In a stall the first attempt succeeds, and otherwise a later one.
- **A member must count certificates, not final heights.** It may have signed a receipt without seeing the result, which was the handoff fault.
- **The signers are the holders of the next height's epoch.** The old committee cannot say anything about heights after its handoff.
- **Polling, not a long request.** The shipped nginx file moves on after 1 s. A repeated nonce also works behind a round-robin balancer.
- **A relay has up to seven open roots.** With one, the wait would double in each tier under a steady load.
- **A proof above the relay's height is ignored, not stored.** A dishonest validator can get the end of the epoch signed, since that is a true statement.
- **Cycles** would pass a nonce around forever, so requests carry a hop count.
- **Cost.** A challenge costs each member one signature. The rate per challenger is `200 / n` per second, so a member signs about 200 per second if all are flooded.

## What is impossible

**Serving `latest` after a start, while the committee has no quorum.** Let at most `q - 1` members answer a relay, with the height `H`. In one world the rest are down,
and `H` is the end of the chain. In another, `f` of those that answer are dishonest, and have finalized `H + 1` with the rest, who are only unreachable. The others, at most
`q - 1 - f`, are correct and cut off, and `n` minus that is at least `q` for `n = 3f + 1`. The relay served `H + 1`, and was rolled back. It sees the same in both, so it must withhold `latest` in both. At 4
members, the liar is just its upstream. 0.3.0 served `latest` here if its upstream reached `f + 1` members. A validator that starts has always waited for `q`.

**Telling a liar from a committee without a quorum while running.** Neither can produce a proof. A running relay must stay ready in such a stall, so its readiness still
rests on unsigned claims. That cannot lower `latest`. For honest validators, the claim now covers the possible next committees once the handoff height is certified.

**A snapshot of the relay's memory** resumes without a start. Only a jump of the wall clock shows it (`../bugs/158-newest-only-watchers.md`).

## Results

Time until `/readyz` answers 200, below one of 7 validators at 100 ms, on loopback, on four cores of a shared machine:

| | 0.3.0 | now |
| --- | --- | --- |
| a new relay | 10.5 s | 0.07 s |
| a restart, three runs | 0.02 to 0.03 s | 0.07 s |
| three new tiers at once | 11.1 s | 0.68 s |

With 49 validators at 500 ms on those four cores, a start took 0.08 to 0.15 s, and three tiers 1.2 s.

`freshness/simulation.rs` runs the relay's state machine against a model of the committee, with wipes, snapshots, liars, balancers, cycles, partitions and handoffs.
5,000 seeds pass. Without the signature check it fails at seed 1. `tests/protocol/freshness.rs` of the simulator challenges real validators amid the faults of its seeds: 400 seeds gave 3,471 correct proofs. Without the
height rule of S16, two of its directed tests fail, but its first eight seeds do not: a correct challenger rarely trails while it reaches a quorum.
