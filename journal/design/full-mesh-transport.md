# A full mesh for the Certification lane

## Problem

Collectors change at every height, and any member may broadcast. A connection that is opened on demand costs two round
trips before its first message, so the lane needs all 79,800 connections open beforehand. With exactly 267 members alive,
one lost segment also delays a whole step.

## Choices

- **Who dials.** Both sides, each after a random delay; the later one stops. A designated dialer was rejected on paper: it
  needs a second rule for restarts and one-way reachability. The delay is proportional to the number of disconnected peers,
  so one rule covers a mass start and a single failure.
- **Paused peers.** 0.1 gave up a handshake after 5 s and dialed again, which fills a paused process's backlog with dead
  connections. The dialer now waits 120 s, and TCP keepalive detects a failed path meanwhile.
- **Loss.** A lone segment is retransmitted only by the timer. The lane sets `TCP_THIN_LINEAR_TIMEOUTS`, keeps the 2 s
  `TCP_USER_TIMEOUT`, and lowers `TCP_RTO_MIN_US` to 50 ms, just above the delayed acknowledgement. The first version set
  that after connecting, and `ss` still showed 204 ms on idle connections: the variance starts at the old minimum and decays
  only with traffic. Set before connecting, the median over 374 loopback sockets was 60 ms. The gain under packet loss is
  not measured, because the machine's kernel had no `netem`.
- **Kernel memory.** `TCP_NOTSENT_LOWAT` bounds what a stalled peer holds. It exposed a loss that large send buffers had
  hidden: when duplicate connections were merged, a message that was encrypted but not yet written was dropped. Such
  messages now return to the queue.
- **Lookups** get a thread each. Any fixed pool can be filled by slow names.

## Measurement

With 400 validators on one shared 32-core machine, at height 45, the median of 20 sampled validators had 399
Certification connections and 21.2 MiB resident (one run, with the protocol of 0.1).
