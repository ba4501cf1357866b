# One download per height, from several endpoints

## Problem

A wallet with three endpoints downloaded every height three times, as JSON: 669 MB a day here, with headers. The race made a failing endpoint free. The
targets are 70 MB for every height and 8 MB at one per 5 s, and a stale or silent endpoint must still be noticed within a second. One binary stream alone
takes 66.2 MB at 400 validators, so about 4 MB are left for watching the others.

## Options

Costs are computed for two endpoints on standby, at 85 bytes per message.

| how the client notices a bad endpoint | MB per day | why not |
| --- | --- | --- |
| heartbeats with a height from the others, each second | 14.7 | Over the budget |
| only silence for 750 ms | 0 | An endpoint that sends a height every 700 ms falls behind without limit |
| lateness by the pinned schedule | 0 | The schedule is optional, and not in the anchor |
| at lateness, subscribe everywhere | 0, if blocks are regular | Each skipped round, and every block of a chain above 750 ms, is downloaded three times |
| **at lateness, ask the others for their heights** | 0.8 | chosen. It costs one more round trip |

Lateness needs the round interval. The client estimates it from below, as the time between its first and its last check, less 750 ms, over their rounds. An
underestimate only causes another check, which improves it. So checks come after about 2, 3, 4, 5, 6, 8, 10, 12, 16, 21, 28 s and so on, and at least every 45 s.
A leader that is slow from the start meets the early checks, and one that slows down later meets the learned pace.

## What the measurements corrected

- **Node.js downloaded 390 bytes per height, and Rust 336.** The first guess was too many checks, and a log of the messages refuted that. Node.js's global agent
  sends a TCP keep-alive on an idle socket each second, and each answer has 52 bytes. With them off, it is 344.
- **A newest-only watcher downloaded 1,104 bytes per result.** Between two deliveries every server is ahead of the client, so each check moved the subscription,
  and results were up to an interval old. A claim now counts only beyond what the elapsed time explains. That gave 350.

## Results

`docs/performance.md` has the downloads. With two of three relays paused by SIGSTOP, six times, the longest time between two heights of `watch` was 745 ms at rounds
of 500 ms, and 749 ms at 100 ms, with no gap. The race of 0.3.0 had 522 and 169 ms. That is the price, so `races_endpoints` keeps the race for those who prefer it.
A relay always races its upstreams: its download is negligible, and its delay is that of all its clients.

A single source also gives up the minimum of three. In the same runs, `pelagic watch` had a median of 31 ms after the due time at 500 ms, and 0.3.0 had 26. At 100 ms
it was 23 and 19. The new binary was less optimized, and the machine was shared.

## Thresholds that stay counts

The backlog above which a watcher reads pages (32 heights), and the gap that a relay fills in order (5,000), bound bytes and work. Neither stands for a duration.

## Stale answers behind a balancer

The wait for `min_height` and the read are two requests, and can reach two servers. The retries ended after 1.5 s, or about five requests. They now last 5 s,
with pauses of 10 to 160 ms: each is a new draw, and a lagging server catches up meanwhile. A client whose endpoints are all stale now fails after 5 s, not 2 s.
A `min_height` on every read would be exact, but would split the cache keys of immutable responses.
