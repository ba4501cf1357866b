# One million TLS clients

## Question

Do 1 million mixed TLS clients lose a tenth of their relays at peak with no gap, an added p99 of 250 ms for the others, and all reconnected in 30 s? How many cores would 10 million need?
The largest run so far had 50,000, on four shared cores. The development machine is busy, so the smallest cluster that can answer is one idle machine of 32 cores.

## One machine is too small

`pelagic-bench tree --synthetic --tls --round-interval-ms 100` at d4487f6c, with 60 relays, of which 6 were killed, on an EPYC of 32 cores. The relays took 16 cores and the clients the
other 16, with no idle time, so it measured the scheduler: an added p99 of 1,758 ms, and 4,855 of 5.4 million heights undelivered at the end. The tool also reported two ranges as "empty or malformed".
A relay that lags by seconds rightly returns an empty one, so the tool now tells those apart.

The question therefore needs more cores. Each load machine runs its own relays and clients, since tunnels between machines would cost more than the relays: ten machines of 8 cores, and one for the chain.

## Eleven machines

One run; [Performance](../../docs/performance.md#relays) has its method and totals. No range was malformed, or empty from a server that had served its first height.

| per load machine | lowest | median | highest |
| --- | --- | --- | --- |
| Added p99 of the other subscribers, ms | 34 | 89 | 242 |
| Cores of nine relays before the failure | 1.55 | 1.88 | 2.07 |
| Deliveries per core-second | 47,800 | 52,800 | 63,800 |

The one machine whose `vmstat` was read lost up to 20% of its time to its host's other tenants, which may explain the spread.
The rate is below the 66,000 to 81,000 of a lone relay. These relays had half as many subscribers each, and their time includes the polls, the ranges and verifying each height.
[The profile](../design/tls-in-the-relay.md#rooflines) of a delivery is mostly the kernel's `send`, which on loopback includes the client's TCP input.
