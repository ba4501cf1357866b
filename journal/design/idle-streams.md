# Sessions that outlive their streams

## Problem

With 1,000 members, each had 2,043 descriptors, and the network 999,000 connections. Nearly all carried nothing, since agreement
uses datagrams. Heartbeats opened every Background stream in turn, and polled quiet peers at a rate proportional to `n`.
T14 in [transport.md](../../docs/transport.md#lanes) is the result.

## Choices

The rejected options were reasoned about, not built.

| question | choice | rejected |
| --- | --- | --- |
| Keys | The TCP handshake, as before. A start still needs `n` handshakes. | A handshake over UDP: it needs retransmission, cookies against spoofed sources, and a second path for blocked UDP. |
| Which streams close | Idle ones above 32 per lane. Small committees behave as before, and a large one keeps streams with which to compare UDP. | All idle ones: a stopped process would show only after probes, even among four members. |
| Inventories, polls and challenges | Acknowledged datagrams, one message at a time. | Opening the stream: one inventory would cost `n` handshakes. Plain datagrams: a lost or reordered inventory would stay wrong for about `n` seconds. |
| A second process (T12) | A handshake at the listed address shows whether the first still runs. | A challenge in a datagram: nothing resets it, so every restart would wait 2 s. |
| Background streams | They close only if the pair has a session, which shows that each admits the other. | Any: a joiner, a leaver or a seed could not be dialed back, and would seem unreachable. |
| Presence | Probes, with a cycle of 47 s; polls only after 50 s, and two per second. | A constant rate of probes: presence within a minute needs `n / 60` per second. That is 21 per second at 1,000, against 8 up to 376. |

A validator that accepts no inbound connection never has working datagrams, so its Certification streams stay open. Its
Background streams would need the same exemption, in `Router::close_idle_connection`.

## Measurements

With 160 validators, 70 s after the genesis, one had 24 Certification and 63 Background streams, 139 descriptors, and 159 connected
peers. Before, it had 318 streams. The Background streams are those of the last 30 s of heartbeats, so neither count depends on `n`.

400 validators at 500 ms on an idle machine with 32 cores, 72 s after the genesis; medians of one run each. The second build also has
the journal with three syncs, so its processor time is not attributable, and is omitted.

| | cb76323c | 3a4bb607 |
| --- | --- | --- |
| descriptors | 846 | 143 |
| TCP sockets on the machine | 321,231 | 45,001 |
| resident; anonymous; peak, MiB | 32.5; 17.7; 46.0 | 30.7; 15.0; 48.0 |

With 100 validators, the anonymous memory is 9.9 MiB. Linear extrapolation gives 41 MiB resident at 1,000, which was not measured.

The median had risen by 6 MiB between 0.3.0 and 3b399a55. With 100 validators the rise is 3 MiB: 1.7 of mapped code, which processes
share; 0.5 that a validator without peers has too; and 0.4 that is live only with peers, with the allocator's caches on top. No single
structure was identified. `tcache_max:1024` for jemalloc saved 2 MiB there, and `narenas:2` another 2. Neither is set: relays share the
binary and were not measured, and a shared arena lets a low-priority thread block the main one.

In that run the leader's main thread took 51 ms per height, with eleven collectors for all three steps. The kernel had 54% of it, and
22% alone was an unlock that ends the wake-up of a recipient on the same machine. No function of the transport had over 2%, so
fewer packets are the remaining gain.

The cost is a handshake when UDP fails. Emulated regions, 0.2% loss, exactly `q` running, four shared cores; all datagrams are
suddenly dropped after the streams have closed. Latency during the fault, one run each:

| build | validators; rounds | p50 / maximum, ms |
| --- | --- | --- |
| 3b399a55, with all streams open | 76; 500 ms | 2,503 / 4,188 |
| each path opens when its own probes fail | 76; 500 ms | 1,410 / 3,539 |
| all open once six peers in a row answer no probe | 76; 500 ms | 957 / 3,839 |
| the same | 64; 1 s | 488 / 1,792 |

The cores were saturated in the first three. In the last, the first height waited 929 ms for a retry and a handshake. A later one
waited 618 ms for a retry on a stream that had never closed, so that sign now starts a fallback on every path.
