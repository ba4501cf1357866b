# Reproducing overload

## Problem

Version 0.2 collapsed on slow links and slow hosts, and only runs on 24 machines showed it. The simulator had neither
bandwidth nor processor time, and the testbed could only delay or drop whole messages.

## The simulator

| Option | Outcome |
| --- | --- |
| A byte queue per host, which carries whole messages | Not built. It has no headers, acknowledgements or retransmissions, which are much of a vote's cost. |
| Packets, with a small model of TCP | Chosen. An input with up to 31 validators takes seconds; 400 take over 8 minutes. |
| Job costs from the wall clock, or from counters in the cryptography | Not built. The first is not deterministic, and the second would be in production code. |
| A job costs 70 ns per byte that its node has downloaded since the preceding job | Chosen. It needs nothing from the protocol, so it also runs older commits. It misses work that no download causes, such as a dealer's encryptions. |

The costs were set once, from 0.2's totals at 400 validators: 7.4 core-ms per round, and 4 core-s for a handoff that
downloads 42 MB. They were not fitted to the table below.

**The first processor model was unfair.** It charged each retry as a new signature, fired timers while the thread was
busy, and dropped segments where a kernel buffers them. It reported a lasting collapse for a protocol that, with those
three errors removed, drained the same burst in 2.3 s. Inputs are now handled in batches, as in the node. The two
processor rows of 4ab3207 come from the first model, so they overstate that commit's fault.

## The testbed

A limiter around the state machine would see neither retransmissions nor datagram copies, and could not run 0.2. A
namespace per validator would put the clients behind the slow links too. So one namespace shapes its loopback interface
with `htb`, and the preloaded library gives each validator its own source address. The kernel had no `netem`, so delay
stays in the wrapper.

## Results

One run each. Real processes shared 32 cores with builds, at a load of 50 to 140. 4ab3207 has 0.2's overload behavior.

| Input | Model, 4ab3207 | Real, 0.2 | Model, 88d9c0f | Real, 0d80dff |
| --- | --- | --- | --- | --- |
| Handoff of 31, 10 down, 2 Mbit/s: maximum | 8.2 s | 10.2 s | 0.6 s | 1.7 s |
| Four late blocks, 10 members, 0.5 Mbit/s | does not drain | 13.6 s at the end | drains in 3.5 s | maximum 3.2 s |
| The same on processors used to 74% | does not drain | | drains in 1.0 s | |
| Return at 1 Mbit/s, 3,000 heights behind | 51 s; 7.2 MB | 50 s; 6.4 MB | 7.4 s; 1.1 MB | 8.8 s; 1.1 MB |
| Round trip of 1 s, 31 members: maximum | | 10.8 s | 3.1 s | 3.3 s |
| Rounds of 50 ms, round trip of 200 ms: maximum | | 37 s | 0.7 s | 0.8 s |
| Genesis of 400 on 24 hosts of one core | not in 300 s | | | |

Two runs of 400 were stopped without a result: the handoff at 4ab3207 after 9 core-minutes, and the one-core genesis at
4e5d26b after 35 minutes. The model is too slow to tune at that size.

Later runs were worse:

- At 3915cb9, the modelled small handoff keeps its 0.6 s but ends without a handoff, and the late blocks drain in 12 s.
- At 31f9e9e, real runs that overlapped builds or other tests, at a load of up to 240, had maxima of 5.0 and 3.8 s in the
  small handoff's scenario, 12.7 and 7.0 s with the long round trip, and 25 and 19 s with short rounds. A third run of
  the last two, beside 0d80dff on a calmer machine, had 3.2 and 0.7 s, against 3.2 and 0.6 s. Short rounds leave the
  pipeline little spare capacity: their backlog fell by only 9 s in 45 s.
- Overload seeds 0 to 399 pass at 3915cb9. Of 500 others, two failed at 31f9e9e. Seed 11967 passes at 3915cb9, and its
  failure was not traced. Seed 4639 still fails: with exactly `q` members, streams only and 2% loss, it keeps up with the
  chain, but its lag returns to 4 heights within every 4 s. [lasting-overload.md](lasting-overload.md) continues from there.

What the model found:

- **Second copies of datagrams can be the overload.** They took the usual load of 10 members above 0.5 Mbit/s, and
  raised the small handoff's maximum from 8.0 to 11.6 s before downloads were paced.
- **One prompt peer hides an overload.** Of 200 seeds at 4e5d26b, two on shared hosts retried in every height and never
  drained, because a peer on the same host always answered promptly. Counting a high median for 4 s as overload drained
  both. They also drain since 6217f7b, so that rule was not adopted.
- **A third seed had a wrong premise.** Its ceremonies ran without a pause, beside a load of 75%. It drained without
  them, while the other two still failed. Seeds with that load now have no handoff.

A first cheap test of the returning member asserted nothing: the run ended before the return. A second measured the
2 s of agreement messages that peers queue for it, not its download. The final one carries 258 KB, and 1,269 KB with 0.2.

## Many validators on one machine

A devnet of 400 had heights of 5 s when its 40 joiners started. With 130 validators, the threads that make handshakes
used 5 core-s for 13 joiners, at the protocol's priority. That is 3 ms per pair, or about 48 core-s at 400. The
supervisor now starts the joiners over a quarter of the epoch. That change was not timed alone.

`pelagic devnet --validators 200 --epoch-length 100 --phase-window-ms 4000` ran alternately, through its joiners and a
handoff, on the disk of an idle machine with 32 cores and no IFMA:

| | Genesis, s | p50, ms | Maximum, ms | The same in heights 2 to 25 |
| --- | --- | --- | --- | --- |
| 5b4980f | 11.1, 10.5, 10.2 | 82, 83, 78 | 452, 457, 458 | 349, 399, 335 |
| 31f9e9e | 12.9, 13.1, 14.2 | 67, 69, 78 | 211, 276, 388 | 151, 117, 166 |

With 400 validators and the default window of 1.6 s, the genesis of 79b424d and 62e0d81 did not end within 120 s on that
machine, in six runs. The first guess was the disk, since 0.2 had deleted the gate in front of the journal. But the cores
were saturated throughout, 55 to 81% by low-priority threads, while the disk was nearly idle from the 30th to the 90th
second. [one-machine.md](../measurements/one-machine.md) has the causes.
