# A single stream without certificates was never reopened

**Found by** a model testing the clients and the relay.

**How it showed.** Behind the shipped nginx file, one of two relays lost its upstream. Watchers and downstream relays on it
delivered nothing for 60 s, and two of those relays stayed ready while 120 heights behind.

**Cause.** With one endpoint, heartbeats counted as progress. A relay believed an upstream's status, which nginx took from
the other relay.

**Fix.** The stream is reopened after `stall_timeout`, as in TypeScript. While heartbeats arrive, that is not reported as a
failure. A status shows that an upstream is live only once the relay holds its `final_height`. By reading, a relay whose
`fsync` hangs therefore becomes unready too.

**Tests.** `watcher_reopens_its_only_stream_while_that_carries_only_heartbeats` and
`only_an_active_validator_keeps_a_stalled_upstream_live`.

**Cost.** While no block arrives, each such watcher reconnects every 5 s, and has no stream for 50 to 100 ms. A balancer can
pick the stale relay again, which costs another 5 s.
