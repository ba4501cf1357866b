# Stream fan-out

## Problem

Two million subscribers get 1.25 KB each, twice per second. The targets are 80,000 deliveries/s per core, 8 KiB per
subscriber and 250 ms added at p99. Requests and reconnections must not delay the stream, and the same server runs
inside 400 validators on one machine, where it must cost nothing without clients.

## Design

The floor is one `send` per subscriber and height. The usual design, a hyper response body fed by a broadcast
channel, adds a task wake-up per delivery and keeps hyper's two 8 KiB buffers per connection, which exceed the memory
target by themselves. It was rejected on that arithmetic and not built.

Instead hyper parses the request, and the connection state is then dropped. A subscriber that is up to date is a bare
socket and a height in a vector, on a thread that does nothing else. One that is behind is a task on a request
thread, reading from storage. The next height travels with the socket, so the hand-over in either direction cannot
skip or repeat. Broadcast threads start with the first subscriber.

## Measurements

`pelagic-load tree --synthetic`, on an otherwise idle 32-core virtual machine (AMD family 25, without AVX-512 IFMA),
with two relay tiers and all clients on loopback. Three runs each.

| setting | deliveries per relay core-second | added p99 | missed |
| --- | --- | --- | --- |
| 17,000 subscribers, one lower relay, no other load | 75,000, 96,200, 86,100 | 118, 105, 114 ms | 0 |
| 200,000 subscribers on 12 relays; 20,000 polls, 500 ranges and 1,000 reconnections per second | 55,900, 52,200, 49,900 | 259, 302, 334 ms | 0 |
| the same, with a load generator that collects events for 1 ms | 57,700, 64,500, 58,400 | 260, 190, 310 ms | 0 |

The first row also uses the collecting generator. In the other two the relays' CPU includes the reads. A subscriber
costs about 0.4 KB in the relay, and 10.2 KB of kernel slab for both ends together, the client's epoll entry included.

Fed by a real devnet of 400 validators (`pelagic-load tree --warm-up-s 16 --duration-s 30`), the same 200,000
subscribers missed none of 12 million deliveries, and no answer was wrong; one of 645,000 reads timed out. Other jobs
held that machine's load average above 300, so its latency (added p50 253 ms, p99 2.7 s) says little. An earlier
attempt under similar load ended with an error whose message was not kept.

## What limits it

A profile of a relay under stream load has 98% of its samples inside `send`. On loopback the sender also runs the
receiver's network stack: that is 55% of the samples, and a remote subscriber would run it on its own machine. The
rest is flat, and looks like cache misses on sockets that are touched twice per second. So 200,000 deliveries cost
about 3 core-seconds before the clients read anything, and one machine cannot finish them much under 150 ms.

The added p99 tracked the virtual machine's wait for its host's CPUs: 190 ms in the run that waited 4 s in total,
and 260 and 310 ms in those that waited 63 and 77 s. Poll latency did too (p99 16, 313 and 1,637 ms); whether that
tail arises in the relay or in the generator was not isolated.

Waking the blocked load generator was 25% of the relay's samples. Collecting events for 1 ms cut that to 8%, and
gained about 10% in rate. It changes the measurement, not the relay. Batching sends through io_uring was not tried:
system call entry is under 2% of the profile.

With readers, version 0.2 still misses the target. In a profile with 17,000 subscribers, `send` on the broadcast threads
is 62% of the samples, and the request threads take 35%. Replaying streams from the page cache cut the latter's user-space
share from 17% to 12%; the delivery rate moved by less than the noise. No larger cost remains outside the kernel.

## Following upstreams

A relay streams from all its upstreams at once instead of failing over between them. That costs one more
verification per height and upstream, and removes the failover timeout: a stalled or withholding upstream needs no
detection.

Backfill first requested aligned pages from any upstream. A test with an upstream that held only the top 21 heights
never finished: the page began inside the upstream's own gap, and got a 503 forever. Servers now list their ranges at
`/v1/history`. The same tests showed that a corrupt record at the highest height was never repaired, because gaps
were computed only below the highest *stored* height.

Verified backfill runs at 21,100 and 23,300 heights/s per core with AVX-512 IFMA (two runs on a busy machine), and at
4,200 to 4,700 without it (six runs), where the portable arithmetic misses the target of 15,000.
