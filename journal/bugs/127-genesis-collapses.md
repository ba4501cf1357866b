# A ceremony on saturated links collapsed

**Found by** a genesis of 1,000 in three regions, on 24 hosts, which did not end in 300 s.

**Symptom.** Each validator received several copies of every dealing, and then encryptions that nobody needed.

## Cause

The simulator reproduces it with 150 members on six links of 10 Mbit/s. After 60 s, each member had sent 8.4 requests
and received 3.9 copies per dealing. Four things formed the loop:

1. **Nothing closed the loop.** The genesis had a rate of 5 MB/s and a window of 4 s of that. So 42 validators put 840 MB in flight on one link. Each item is
   its own TCP flow, whose congestion control never spans two items.
2. **The probes did not show it.** The genesis accepts 250 ms of queueing, and a queue of 256 KiB drops packets long before that. A
   timeout was extended only above the target delay, so it was not extended either.
3. **A timeout added load.** The transfer left the window, and its retry went first in one request of four. The first response was still on its way.
   K9 asked every peer for an acknowledgement that it could not have yet.
4. **The window of the acknowledgements expired,** since it grew by at most 60 s. Every dealer then encrypted to the late receivers, which is up to five times the bytes and the arithmetic.

Saturated processors alone did not cause it in the model: with half a core per 25 members, each dealing arrived once.

## Fix

A window of bytes in flight follows the responses (B4), their lateness extends the timeouts, and a late item waits behind the first attempts (B5).
K9 waits for the own downloads, and K8's limit for acknowledgements follows the time that the quorum took.

| design | members; link | copies per dealing | result |
| --- | --- | --- | --- |
| before | 150; 10 Mbit/s | 4.1 after 70 s | no end |
| a window from 64 KiB that doubles each second unless 7 of 12 responses are late | 150; 10 Mbit/s | 1.9, then encryptions | no end in 120 s |
| before | 120; 12 Mbit/s | 1.88 | 22 s |
| **a window from four dealings that grows only by timely responses; late items wait** | 120; 12 Mbit/s | 1.03 | 15 s |
| the same | 120; 3 Mbit/s, a queue of 64 KiB; of 1 MB | 1.03; 1.01 | 50; 62 s |
| before; after | 48; 0.5 Mbit/s | 1.47; 1.05 | 54; 46 s |

Each row is one simulated run, with 12 hosts in the last four. The parts of the last design were not measured alone.

**Wrong guesses.**

- Growth by time needs no evidence, so it continued while no response arrived at all. The first responses are also the lucky ones.
- A fixed limit for a timely response would hold a lossy route at the smallest window. It now allows one round trip per initial TCP window.
- The stall detector closed thousands of streams in these runs, but only after the overload. With the window it closes almost none.

**Attacks.** `f` sources serve at most half of the items, and the window shrinks only while two thirds are late. Items that nobody serves
fill it, so it also grows by one item per second without any response.

**Tests.** `genesis_on_saturated_links_downloads_each_dealing_once_and_needs_no_encryption`, and those of the window in the downloader.

## Before the Open

A second run of 1,000 on 24 hosts, with the window, decided its Open only after 271 s. Each host's tunnel was at its limit of about 50,000 packets per second from the
tenth second on, before any dealing. Most of the steady load was [the transport's](saturation-collapse.md). The ceremony added to it in three ways, which were found by reading:

| cause | fix |
| --- | --- |
| Each member sent its registration to 1,000 peers within 1.6 s, with a handshake for each. | A broadcast takes at least `n` × 12 µs per peer. |
| K9 asked all missing peers at once, whenever fewer than an eighth had arrived in 2 s. Proposers repeated their drafts as often. | It asks 16 per interval while any arrive, and each interval is at least four times the queueing delay. |
| The registrations' window closed after 76 s, so the proposers' Opens differed, and each member endorsed 9.6. | At genesis it grows like that of the acknowledgements. |
