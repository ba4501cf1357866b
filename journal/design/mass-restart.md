# Restarting the whole committee

## Problem

After a restart of all 400 validators, the first certificate took 8 to 12 s on 16 machines, and `handoff-kills` failed
(`full-scale-runs.md`).

The experiment below uses one 32-core machine. It kills a devnet's 400 processes, starts them one after another, and
counts from the first start to the first certificate that a client has verified. The counters are the kernel's.

| | first certificate | core-seconds | accepted connections | refused | TCP segments |
| --- | --- | --- | --- | --- | --- |
| before (3920e5f) | 8.74 s (profiled), 8.18 s | 254, 259 | 161,000 | 95,000 to 106,000 | 3.8 to 3.9 million |
| 3920e5f with only the changes below | 3.35 s (profiled), 3.18 s | 105, 100 | 82,500 | 55,000 to 60,000 | 1.1 to 1.2 million |
| 9a858af | 3.75, 3.32, 3.39 s | 113, 100, 102 | 84,000 to 87,000 | 54,000 to 63,000 | 1.1 to 1.2 million |

9a858af also has a faster X25519, and vote reservations, which cost the first height a view change. The rows were not
run alternately. Peak memory in a restart was 25 to 26 MiB. On 16 machines, the restarts of `handoff-kills` took 3.5 to
3.9 s, and all three handoffs completed.

The profile before the changes showed that:

- Every pair connected twice, because both sides polled at once. `snow` also derived the static public key anew in each
  handshake, which made 10 X25519 operations instead of 8.
- Each process spent about 90 ms on the genesis file's proofs of possession before it listened, and 40 ms on checking
  its own stored sharing: 52 core-seconds in all.
- Polls were repeated while the first ones were still queued, and the first validators to recover broadcast their
  registrations while the others were still connecting.

The guess that each poll reply costs a signature verification was wrong: known results were already skipped.

## Changes

Each row is one run of 9a858af with only that change disabled, between its three runs above.

| change | without it | segments without it |
| --- | --- | --- |
| Poll half of the peers first, and each recovering peer that polls (3092a4c) | 6.02 s | 2.7 million |
| Skip the point checks of the genesis file and of objects that the own disk vouches for (0c06ede) | 4.93 s | 1.3 million |
| Hold ceremonies and registrations until the backlog is final (3092a4c) | 4.07 s | 1.4 million |
| Delay acknowledgements in the handshake, and send its last message with the first records (122708f) | 3.70 s | 1.4 million |

The last row's time is within the noise here; it is for networks whose limit is the packet rate. These were not measured
by themselves: the reused static key, one write per batch of Background messages, a first redial after 250 ms instead of
50 ms, no repeated poll while replies arrive, and larger batches of registrations.

The cost: a validator that restarts alone needs one more round of connections, and a lost first poll is repeated after
3.1 s instead of 0.7 s at 400 members.

## Roofline

A pair needs 8 X25519 operations of 20 µs, and 8 segments: SYN, SYN-ACK, three handshake messages (the last with a poll),
a poll with a status, a status, and an acknowledgement. The kernel spent about 36 µs per segment, wake-ups and socket
setup included. With 33 ms per process to decode the committee's keys, that is 13 + 23 + 13 core-seconds, or 1.5 s on
32 cores, before the first height starts. Two thirds of the validators have recovered after 2.9 to 3.1 s; the last
process starts only after 1.4 to 1.7 s.

## Rejected without building

- **The later starter dials.** It avoids refused connections, but handshakes queue for longer than the starts are apart,
  so most pairs would still connect twice.
- **Connect to only `q` peers.** The next broadcast opens the remaining third of the connections, from both sides at once.
- **One aggregated poll through a collector.** It needs `n` connections instead of `n^2`, but it changes the recovery
  guarantee's proof, and a restart during a ceremony needs all connections anyway.

## What went wrong

- Stored committees decode their vote keys on first use. A roster that the object cache had evicted and read again
  therefore decoded them on the protocol thread, and an epoch's first height took 440 ms. A job now decodes them when
  the epoch is sealed.
- The hold on ceremonies first ended only when no block instance existed. A vote reservation always leaves one, so it
  lasted its whole 3.2 s (29c9d09).

## Rosters and genesis

Every validator verified all 400 proofs of possession of each roster, about 120 ms, right at an epoch's start. It now
verifies only the members that its last roster lacks (9a858af). That gain was not measured by itself.

A new 400-validator devnet printed its first certificate after 23.1 s at 3920e5f and 19.3 s at 0c06ede, one run each.

## The regression in 0.2

The rewrite of the protocol dropped the half poll, and moved the poll to the Background lane. At 400 validators, a restart
of all then took 7 to 15 s, and a scheduled upgrade 10 to 12 s. The logs and the kernel's counters showed two causes:

- Recovery waited 5 ms per member, 2 s at 400, for connections that would come anyway. None came: the transport delays a
  connection without demand by at least twice that, to let recovery go first. Each waited for the other.
- Both sides of each pair then dialed the Background lane at once, and certification needed a third connection.

Now each validator at once polls the half of its peers that follows it, on the Certification lane.

These are devnets of 150 validators, which have 11,175 pairs, with their data in memory. Each cell has three alternating
runs, of 61fb0ba without and with only this change, counted until the first certificate. Other work saturated the machine, so
the durations are omitted, and the core-seconds are rough.

| | accepted connections | refused | thousands of TCP segments | core-seconds |
| --- | --- | --- | --- | --- |
| upgrade, before | 33,329; 31,459; 33,521 | 177; 293; 246 | 592; 509; 607 | 40; 38; 37 |
| upgrade, after | 12,119; 11,939; 13,277 | 6,341; 5,745; 8,001 | 267; 262; 308 | 20; 16; 18 |
| restart, before | 30,827; 31,665; 32,438 | 85; 94; 103 | 370; 419; 458 | 29; 29; 31 |
| restart, after | 12,518; 12,787; 12,278 | 14,322; 17,655; 12,709 | 197; 212; 203 | 15; 18; 16 |

The cost is the refused connections to peers that have yet to start. And a validator that its peers no longer admit reaches
the Background lane after 10 ms per member instead of 5. The profile afterwards is flat: about half is the kernel, and the
largest function is the X25519 ladder, with 5%.
