# Complete dealings, and their cost

**Problem.** 0.1 activated a sharing on `q` unverifiable reports, so one dealer that cheated absent members destroyed
the key, and late complaints vetoed a handoff. Now a dealing counts only if each receiver has acknowledged it or has a
verifiable encryption, and the log orders only endorsed entries. The difficulty was cost: it must not delay certification,
and a handoff with 133 absent members must fit 35 s on hosts where 13 validators share 4 cores.

Each figure is one run on 24 machines of 4 cores in three regions. Latency is p50 / p99 / maximum in ms.

## Keeping ceremonies off the certification path

| Change, each on top of the last | No faults | Handoff | 133 paused |
| --- | --- | --- | --- |
| Dealings are downloaded, 128 at a time; 0.1's disk gate and broadcast pacing (5ecdf88) | 217 / 617 / 744 | 8.0 s | |
| Gate and pacing deleted (705c22d) | 227 / 549 / 825 | 8.7 s | 440 / 1,542 / 2,041 |
| Downloads at 4 MB/s | 225 / 399 / 438 | 8.7 s | 425 / 597 / 654 |
| The same at 2 MB/s; not kept | 222 / 388 / 447 | 13.1 s | |
| All-to-all messages spread over 1 s (now 0.6 s) | 232 / 397 / 445 | 9.8 s | 434 / 600 / 652 |

The gate gained nothing, so it went. A smaller window instead of a rate was rejected unbuilt: dealers that never answer
would hold its slots. At 2 MB/s the download itself cost 30 ms instead of 100, but four spikes of 150 ms remained, one
for each message that everyone sends to everyone. Spreading removed those spikes, yet not the p99, which the download
then set. Both together were not run. They might approach the p99 target of 300 ms, at a handoff of about 14 s against 10.
The ceremony needs 0.9 core-s per validator, or 40% of these hosts for its 10 s, and C's clients start from 255 ms.
**The target without faults is missed.**

## The handoff with 133 absent members

The scenario leaves 33 s after the Open. Every one of the 267 must endorse, so the slowest host decides, and hosts differed twofold.

| Change, each on top of the last | Core-ms per validator and round, whole run | Handoff |
| --- | --- | --- |
| First version | 49 | carried over |
| Faster arithmetic ([verifiable-encryption.md](verifiable-encryption.md)) | 45 | carried over |
| Each proof is verified by `2f + 1` of the 400 | 38 | carried over |
| The exempt members are chosen among those present; completions are fetched early | 35, with loss | 32.5 s |
| The half that bundles share is stored once: 27 MB instead of 54 | 32; 38 with loss | 28.1 s; 33.0 s |
| Bundles are synced together; unneeded completions are not verified | see `docs/performance.md` | |

The exemption is exact, not probabilistic. At most `q - f - 1` members skip a proof, so any `q` endorsers include `f + 1`
that checked it. Private sampling was the first idea, and is worse: it needs a rate of 3/4 for an error of 2^-55, where
the fixed assignment needs 1/2. A proposer verifies everything, so that its draft is never refused.

Storing the common half once made things worse at first against dishonest dealers, whose receivers differ: it doubled
the files, each with two fsyncs. `dishonest-handoff` carried over twice before the syncs were batched.

Not verifying unneeded completions (1994c80) introduced a fault. A draft whose completions were downloaded but unverified
counted as hopeless, so endorsers checked every dishonest proposer's draft before the correct one. `oversized-chunks`
carried over, with every host busy for 30 s. Commit de9ad2d fixes that.

## Overload

With 400 processes on one busy machine and windows of 2.5 s, genesis collapsed. Acknowledgements came late, so dealers
encrypted to the late members, which made everyone later. Windows now stay open while participants keep arriving.

On 24 hosts of one core, genesis did not finish in 5 minutes. A host forwards about 18,000 packets per second, and the
slowest took over 2 minutes to open its 13,600 connections, many of them twice because both ends dial. Two feedback
loops were found by reading and removed: every idle validator reminded the slowest ones at a constant rate, and queued
downloads were requested again. Neither was timed alone, and the time to the first Open did not improve.
The first version of the longer timeout used a mean, which dishonest members could inflate; it now needs `f + 1` slow peers.

[protocol-review.md](../reviews/protocol-review.md) has the six ways in which a coalition could still block a handoff, and
[design-model.md](design-model.md) the holes in the handling of initial keys.
