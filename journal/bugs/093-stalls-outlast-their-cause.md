# Three stalls outlasted their cause

**Found by.** A model testing the transport.

**Symptom.** Each was measured with four real validators.

| trigger | cause | before | after |
| --- | --- | --- | --- |
| all restart with new IP addresses | an unchanged lookup doubled its interval to 80 s, although no connection succeeded | 71 s | 3.3 s |
| a firewall answers with resets | a refusal meant that the peer was down and would dial at its start, so both waited 5 s | p99 3.7 s | 18 ms |
| a path drops large packets | the first Background connection had full segments, and was replaced after 10 s | p99 9 to 11 s | 12 ms |

**Fix.** A dial resets the lookup interval while finality is stalled or over a third of the peers are disconnected.
During a stall, a refused peer with waiting messages is dialed every 400 ms; one that fails in the handshake is not,
since that costs both sides. Every connection uses segments of 1,200 bytes. Using them only during a recovery would miss
a member that was paused.

**Test.** `lookup_interval_stays_short_while_a_quorum_is_disconnected`,
`refused_peer_is_dialed_often_only_while_finality_is_stalled`, and
`members_get_shares_through_paths_that_drop_large_packets`, which now requires that no transfer stalls.

**Cost.** The Background lane sends a fifth more packets at an MTU of 1,500, and several times more with jumbo frames.
