# Fewer rules against a lasting overload

## Problem

At 8bdcc21, the [model's](overload-model.md) handoff of 31 members at 2 Mbit/s failed in two of five seeds, and four late
blocks at 0.5 Mbit/s took 10 to 14 s to drain. Overload seed 4639 never drained. Figures are simulated unless stated.

A count of the messages by kind and second showed a stable state below the threshold of every countermeasure. With 3 to 5
heights pending, timeouts and retries added a third to the load, and that queue caused them again.

## Agreement

The sample is 142 overload seeds with a load of 60 or 75%, and four seeds of the late blocks.

| change from 8bdcc21 | mean drain | heights above 2 s | late blocks |
| --- | --- | --- | --- |
| none | 4.5 s | 1,326 | 10.0 to 14.1 s |
| finality lags from 4 pending heights under congestion, not 7 | 4.3 s | 1,269 | 3.2 to 11.5 s |
| that, with the upper median, and without the backoff across heights and the shrinking pipeline | 3.7 s | 1,094 | 3.2 to 12.4 s |
| delays grow up to twofold before finality lags | 4.1 s | 1,227 | 3.9 to 15.0 s |
| a lag from 4 pending heights also reduces the targets of open heights | 4.1 s | 1,233 | 1.8 to 2.8 s |
| the last three, from 5 pending heights, with half the growth | 3.3 s | 997 | 1.8 to 5.8 s |

So the backoff and the shrinking pipeline were deleted. One rule remains: delays are computed as if the queueing delay were
part of `max_round_trip`.

These were tried on 151 seeds with links at 75%, where the mean drain was 5.8 s, and not adopted.

| option | mean drain |
| --- | --- |
| no change of the leader under overload | 6.1 s |
| a reconnection repeats only three heights | 6.0 s |
| no timeout behind an undecided parent | 5.5 s |
| two reduced ranks in a committee of 4 | 5.5 s |
| a pipeline that shrinks to 4 | 5.2 s |
| delays that grow 64-fold | 5.1 s, and one more seed that never drains |

**Prompt peers hid one slow host.** New seeds limit a single link. When the quorum needed that host, the others saw no
queue, retried at full speed, and two of 400 seeds never drained. The delays now follow the `(q - 1)`-th lowest queueing
delay of all peers. Joiners that answer probes can still hide it, and at 400 members one peer's sample is rarely recent.

**A lost vote started a view.** With exactly `q` members, the timeouts at 400 ms formed their quorum before the retry at
560 ms. The vote now travels again with the first timeout.

## The brake

On a slow link, the bursts of certification alone exceeded the target of 25 ms. One member stayed at the minimum rate,
and the quorum waited 15 s for it. The target now grows as the rate falls. Cells give the handoff's duration and the
maximum latency, with `f` members down.

| design | 31 at 2 Mbit/s | 13 at 0.7 Mbit/s |
| --- | --- | --- |
| a fixed target | one of four, in 56 s; 0.6 s | 34 s; 1.1 s |
| plus the time of 4,000 bytes | 32 s; 0.8 s | 42 to 48 s; 3.4 s |
| 2,000 bytes | 34 s; 0.8 s | 43 s; 2.0 s |
| 1,000 bytes | 37 s; 0.8 s | 40 to 43 s; 2.2 s |
| **the same without the slow approach to a congested rate** | 35 to 39 s; 0.8 s | 36 s; 1.8 s |

The slower link pays for this in latency. The brake became one rate limit, which also replaced the compensation for a
changed plan. Without a bound, the addition held a queue of 260 ms at the minimum rate; it is now at most `0.15 T`.

**The remaining peaks were uploads.** All members asked the first dealers at once, which served at 2 MB/s, a rate meant
for 400. Scaling it by the committee size alone lowered one seed's maximum at 2 Mbit/s from 875 to 424 ms.

## The seeds

Every overload seed now has handoffs and P6's 1% check. That check first adds a ceremony's lowest planned rate to the
links, because a completion of 20 kB takes 1 s on the slowest ones. It was first added per host. Seeds with four members
per host failed then, and it is now added per member, which is a weaker check.

Of 2,500 seeds, three failed before the last two changes of the brake. A later search was stopped with three failures:
732, 1708 and 2298. All have exactly `q` members, no datagrams, 2% loss, a round trip of 200 ms and links at 75%.
Their backlog stays bounded, but ceremonies that cannot finish return it to 4 heights or more within every 4 s.
**Seed 1708 still fails** at d94da32. Seeds 4639 and 11967 pass; the latter already did at 8bdcc21, so its failure was never traced.

The directed test with one busy link drains in 13.6 s at 579f62a, and in 18.5 s without the quorum's delay. It took 7.2 s when
that rule was new, and the increase was not traced.

## Results

At 579f62a, with five seeds of the model. The real processes ran twice, six files of `scenarios/overload/` at once, on an idle
machine of 32 cores. Every verdict passed.

| input | model | real |
| --- | --- | --- |
| handoff of 31, 10 down, 2 Mbit/s | 33 to 35 s; at most 474 ms | at most 599 and 603 ms |
| four late blocks at 0.5 Mbit/s | drains in 1.0 to 4.7 s | at most 2,356 and 1,425 ms |
| the same on busy processors | drains in 0.9 s | |
| return at 1 Mbit/s, 3,000 heights behind | 7.3 to 8.0 s; 1.0 copies | 9.0 and 8.8 s; 1.1 MB |
| round trip of 1 s | | at most 3,233 and 3,325 ms |
| rounds of 50 ms, round trip of 200 ms | | at most 743 and 780 ms |
| 30 blocks at once, 100 validators | | 894 and 999 ms |
