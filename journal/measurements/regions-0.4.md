# Runs in regions on the way to 0.4

## Questions that need several machines

Each was written before its cluster started.

1. **What do the cluster's tunnels add?** Six hosts of 8 cores and three relay hosts. How much does a tunnel carry at an MTU of 1,500, how far apart do
   the clocks stay under chrony, and how much of a latency is `transit` when the hosts are nearly idle? Without that, a full-size figure cannot be attributed.
2. **Where does a height's time go at 400 and 1,000 members?** One machine of 32 cores cannot run 400 members at 100 ms, or 1,000 at all. 24 hosts of
   8 cores, as for the figures of 0.3.0, with `--trace`.
3. **Do the three bold rows meet their targets, alternating with 0.3.0 on the same machines?**
4. **Is the failed genesis of 1,000 the tunnels' limit or ours?** The same 1,000 members on 72 hosts of 3 cores have a third of the packets per tunnel. Written after run 2.

## Method

Hosts are virtual machines with AVX-512 IFMA and Linux 7.3. Their traffic crosses a user-space tunnel with one thread, at an MTU of 1,500. Each region also
has a host of 2 cores with a relay and its clients. chrony keeps the clocks together. A sampler reads each host's counters every 5 s.
Latency is p50 / p99 / maximum in ms, after the scenario's warm-up. A breakdown is the mean of the traced paths.

## 1. The tunnels

Six hosts, at a6fc6fa0, before the new journal and collectors.

- One tunnel carried 865 Mbit/s of TCP inside a region. Offered 62,500 small datagrams per second, it delivered 51,500.
- After a run, every clock was within 0.2 ms of the first host's. Under run 2's saturation some were 5 to 13 ms off.
- Hosts lost up to 49% of their processor time to other guests in single intervals, although they were otherwise nearly idle.

| `small-committee`, cut to 250 rounds | Latency | Network | Syncs | Arithmetic | Queueing |
| --- | --- | --- | --- | --- | --- |
| a6fc6fa0, traced | 422 / 542 / 592 | 340 | 36 | 4 | 46 |
| 0.3.0 | 508 / 731 / 810 | | | | |

So these hosts add about 45 ms of queueing and 35 ms of syncs to a height even with 8 validators each.

## 2. First full-size runs

4ca919dc with the first version of the standing collectors, before admission control and the aggregated check. One traced run each.

| Scenario | Latency | Genesis | Network (floor) | Syncs | Arithmetic | Queueing | core-ms; KiB per round |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `all-present` | 221 / 318 / 355 | 68 s | 151 (143) | 22 | 9 | 41 | 13.7; 10.0 |
| `third-paused` | 438 / 603 / 639 | 27 s | 318 (320) | 50 | 5 | 70 | 16.6; 11.9 |
| `short-rounds-handoff` | 9,381 / 19,751 / 20,895; it carried over | 108 s | 300 (320) | 968 | 1,153 | 7,296 | 20.0; 75.6 |
| 1,000 members | no genesis in 300 s | | | | | | |

**With a third paused, the route is at the floor, and the slowest host decides.** From a vote quorum to its partial, the median member took 4 ms and the
99th percentile 45 ms; from a certificate to its acknowledgement, 2 and 28 ms. Each step waits for the slowest of 267. Two hosts, which lost 27% and 19% of
their time to other guests, sent 47% of the last signatures.

**The collapse at 100 ms had a trigger in the testbed and a cause in the product.** Until round 100 heights took 200 to 320 ms. One host had
learned of the chain's start 18 s late, over a connection without a timeout, so its 11 running members had no blocks when the 133 were paused. The quorum was
missing for 7.6 s. The testbed now retries, and fails a run with such a host. But the backlog then took 120 s to drain. All 267 members sent every outcome of the
heights that had timed out, the tunnels saturated, and each step took seconds, which timed out again.

**At 1,000 the Open was decided after 271 s.** Before any dealing, each validator sent about 1,100 packets of 80 bytes per second, 430 of them datagrams.
With 42 validators per host that is the tunnel's limit, at only 27 Mbit/s. The rate did not fall in 280 s. Members endorsed 9.6 drafts each.

**A genesis of 400 depends on its slowest host.** When 11 to 14 members acknowledged late, dealers waited 54 s before encrypting to them.

Wrong guess: TCP's segment counters suggested idle chatter between validators. They include the tunnel's own connections.
