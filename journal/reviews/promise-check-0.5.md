# Promise check of 0.5

A model that did not write the code recorded what clients sent and got back under faults, on commit 40b342d6, and checked the record against the promises.
The harness is not part of this repository.

## Result

**No broken promise was found** in 93 runs: 2,294,798 requests, 50,923 streams and subscriptions, 3,692 faults, 45,189 heights and 1,065 epochs.
17 runs had dishonest members, 55 a lying relay, and 4 real ext4 or XFS disks. 14 of 29,286 measured heights took over 2 s.
The harness grew meanwhile, so the last 29 runs, one per scenario, are those of its final form; 28 of them passed. Thirteen more runs ended in harness errors, and are not counted.

Seven runs violated a check:

| profile, seed | checks | explanation |
| --- | --- | --- |
| `short_rounds` 524 | `TS6-watch-lag` | The TypeScript `watch` was just over 4 s behind at two samples, with five runs on four cores. Every call of that process took 1 to 2 s, and the Rust watcher was on time. The seed passed on nearly idle cores, so the cause is probably processor time; that is not proved. |
| `disk_losses` 111 | `P6-latency`, `P8-handoffs` | 13 members, 4 of them faulty, shared four cores with three other runs: 9 heights took up to 2.9 s, and a handoff carried over. Its lead lasted about 3 s, but the check counted a later pause of the chain. The seed passed with two cores reserved. |
| `silent_restarts` 103, `duplicates` 102 | `OP1-health` | A relay answered 503 after a pause of over 5 s, as 0.5.0 documents. These records precede the event that marks a pause, so they still fail. |
| `duplicates` 102 | `B8-quorum`, `OP6-members` | The checks took a member for stopped while its copy ran. |
| `dishonest_disks` 101 | `P7-derivable-shares` | The dishonest member's behavior requests refreshes. |
| `short_epochs` 115, `forks` 210 | `ST4-epoch-documents` | This new check waited less than the scrub's documented pace, and asked a relay 0.2 s after its start. |

The C and Python verifiers answered 10,782 calls each correctly: the records' certificates in every encoding, and falsified ones, from four threads.

## Method

Unchanged `pelagic` processes (4 to 13 validators, and four relays) run behind a packet router, on disks that model power losses. Every request and answer is recorded,
and 111 checks read the record. Signatures are verified with arkworks. This is the check of 0.4.0, with these additions:

- **Forks and corrections:** a fork at up to every second height; a block with another valid round, which any number of members get first; a sibling that only `f` correct members get.
- **Dishonest members:** one or two `pelagic-testbed node` processes that change behavior every 8 to 30 s, beside lost, old or corrupt disks, resizing, forks and outages.
- **One identity twice:** a copy on another host, with or without data, while the original runs, is paused, is cut off or is down (53 checked cases).
- **Silent connections:** the router drops a host's old TCP connections without a reset, with or without a restart.
- **Ceremonies under crashes:** power losses and kills that follow a new secret, in refreshes and handoffs.
- **A lying relay,** with 14 modes, as an upstream of every relay, a history source of validators and of `import`, and an endpoint of the Rust and TypeScript clients.
- **Ten checks,** such as CH12, no denial of a height that was final before a start, the margin after a stop, complete epoch documents, and a newest-only watcher's mark. Each rejected a falsified record.

The two exemptions of 0.4.0 are removed. With directed settings, 0.4.0 fails `OP3-unready-in-stall` (2 of 2 runs) and `PA2-absent-scores` (1 of 1), and this build passes the same three seeds. A run without faults passes.

These checks changed. Nobody else has reviewed the changes.

| check | change |
| --- | --- |
| `OP1-health` | A relay may answer `catching_up` after a pause. The new `RL2-after-pause` requires a fresh `latest` then, within 10 s. |
| `OP7-evidence` | The harness follows the new procedure after a lost journal. Evidence may name a dishonest member, or one whose copy could take its seat. |
| `CH3-certified-block-is-valid` | A valid first version may become final, if `f + 1` correct members were sent it (`CH12-submitted`). |
| `P7-derivable-shares` | A refresh is expected beside a member that requests one, or after a copy could take a seat. |
| `B14-epoch-documents` | With a lying upstream, a relay's document counts only with `members_verified`. |
| `P4-durable-copies`, `ST11-archive-holders` | A dishonest member is no holder in the first, and one in the second. |

## Not covered

Committees above 13, and so the aggregated check from 64 members; coalitions above two; upgrades, sentries, `migrate`, wrapping keys and TLS; the clients' freshness option;
a listed address that moves to a second host while the first still runs; a step of a relay's clock. `P6-latency` omits the 15 s after an outage, and the heights around corrections.
