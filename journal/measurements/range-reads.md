# Reads against nginx

## Problem

A relay should answer at least as fast as nginx serving the same bytes as static files. `pelagic-load reads` gives
each server one core, the same cache and CORS headers, and Zipf-distributed paths; nginx has `sendfile` and its open
file cache.

## Single certificates

The first version read, checksummed and encoded the certificate for every request, and already matched nginx: three
quarters of its time is in the kernel. So single certificates have no cache. Each request thread has its own
single-threaded runtime.

## Ranges

Ranges ran at 0.4 to 0.65 of nginx's rate. In the profile, checksums and JSON encoding were 40% to 47% of the time.

Requests per second, four alternating one-second runs each, on a machine shared with compiler jobs:

| design | 100, JSON | 1,000, JSON | 1,000, bytes |
| --- | --- | --- | --- |
| encode per request (before 231a5c9) | 8,100 to 11,400 | 940 to 1,030 | 5,100 to 7,500 |
| cache of aligned, encoded pages | 14,700 to 18,100 | 970 to 1,840 | 5,000 to 8,800 |
| the cache, and slices gathered into writes of 192 KiB | 10,000 to 14,500 | 1,390 to 2,010 | 7,500 to 8,700 |
| nginx, in the same runs | 19,100 to 29,900 | 1,450 to 1,810 | 9,700 to 14,000 |

The cache stayed. Pages are aligned so that ranges with different starts share them; a cache of whole responses would
only have suited the benchmark. Gathering was a one-line buffer setting. It showed no consistent gain, and it would
have doubled the memory that a slow reader holds.

On an otherwise idle machine, with the cache, three runs:

| workload | relay | nginx |
| --- | --- | --- |
| `latest` | 57,500, 54,400, 56,400 | 52,100, 51,700, 55,600 |
| uneven heights | 58,700, 63,100, 61,100 | 51,100, 49,000, 48,100 |
| 100, JSON | 15,100, 15,000, 13,500 | 26,600, 26,700, 25,600 |
| 1,000, JSON | 2,280, 1,840, 2,110 | 1,960, 1,940, 1,840 |
| 1,000, bytes | 9,000, 9,600, 7,700 | 15,400, 11,700, 12,600 |

Two range workloads miss, at about 0.55 and 0.7 of nginx. The likely cause is that nginx hands page-cache pages to
the socket, while the relay copies each byte into it. Matching that needs `sendfile` from a file of encoded pages,
which hyper cannot drive; it was not built. Full ranges are `immutable`, so a cache in front absorbs hot ones.

## Version 0.2: `sendfile`

hyper can drive `sendfile` after all: the socket recognizes a body by its address. The guess that copying was the whole
cost was wrong, though. Ratios to nginx, from one-second runs on a busy machine whose loopback uses BBR:

| design | 100, JSON | 1,000, JSON | 1,000, bytes |
| --- | --- | --- | --- |
| copying, with `Content-Length` and the newest page cached | 0.65 | 1.0 | 0.6 |
| `sendfile` from each shared page's memfd (1fa3e71) | 0.55 | 0.7 | 0.4 |
| the same from ext4 | 0.6 | 0.7 | 0.45 |
| that, with both servers on Reno | 0.9 | 0.75 | 0.85 |
| copying, with both on Reno | 0.7 | 0.3 | 0.6 |
| a memfd per popular response (d6d59e4) | 0.8 | copied | 0.85 |
| **an unlinked ext4 file per popular response** | 0.85 | copied | 1.15 |

A C prototype isolated the cause. `sendfile` of 140 KB ran at 27,000 requests/s from offset 0, and at 12,500 from an
unaligned offset. In the relay's profile, a third of the time then went to BBR's pacing timers. Capping each call at 32 to
64 KiB did not help, nor did `vmsplice`; copying the unaligned ends reached 20,000. Switching loopback sockets to Reno was
rejected, because it would change the comparison and not the server.

So the cache of whole responses that was rejected above is what reaches nginx, which also serves whole files. It helps only
ranges that many clients request with equal bounds, such as backfill pages; other ranges stay at the first row. Bodies above
384 KiB are copied, to bound memory. `strace` also showed that the newest page, the busiest, was never cached.

`TCP_NOTSENT_LOWAT` of 128 KiB cut the queue of a client that does not read from 1,237 KiB to at most 192 KiB. Its effect
on these rates was within the noise.

## A proxy mistake

`error_page 502 504 @unavailable` kept nginx's 502 although the named location returned 503. It needs `=`. The test
behind real nginx caught it.
