# Clients and relays on a slow link

## Problem

Release 0.2 gave every request a fixed time, and asked further endpoints after a fixed delay. Both assume that slowness is
the endpoint's fault. When the local link is the bottleneck, each repetition slows the others, until all of them time out.

The tests put every endpoint behind one proxy of 1 Mbit/s and count its bytes. These are single runs, in copies of the
history; the Rust rows count binary copies, and a stream is JSON.

| reader | heights, endpoints | 0.2 | now |
| --- | --- | --- | --- |
| Rust `get_range`, with timeouts of 60 s | 2,000, 3 | 3.01 | 1.23 to 1.26 |
| Rust watcher, likewise | 2,000, 3 | 13.90 | 1.23 to 1.26 |
| relay, backfill and catch-up in order | 2,000, 3 | unfinished after 30 s; one copy takes 5 s | 1.03 and 1.28 |
| TypeScript `getRange` and `watch` | 400, 2 | 2.01 and 2.00 | 1.25 |

The excess is the first page, for which all endpoints race, so it does not grow with the history.

## Choosing the source

| option | why not |
| --- | --- |
| repeat a page only when no byte arrives | a dishonest endpoint keeps the download at the minimum rate |
| a delay that follows the source's own last page | the source doubles its own delay with every page |
| different pages from different endpoints | the clients return heights in order; the relay's backfill, which need not, does this |
| **a delay of twice the last race, timed from when the others were asked** | chosen: the source keeps its part of the link, and cannot extend the delay |

Only the chosen options were built. A timeout restarts after each 4 KiB, not each byte, so that a trickle cannot hold a
call. Endpoints that failed are asked again while a slow page lasts.

Streams cannot share work, since each carries every height. A watcher with several endpoints therefore asks each for its
latest height before it opens the stream, which costs a round trip per connection.

Smaller pages make smaller verification batches. These alternating runs, in heights/s, are from a busy machine:

| | 0.2 | now |
| --- | --- | --- |
| backfill of 30,000 heights: two pages of 1,000 in flight, now four of 250 | 27,600, 24,500, 24,500 | 31,500, 33,400, 30,500 |
| the same, per core | 28,000, 24,400, 22,600 | 19,700, 22,900, 18,500 |
| TypeScript `watch` catching up: batches of up to 256, now pages of 100 | 488, 336, 312 | 272, 337, 264 |
| TypeScript `getRange` | 487, 385, 344 | 506, 457, 490 |

We expected the server to drop slow readers too, but a test at 4 Mbit/s with timeouts of 1 and 2 s passed unchanged. Its
timer on each write of 16 events was removed anyway: `TCP_USER_TIMEOUT` already measures progress.

## `getLatest`

The grace period began at the first answer, and the TypeScript client verified only after it. It now begins with the
request, and verification overlaps it. A fixed deadline would let a stale endpoint win on any link slower than 750 ms, so
the others get at least as long again as the first answer took.

`npm run bench:latest` starts a new process for each of three positions of the healthy endpoint. The machine was shared, with
a load of 18 to 37 on 32 cores, so the columns compare only roughly. Cells are the first call, in ms.

| bad endpoints | 0.2 | verification during the wait | and one pairing check per forgery |
| --- | --- | --- | --- |
| 4, of which 1 forges | 1,056 to 1,337 | 761 to 763 | 758 to 760 |
| 16, of which 8 forge | 1,321 to 1,816 | 875 to 1,363 | 759 to 762 |
| 64, silent or stale | 1,027 to 1,085 | 770 to 788 | 766 to 773 |
| 64, of which 16 forge | 2,275 to 2,399 | 1,201 to 1,536 | 961 to 1,025 |
| 64, of which 32 forge | 2,532 to 2,853 | 2,925 to 3,423 | 1,147 to 1,607 |

Every second call took at most 778 ms, because known forgers are checked only until the deadline. Skipping unknown ones
would bound the first call too, but could skip the healthy endpoint.
