# Feedback loops under overload (not in 0.4.0)

## Problem

About one overload seed in 80 failed, and three drain tests failed at a true 75%. The changes below remove much of that in the simulator.
**None is in the release.** They are [one patch](overload-feedback.patch), of which [the repair of the history](overload-feedback-repair.patch) also applies alone.

Figures are from the model build. Each row was measured on the code of its moment, so only the figures of one row compare. No real process ran these changes.

## Causes

Traces were summed by second and kind of message, with each link's load.

| cause | change | measurement | without | with |
| --- | --- | --- | --- | --- |
| A log entry is wide: about 200 kB at once for 16 members, which overflows a queue of 32 kB. This is seed 1733. | It goes to the standing collectors and one witness. | its parameters; late heights of 300, 4 seeds | 11.5 | 3.5 |
| No collector repairs behind a long queue, although 2% loss takes a signature from a fifth of the steps. | Delete that exception. | restart of an exact quorum of 16 at 75%; mean drain, 8 seeds | 106 s | 24 s |
| The scaling hardly lengthens a hedging delay, so witnesses take leases and add load. | A delay grows by at least twice the queueing delay. | processors at 75%; late heights of 192, 40 seeds | 1.9 | 0.5 |
| The same | No lease under overload while a standing collector delivers. | 4 members on such processors, 16 seeds | 2.9 | 1.5 |
| A lag ends while a queue that only some members see remains. | It lasts `8 R` longer after a saturation. | restart of 16 without datagrams at 75%; mean drain, 12 seeds | 54 s | 37 s |
| A heartbeat's answer carries a quorum per open height: up to 12% of a link. | A quarter as many in a congested lag. | restart of an exact quorum of 7, 12 seeds | 38 s | 33 s |
| The first retry precedes the probes' signal. | It waits `4 R` longer in a lag. | the same | 38 s | 29 s |
| A restart of 16 sends 2,447 polls in 2 s; 240 suffice. | No repetition within `poll_interval`. | the same, with two related variants | 38 s | 26 s |
| A restarted member opens one height until that is final. | Until its vote quorum, if collectors stand. | a leader's return under jitter; seeds of 160 above 2 s | 19 | 2 |
| A run of lost outcomes times out one height at a time. | They repeat together. | a restart within a burst; seeds above 2 s | 6 of 240 | 0 of 160 |
| A longer route counts as congestion, and limits a repair to 64 heights per round trip. | Not once two heights await their receipts. | 400 corrupt records with exactly `q` | 2.7 s | 1.3 s |

The mean drains of 12 seeds vary by about 8 s, so the three rows from 38 s are weak evidence. With all changes, the means at a true 75% fell from 29 to 16 s behind
one slow link, from 43 to 29 s without datagrams, and from 91 to 36 to 46 s after a restart of all. Their slowest seeds still exceed the tests' limits.
A repair still takes time in proportion to the damage.

## What failed

| attempt | result |
| --- | --- |
| A depth of 3 or 6 above the throughput, under saturation | An exact quorum on lossy links took 43 to 50 s instead of 38. |
| A slow start of the depth after a restart | It helped a restart of all, but the throughput at four times the capacity fell to 6 heights/s in one seed. |
| Ending the first depth at a vote quorum at genesis too | That throughput fell from 13.9 to 12.2 to 12.9 heights/s, with a longer tail. |
| Longer timeouts of view 0, of later views and of hedges in a lag | Within the noise. |
| Believing a source's notices if only `q` members answer probes | No effect: a member counts as answering for 60 s. |
| No joint retries under saturation | 93 s instead of 106 for the exact quorum of 16. |
| Opening the Background lane with the first poll | No gain. |

## Why it is not in the release

Several directed tests pass only in most schedules, and any change of the protocol redraws them. These rates are without the changes:

| test | seeds that fail | seeds in the test |
| --- | --- | --- |
| `reconnection_repeats_a_whole_backlog_under_jitter` | 4 of 80 | 1 |
| `restart_within_a_burst_drains_within_the_latency_limit_under_jitter` | 3 of 80 | 40 |
| `genesis_on_saturated_links_downloads_each_dealing_once…` | 2 of 24 | 1 |
| `long_round_trips_and_short_rounds_grow_no_backlog` | at least 2 of 24 | 1 |
| `throughput_does_not_fall_as_the_overload_grows` | 4 of 24 are below 10 heights/s | 5 |

Each build with the changes had two to six failing tests, mostly other ones than the build before. Not every such failure was traced, so some may be regressions.
The two repairs alone passed the `protocol` and `safety` tests, but seed 1733 then failed, whose cause they leave. It passes on the release by chance.

The mistake was to tune first, and to run the whole suite late. Those five tests need a margin before the protocol changes again.
