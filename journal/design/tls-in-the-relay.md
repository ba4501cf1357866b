# TLS, WebSocket and newest-only streams in the relay

## Problem

Behind the shipped nginx file, a subscriber cost 3.5 times the relay's processor time and 44 KiB, and a wallet with three endpoints downloaded
629 MB a day. The targets are 1.2 times the deliveries of uWebSockets and 90% of a bare `send`, 2 KiB per subscriber, 3,500 full and 7,000
resumed handshakes per core-second, and 70 or 8 MB a day. [Performance](../../docs/performance.md#relays) has the results.

All figures here come from one virtual core of a Xeon at 2.8 GHz, on a 32-core machine with a load of 30 to 58. The same binary varied by 20%,
so the attempts were judged by their shares of a `perf` profile.

## The protocol's budget

A certificate is 383 bytes on the wire, which leaves 3.8 MB of 70, and 1.4 MB of 8, for two other endpoints. A heartbeat is 85 bytes, so one per
second costs 7.3 MB per endpoint. Asking only when ahead fails too, since each question's acknowledgement is 52 bytes. So a standby is silent for 30 s,
and a client detects a late endpoint from the rounds' schedule. A text message wakes a standby without a handshake.

## One owner per subscriber

In 0.3.0, a subscriber moved between a broadcast thread and a task that sent it old heights, and nothing read its socket. A WebSocket must be read in
both states, which would have been written twice. A broadcast thread now owns it for life, with epoll and a timer, and a request thread only reads old heights.
The 16 recent heights in memory became 10 s of them. A half-closed client at first lost its events, which a tester found.

Request threads run the handshakes at nice 10. With 5,000 of 50,000 subscribers reconnecting, the others' added p99 was 97 ms. The cost: other busy
processes in the same cgroup starve handshakes. With compilers and tests on the same four cores, 2,952 attempts timed out in one run of 19,000 subscribers.

## TLS

The handshake uses rustls's unbuffered API, one record at a time, so that rustls never sees a record after `Finished`. A `KeyUpdate` there would
queue an answer that the handover of the keys loses. The buffered API exports keys too, but cannot derive the next ones.

| Attempt | Result |
| --- | --- |
| rustls's encrypters with the exported keys | The third record failed. AWS-LC checks that nonces increase, and takes the first for number 0. An own TLS 1.3 encrypter worked, but TLS 1.2 has the same check. One discarded record fixes both. |
| Expanding the read key per record | Saves about 600 bytes by the structures' sizes. A subscriber takes 1.6 to 1.9 KiB. |
| Expanding the write key per record too | 340 to 630 ns per record, against 320 to 410 with cold stored keys and 150 to 220 with hot ones. Rejected. |
| Offering P-384 | rustls 0.23.49 ranks it above X25519, whatever the configured order. Removing it, and a P-384 test certificate with it, took full handshakes from 1,100–1,400/s to 2,500, and resumed ones from 1,600–1,900 to 2,900. A default rustls client now needs a `HelloRetryRequest`, so ours reorders its groups. |
| Encrypting for 64 subscribers before writing to any | The broadcast thread's user time went from 5.8% to 5.7% of the profile. Reverted. |
| One wake-up of the broadcast thread for several new subscribers | Its kernel time stayed at 34%. Reverted. |

## Rooflines

**A delivery** is 8 µs of `send`, which on loopback includes the receiver's TCP input. The relay adds 1.5 µs in user space, of which AES-GCM needs 0.2 with
hot keys. The rest looks like cache misses along subscriber, session, encrypter and key. Its kernel time is 6% higher too. Without any user time but AES, it would reach
about 92% of the bare loop. What is left is io_uring, which gave a prototype 8% but needs `unsafe` code, and a fallback for containers that forbid it.

**A connection** takes about 300 µs: 105 in the kernel, 50 for X25519, 25 for hashing, 40 for the signature of a full handshake, and the rest in rustls, hyper,
tokio and allocation. Resumption saves only the signature, so 7,000 per second (143 µs) is below the kernel's and X25519's share on this machine.
It would need tickets without a key exchange, which rustls does not offer. Tickets are not shared between processes: with P-256 that would save 13%.

## A second profile

It used three cores of a busy 2.1 GHz Xeon with IFMA. The *mix* is that of the 10 million clients: `pelagic-bench tree --synthetic --tls --relay-threads 1 --round-interval-ms 100`
with 16,000 subscribers, of which 99% take one height per second, on a relay with two upstreams. The limit on open files allowed no more per process.

| Share of the relay's samples, % | The mix | Every height | Resumed handshakes, with their closing |
| --- | --- | --- | --- |
| The kernel | 68 | 83 | 31 |
| of which loopback's input: the client's TCP, and its acknowledgement | about 31 | | 8 |
| The broadcast thread's user time | 18 | 13 | 4 |
| Verifying each height per upstream, and storing it | 9 | 4 | 3 |
| The request and accept threads' user time | 5 | | 63, of which X25519 takes 23 and SHA-256 about 10 |

Each attempt has one run, and is judged by the broadcast thread's user time over its kernel time.

| Attempt | Before | After | Verdict |
| --- | --- | --- | --- |
| [The write key inside the subscriber, expanded per record](tls-inline-keys.patch), without an allocated record. Every height | 0.159 | 0.159 | It removes three dependent cache misses, and the expansion costs as much. Memory fell from 1.4 to 0.7 KiB, which already met its target. Rejected, since responses with a hot key would pay too |
| With that, a set of the subscribers that follow the head. The mix | 0.274 | 0.238 | Each height had scanned all subscribers, ahead of those that wait for it. Kept, without the first. It is 2% of the relay's time, below the rate's noise: 84,400 and 83,700 deliveries per core-second |

Not built: verifying a height once for all upstreams (at most 4% here, and less on a larger relay), and a timer wheel (under 3%).

**Added latency.** In the mix, two tiers added 8 ms at p50 and 18 ms at p99, with the history in memory. So the 135 ms of the million-client run is not the relay's own work. Its machines shared 8 cores and a disk
between ten relays and their clients, and lost up to 20% of their time. Which of those caused it was not traced.

## Offsets of newest-only subscribers

Random offsets visit sockets and keys in random order, and the profile was all cache misses: 52,000 to 55,000 deliveries/s, against 90,000 for a broadcast in order.
Groups of 64 neighbors now share an offset. In three alternating pairs, that gave 62,000 to 66,000, 54,000 to 81,000, and 65,000 to 75,000. Churn reuses
indices, and may erode the gain; that was not measured.

A p99 of 1.7 s between deliveries first looked like starved timers. It came from the second after the measurement, in which all 19,000 clients closed.
Within the window it is 1.01 s. The relay no longer answers a client that has already left.
