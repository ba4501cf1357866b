# The control pass during a ceremony

A pass took 1.4 ms instead of 0.4 at 1,000 members. It asked about each dealer's items up to ten times, each time through a hash table and a pointer to the dealing. Now each change of an item updates one
summary per dealer. These are `perf` samples of the simulated handoff of 130 in [late-endorsers.md](late-endorsers.md), once each, on a shared machine. The effects of 100 seeds have the same hash.

| samples | before | now |
| --- | --- | --- |
| the selection of dealers | 168 | 26 |
| the dealers' statuses, the receiver, and the missing dealings | 98 | under 20 |
| the acknowledged ciphertexts and the erasure | 59 | 21 |
| all of `advance_ceremonies` | 520 | 272 |
| all timers of the state machine | 1,063 | 742 |

The passes still read that array, so their cost is not independent of `n`. The largest remaining parts are the downloader's scans of the missing items (121) and two scans of all peers (127).
