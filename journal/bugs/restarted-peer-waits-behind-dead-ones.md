# A validator without inbound connections found a restarted peer only after the dead ones

**Found by** a tester of [the cheaper absent peers](../design/restart-peak.md), on processes. No release has the longer delay.

**Symptom.** A third is stopped, one validator's firewall drops inbound connections, and another validator restarts. Finality stalls until the first dials the second, whose recovery
needs its answer (P6). These are the seconds from each restart to the next final height, on 4 cores of a busy machine:

| validators | 68e770c7 | before the fix | after it |
| --- | --- | --- | --- |
| 46 | 2.2, 3.1, 2.4, 2.3 | 1.6, 4.9, 2.4, 3.5 | 1.7, 1.7, 1.6, 2.1; 2.2, 1.7, 2.2, 2.0 |
| 100 | 7.4, 0.3, 3.8 | over 47, 28.7, 1.6, 5.5 | 8.1, 2.7, 7.6, 0.3 beside another network; 2.0, 2.2, 2.1, 2.7 |

With 46 and no firewall, it took 1.2 to 2.4 s after the fix, and 1.4 to 2.5 s on 68e770c7. That includes the start, and was not traced.

**Cause.** Two budgets were cut to a quarter, since a returning peer dials by itself. Idle streams to silent peers opened once in 8 s, also in a stall, and only that ends the session
of a restarted one. Its dial then waited behind every dead peer, at 4 per second.

**Fix.** While finality is stalled and over a third of the peers are silent or have no session, 16 of their idle streams open per second, unless the link is congested. Absent peers are dialed 16 times
per second if the sessions make no quorum. In any stall, the last three peers whose sessions have ended skip that queue.

**Cost.** Up to 7.5 more dials per second in a stall, and up to 28 more without a quorum. None while finality advances.

**Still open.** Both searches are linear. By arithmetic, each can take 8 s beside 133 peers that have only just stopped. Joiners count as peers, so with exactly a quorum their presence can hide its loss.

**Tests.** Each failed with its rule disabled: `stall_opens_the_streams_of_silent_peers_only_if_the_others_make_no_quorum`,
`absent_peers_get_sixteen_attempts_per_second_only_without_a_quorum_of_sessions` and `stalled_node_dials_a_restarted_peer_before_those_that_have_been_absent_for_longer`.

The test of the dial order failed in half of its runs: the absent peers still had the gate's burst, and were dialed without waiting. It now uses that burst up first, with the same bound. It passes 24 of 24 runs, and fails 4 of 4 without the fix.
