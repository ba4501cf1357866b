# Review of the fixes to watchers, discovery, full relays and the status page

A model that did not write them read the fixes of bugs 137 (discovery), 153, 158, 160, 161 and 162, and tested them on real processes.

## Found

Both are regressions, and both are fixed.

- [A relay with several upstreams forwarded no `genesis_time_ms`](../bugs/new-relay-forwards-no-genesis-time.md).
- [An upgraded relay refused the validators that 0.4.0 had stored](../bugs/new-upgraded-relay-refuses-stored-validators.md).

## What held

| trial | result |
| --- | --- |
| A relay is stopped by a signal for 6 and 12 s | It serves no old `latest`, and the current one after 0.07 s. After 3 s, its first answer is its old height, as documented. |
| Five steps of its wall clock, from 7 s to 31 years | Forward: 503 for at most 0.35 s. Backward: no effect. |
| A pause of 6 s without a quorum | `latest` is 503 until the quorum returns, and the next tier stays ready. That is the fix's recorded cost. |
| Committees with host names, in a private and in a public range; one member names a loopback service | The relay replaces a killed upstream, and sends the service no request. 0.4.0 sent 102. |
| Six relays catch up 600 heights, while two of three discovered members trickle pages | All are ready within 6 s. |
| Eight newest-only watchers of both clients, four on each mark, up to 3 s apart, through a relay's crash and a pause of the chain | All ascend, and none starves. |
| A relay of 0.4.0 between two new ones; its client behind them; new relays and a new client on its validators | All follow the chain. 400 of 400 statuses were forwarded, through handoffs. |
| Six unusual statuses from a lying upstream, in a browser | The verified height and the stall are right in each. |
| The fixes' reproduction scripts, except those for a browser's dead endpoint, Kubernetes and a relay of 0.3 | 14 of 14 pass. |

A watcher reads the mark once per result, as `get` does. One behind a slow link therefore sends a query for nearly every result, and another process may raise the mark
while that query is in flight: such results were up to 7 heights below the mark when they were printed.

## Changed tests and scripts

| change | verdict |
| --- | --- |
| `incident.test.ts`, absent members | As strict: it names the same members, and checks the same epoch boundary. The blame that it expected was the bug. |
| `upstreams.rs`, a ceremony gains two fields | As strict. Real validators of 0.4.0 send both. |
| `discovery.rs`, peer addresses on loopback | As strict. With the old address the filter alone would refuse the forged URLs. |
| `requests.rs`, `streams.rs` | Stricter. |
| `reconnection-burst-ends-event-sources` waits 1 s | As strict: 0.4.0 still fails, with 1,340 of 1,500 refusals. |

That script's harness errors were its own. In 4 of 60 set-ups without the wait, the closing connection of the readiness probe still held a slot, so only 9 of 10 subscribers
were admitted. Once, the next probe got that slot ("the relay is not full"). Three times it became free later, and a client that gets it streams forever. With the wait: 0 of 8.

No document narrows a promise in place of a fix. `docs/relay.md` states the remaining limit of memory snapshots.

## Flakiness

At a load average of about 100 on 32 cores, with three copies on three cores, `floods.test.ts` passed 18 of 18 runs, and 3 of 3 with the thread count of 32 cores. Its peaks were under 52% of the caps.
The new tests of watchers, discovery, suspension and full servers passed 18 of 18.

## Open

- Expected to fail: `one_of_two_upstreams_cannot_shorten_the_block_interval`, `full_validator_answers_a_monitor_whose_request_trails_many_connections` and
  `member_of_a_private_committee_cannot_name_another_private_network`.
- A snapshot whose clock continues has no test: the process has the same inputs as one that never stopped, and that one must serve `latest`.
- A ceremony written as a JSON array passes the relay's type check. It breaks only the page's table of ceremonies, which is unverified anyway.
