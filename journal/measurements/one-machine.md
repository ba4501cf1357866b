# 400 validators on one machine

## Problem

On 32 cores without IFMA, the genesis of 400 did not end within 120 s. Commit 5b4980f needs under a minute.
Timings are from an idle machine of that kind, on its disk, with the two commits of a comparison alternating.

## Causes

Each is a timer that answers a slow processor with more work.

1. **Control passes.** In a profile of 280 validators, the protocol threads had 57% of the time, and the arithmetic, at its
   lower priority, 6%. Every request had its own deadline, and each deadline ran a pass over all peers. Deadlines are now
   batched like messages. The first version also batched the download rate's deadline, to longer than the rate's burst. That
   halved the downloads, and made `ordinary-network` miss P6; no simulated committee was large enough to show it.
2. **Encryptions.** Acknowledgements took over 30 s, in batches further apart than `W`, so dealers encrypted to present
   receivers. The arithmetic rose from 1,280 to as much as 2,200 core-s. The genesis now waits `4 W` for them too.
3. **Drafts.** The tiers kept doubling while endorsers were still checking the first draft. Each proposer repeated its
   announcement to all, who signed again each time. The Activate took 11, 33 and 80 s. Turns now grow with the duration
   of the own first check, and endorsers get every fourth announcement.
4. **The devnet's first block** came once the members had the anchor, while they were still deriving their shares. Height 1
   took 2.6 to 2.9 s. It now waits for the shares.

| | `W` | genesis, s |
| --- | --- | --- |
| the first change | 4 s | 71, 98, 155 |
| the same | 1.6 s | over 95, three times |
| the first three, and batched verification of completions | 1.6 s | 65, 62, 60 |

The second and third changes were not timed separately.

## Results

```sh
pelagic bench --devnet --validators 400 --heights 60 --epoch-length 43200 --churn 0 --phase-window-ms 4000
```

| | genesis, s | p50, ms | maximum, ms |
| --- | --- | --- | --- |
| 5b4980f | 54.7, 51.1, 55.9 | 127, 151, 142 | 152, 164, 167 |
| all four changes | 60.3, 60.4, 66.6 | 111, 110, 116 | 127, 131, 130 |

The genesis is still about 10% slower. Its arithmetic costs about the same, 1,000 to 1,100 core-s. The protocol threads use about
200 core-s more, and the verification of registrations 100.

With only the first change, the maxima were 1,922 and 2,521 ms, like 0.2's. They did not recur in seven runs with the others.
Their cause was not isolated.

One run of `pelagic devnet --validators 400` had 331 heights, through 40 joiners and a handoff of 50 s: p50 123 ms, and at
most 758 ms. With `--epoch-length 100`, all three runs carried over. The lead has 25 s, and the arithmetic alone needs over
30 s of all cores. Heights 10 to 100 stayed under 470 ms, but the next ones reached 472, 821 and 1,766 ms, when the runs ended.
