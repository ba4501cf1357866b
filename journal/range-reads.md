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

## A proxy mistake

`error_page 502 504 @unavailable` kept nginx's 502 although the named location returned 503. It needs `=`. The test
behind real nginx caught it.
