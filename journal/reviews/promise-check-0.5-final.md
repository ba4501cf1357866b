# Promise check of 0.5.0's final code

A model that wrote none of the product recorded what clients sent and got back under faults, on release builds of commit 50eb720d, and checked each record against the promises.
The harness is that of [0.4](promise-check-0.4.md), with 108 checks. It is not part of this repository.

## Result

**No loss and no wrong answer was found. 86 of 90 runs passed;** three missed time limits on saturated cores, and in one the check was outdated. Each ran once.
They had 4 to 29 members, 2,152,103 requests, 49,339 streams, 3,219 faults, 39,919 heights and 608 epochs. 20 used real ext4 or XFS, 12 had dishonest members, and 8 a lying relay.
102 of 25,180 measured heights took over 2 s. The runs shared their 12 cores with CI and a seed search.

| run | checks | cause |
| --- | --- | --- |
| `long_epoch` 103 | `ST5-corrupt-private-files` | The check expects a stop for any corrupt file in `secrets/`. This was a [repair record](../design/repair-records.md), of which only the name counts, and the node kept it. |
| `large` 101 | `P6-latency` (22 of 123, up to 7.8 s), `P8-handoffs`, `AP3-min-height`, `RL4-relay-readiness` | The cores were 2 to 7% idle. Dealers lacked up to 10 acknowledgements after 7 s and more, and two handoffs carried over. A relay took its lagging upstreams for lost. A 503 took 3.57 s instead of 3.5, while other requests took 1.1 s. |
| `large` 202 | `P6-latency` (4 of 126, up to 2.7 s) | The first three followed a handoff's dealing, with 8% idle. Handoffs carried over here too. |
| `eager` 221 | `P6-latency` (75 of 1,296, up to 7.1 s) | 50 ms rounds, exactly a quorum after a disk loss, 2.6 s of 10% packet loss, and 3 to 7% idle. The backlog lasted 14 s, and the lost share's repair did not end before the epoch did. |

The last three fit [the known issues of saturated hosts](../../docs/known-issues.md#short-rounds-on-saturated-hosts), but had passed on c6fc7c09. So each ran once more on both commits simultaneously, under a still higher load. These runs are not counted above.
`eager` 221 passed on both. `large` 101 failed on both: 47 of 111 heights were late on c6fc7c09, and 44 of 115 on 50eb720d. `large` 202 failed on both too: 133 of 218, and 79 of 168.
On 50eb720d, they violated only checks with time limits, which were not traced singly. On c6fc7c09, `RL13-old-heights` failed too, and one `/readyz` was 200 between two reports of `no_quorum`; those are not traced either.
**No `large` run of the final code has passed, and none had idle cores, so a regression of speed is not excluded.**

**Upgrades: 20 of 20 runs passed.** They cover the stored data of five releases, five operator's procedures, six live switches from 0.4.0 under faults, two runs with clients of the other release, and two switches of 64 members in a ceremony.

## The earlier 126 runs, on c6fc7c09

They had 3,784,681 requests, 72,699 streams, 4,814 faults, 55,006 heights and 853 epochs, and no conflicting or lost height, changed key, stream gap, or invalid proof, seal or report.
26 used real file systems, 14 a lying relay, and two had 80 to 88 members. The first 18 lack some added checks. Each check rejected a falsified record.

| runs | check | cause |
| --- | --- | --- |
| 1 | `RC14-latest-above-mark` | [A newest-only watcher ignores a mark that is raised during its query](../bugs/new-mark-raised-during-a-watchers-query.md). It is not fixed. |
| 1 | `P6-latency`: 13 of 346 heights, up to 2.9 s | 80 members on 8 cores; three of four handoffs carried over. Another seed with 1 s rounds passed. No run on more cores proves that cause. |
| 8 | `OP1-health` (4), `ST1-exits`, `OP3-unready-in-stall` (2), `RC4-watch-lag` | Adaptations 3 to 7 |
| 1 | A harness error | It wiped a dishonest leaver during its removal. The seed passed after the harness's fix. |

## Adaptations to 0.5

The two exemptions of 0.4.0 are removed. Adaptations 3 and 5 to 7 excuse samples that the old checks rejected, and [have been reviewed](0.5-last-liveness-fixes.md). Nothing was changed for the final run.

| | change | reason |
| --- | --- | --- |
| 1 | `operator_networks` lists the private networks. | The default no longer has them. |
| 2 | After a lost journal, the operator awaits the chain's newest block. | The new procedure |
| 3 | `OP1-health` treats a relay's pause of over 4.5 s like a start. | It needs a new freshness proof. **0.4.0 promised more here.** |
| 4 | A founder that lost its disk or launch key gets `anchor.json`. | The harness had skipped that documented step. |
| 5, 6 | `OP3-unready-in-stall` allows 200 for one timeout after a pause of the chain, or of the member. | The timeout runs from the submission. Single pauses were already excused. |
| 7 | `RC4-watch-lag` skips `watch --latest` while the shared mark is above every healthy relay. | It must withhold those heights. |
| 8 | A dishonest process's answers are not checked, except certificates, and evidence may accuse it. | No promise covers them. |
| 9 | `P7-derivable-shares` counts three added faults as lost keys. | They wipe or roll back disks. |
| 10, 11 | A run has its own PID namespace and inherits no permission for volatile storage. A late height prints the cores' idle fraction. | Cleanup and diagnosis |

Seven checks are new, for bugs 129, 140, 144, 145, 156 and 158. So are dishonest members, a lying relay, timed disk losses and jumps after a restart.

## The earlier upgrade runs, on c6fc7c09

47 live switches with 4 to 13 members, nine with 64, the stored data of five releases and 444 cases of the tools under faults showed no lost certificate or share, and no wrong answer.
They found [two faults of `migrate`](../bugs/new-migration-zeroed-served-variants.md#old-logs-and-the-historys-anchor), which are fixed, and two [known issues](../../docs/known-issues.md): a transcript that is missed at a ceremony's end, and a 503 of a joiner of 0.1.

The live check exempts the documented problems at the switch, a relay's `catching_up` after a pause, and the refusal of a restored directory of 0.4.0. It does not count a violation by a process of 0.4.0.
Seven seeds failed or ended early before those and other changes of the harness, and were not repeated; three runs with 64 members had harness errors. It rejected only 81 of 87 falsifications of one record.
The final run, too, accepts that 503, and a 403 for `members` and `explain` of 0.4.0. It omits the tools under faults.

Two results remain unexplained:

- **A stall of 90 s** at an epoch's end after the switch, with exactly a quorum, on saturated cores. The test's vault did not create keys atomically, and the logs are lost. It did not recur in over 100 runs, or in the final one.
- **A refresh that no lost key explains** (`P7-derivable-shares`, seed 35, epochs of 1.8 s). It opened a second after three of four members had been killed and had restarted, and all four had their shares.
  A member [asks for one](../../docs/protocol/ceremonies.md) once its restoration has awaited the log's head for `4 W`, here 400 ms. That fits, but the logs do not show requests.

## Not covered

400 members, members that share their keys, WebSockets of a lying relay, a TPM, and the Ethereum connectors. Bugs 128, 130 to 137, 147 to 149, 153, 154, 157 and 161 to 171 have no directed fault here.
`P8-handoffs`, `PA1-reports-exist`, `PA2-partial-scores`, `OP5-duplicates` and `ST1-hung-disk` get few samples.
