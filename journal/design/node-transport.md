# Peer transport

## Problem

400 processes share one machine, each within 32 MiB, and a ceremony connects every pair: 80,000
connections. Ceremony traffic must never queue ahead of a vote, up to 133 peers may flood, and the first
certificate must follow a healed partition within 2 s.

## Decisions

These follow from the numbers above. The alternatives were rejected by calculation, not built.

**Two sockets per pair, not one multiplexed connection.** A 39 KB dealing in a socket buffer delays the vote
behind it, and a lost segment of it blocks the vote for a retransmission timeout. The Certification lane is
dialed on demand, so without faults it has about 400 connections in all, not 80,000.

**No buffer per connection.** A buffered reader and writer of 8 KiB each would cost 6 MiB per validator, and
one sized for a 64 KiB Noise message 50 MiB. Reads go to the stack, and only an incomplete record or message
is kept. A broadcast shares one payload among all queues and encrypts 16 KiB at a time.

**Backpressure before the read.** A connection reserves a slot in the protocol's queue before it reads, so a
burst of 400 dealings waits in the kernel. Reading first would hold 15 MB in blocked tasks.

**No heartbeats.** One ping per connection every 5 s would be 32,000 wake-ups per second on one machine, more
than certification itself (5,600). `TCP_USER_TIMEOUT` finds a dead connection when it is used, and also ends
TCP's exponential backoff, which would leave a connection silent for up to two minutes after a long
partition. Connection attempts overlap every 400 ms, because a lost SYN is retransmitted only after 1 s.

**Duplicate connections.** When both sides dial at once, the usual rule keeps the one from the lower
identifier. That rule discards a restarted peer's fresh connection in favor of a dead one. Here only the
higher identifier ever closes a duplicate, and only its own, which it dialed because it had none. It
half-closes and keeps reading, and a partly sent message is queued again, so nothing is lost.

**Eviction instead of refusal.** Pending handshakes and guests are bounded by closing the oldest or idlest.
With refusal, 1,024 idle connections would lock every validator out.

## What went wrong

- The first version limited each guest's rate but not their sum. Keys are free, so 128 guests could send
  32,000 messages per second to the protocol thread, and one 64 KiB read could overshoot the limit by 3,000
  records. Guests now share a second limiter and are read 2 KiB at a time.

## Known limit

An admitted peer can hold one incomplete 1 MiB message per connection, so 133 dishonest members can pin
133 MiB. A shared reassembly budget would let the same members stall honest transfers, which is worse.

## Check

Seven validators ran in a network namespace whose routing silently discarded all peer packets for 2 to 28 s.
Nothing was certified meanwhile, and the first certificate came 370, 126, 83, 131 and 96 ms after healing.
