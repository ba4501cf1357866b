# Compressing agreement messages

## Problem

A partial signature's datagram had about 600 bytes, of which 96 are the signature. The rest was its subject, which every
member sends alike, and its share key, which a member sends at every height. [transport.md](../../docs/transport.md#datagrams)
has the resulting rules.

## Where

| option | result |
| --- | --- |
| Digests in the protocol's messages | Not built. The simulator's checker, the dishonest validators and the monitoring all read subjects from messages, and a collector learns a missed outcome from them. Each would need its own table. |
| **Below the protocol, in datagrams only** | The protocol sees the same bytes, so its seeds and attacks are unchanged. A retry travels on the stream, and is whole. The simulator does not run the requests for a missing fragment; unit tests and the fuzz target do. |
| A dictionary per link | Not built. It needs acknowledgements, and gains nothing at a first contact. |

Without its share key, a partial signature cannot be checked alone: it and the public share are both in G1. Sending the key
only with a retry would let one dishonest member cost each collector a timeout. So it precedes a link's first partial
signature. Compressed points would save 48 bytes, and cost the collector a square root for each; that was not built.

## A missing fragment

A collector is normally behind some of its signers, since its own signature waits for its sync. It holds their messages until
then. A timer before the first request would delay a collector that lacks the block. A request to every sender would double
the traffic. So the `i`-th sender is asked with the probability `2 / min(i, 64)`: by calculation, 29 requests for 667 held
messages. The first senders are the nearest, so the answer normally precedes the quorum.

The first version held 4 KiB per peer, and so [dropped most of a backlog](cost-of-a-height.md#the-collapse-at-5-ms-rounds). The limit now follows the deepest pipeline of that many peers, and is about 52 MB for all together.

An outcome has one sender, and a request would add a round trip. It is compressed only for members that have named its subject.

A digest has 16 bytes. With 8, a block producer could find a collision with about 2^32 hashes, and make a collector expand
correct signatures to another subject.

## Sizes

Bytes of a datagram without the IP and UDP headers, for 1,000 members, from the unit tests. A hint adds 432 to an outcome.

| message | whole | LZ4 with a dictionary | **exact matches** |
| --- | --- | --- | --- |
| vote | 261 | 166 | 161 |
| partial signature | 566 | 186 | 180 |
| partial receipt | 607 | 287 | 177 |
| vote quorum | 334 | 238 | 238 |
| certificate | 375 | 174 | 170 |
| final certificate | 423 | 112 | 110 |

`lz4_flex` indexes every third position of its dictionary, and skips ahead in incompressible input. After the 96 random bytes
of a signature it missed the whole share key. The encoder that replaced it has 25 lines, and runs once per broadcast.

By itself, with 64 validators and eleven collectors, compression lowered the traffic from 20.2 to 13.2 KiB per height and
validator (one run each). The floor of a signature's datagram is 130 bytes: the point, and 34 of framing. Hints are now most of the traffic.
