# The peak after a restart, and the cost of absent peers

## Problem

After a restart of all 400, the first height took 3 to 23 s, and the return of a third saturated slow hosts. `perf` showed a flat profile: X25519 had 4%, and no
other function more. So the counts had to fall. The kernel's counters showed 2.4 handshakes per pair, and the nodes' metrics two or three polls and inventories per peer.

| cause | fix |
| --- | --- |
| A recovering validator announced its inventory to all. That dialed every peer from both sides, and defeated [the poll's stages](mass-restart.md). | It tells only the connected peers; the others are told when they connect. |
| That broadcast had hidden that a lone restart awaits the second stage for 2 s. | A ready peer's answer starts it. It goes in cyclic order. |
| The queued poll left before the protocol reacted to the connection with another, and the peer's inventory caused a third. | The first write follows the reaction, so T6 drops the copies. Only a new share causes a poll. |
| A signature for a collector waited behind all other dials. | Dials for agreement go first. |
| A dial that found a new process at the listed address tested that address again (T12). | It is its own test. |
| Dead peers were dialed 4 times per second and lane, and 16 times in a stall or with over a third of the admitted peers down. | 0.5 and 4 times. A peer that returns dials by itself. |
| Each idle stream had two timers, and each woke its thread three times. | They share deadlines. |

## Measurements

130 validators on 4 cores of a shared, busy machine. A third is killed for 11 s, and later all for 1 s. The counts are over 8.5 s. The last column also has other changes of this
release, and the rows of the table above were not measured one by one.

| | 68e770c7, two runs | c62271d5 | 68c9456f |
| --- | --- | --- | --- |
| all restart: accepted connections, for 8,385 pairs | 20,563; 19,602 | 10,258 | 9,804 |
| thousands of TCP segments | 864; 739 | 196 | 158 |
| core-ms per validator | 319; 287 | 184 | 153 |
| first height, s | 6.4; 7.5 | 3.5 | 2.7 |
| a third returns: accepted connections, for 4,644 pairs | 14,011; 13,449 | 8,312 | 10,232 |
| core-ms per running validator; about 75 without a fault | 190; 170 | 120 | 102 |
| slowest height, s | 3.1; 1.6 | 1.0 | 0.6 |

With 400 on 24 hosts, the first height of `power-loss` took 2.7 and 2.9 s instead of 5 to 6. That of `relay-restarts`, which has a fork and an election in its outage, still took 7.9 s.

With 33 of 100 dead, in two runs each, a validator's `listener` and `background` threads took 0.9 and 1.0 ms/s instead of 2.1 and 2.2. It woke 57 and 62 times per second instead of 82 and 92, also
because its protocol thread has a new timer. The sampled validator dialed 1.3 times per second instead of 4.5. The kernel counts more, probably the testbed's dials of the dead chain APIs.

With 33 of 100 paused, those two threads took 0.7 ms/s instead of 1.9, in one run each.

A first version counted a peer as absent after two timeouts. By argument, the peers of a brief partition would then have waited minutes behind a dead third.

**Cost.** A validator that accepts no connection finds a restarted peer among 133 dead ones in up to 266 s instead of 33 s, or in a stall 33 s instead of 8 s. [The stall's part was a bug](../bugs/restarted-peer-waits-behind-dead-ones.md). Beside a silent third, a pair whose datagrams
alone are blocked waits four times longer for its stream, unless finality stalls. A lone restart sends 5/8 of its polls one handshake later.

## What failed

**Pacing the handshakes** ([patch](restart-peak-pacer.patch)). A handshake that no agreement message awaited slept four times its thread's scheduling delay. That was meant to act like a low priority,
without a starved holder of the router's lock. With 33 of 100 disks wiped, and 16 members on a core with 75% stolen, p99 was 4.8, 4.3 and 0.5 s with it, and 1.1, 0.9 and 0.6 s without, alternately. In
the one pair of runs examined, the slow listeners worked more with it. Probably the peers dialed each other while a handshake waited.

**Niceness 5 instead of 10,** with that pacing: 2.7 and 0.5 s, and shares after 17 and 11 s, against 17, 17 and 12 s. The arithmetic starved only while retries kept the protocol threads busy.

## Not built

- A returning peer still costs a running one two handshakes if their stream was idle: its own, and T12's test of the listed address. A datagram of the new session could be that test, but the endpoint
  would have to hold a session that is not admitted yet. Trusting the new process's own check, or a peer's silence, would weaken the guard.
- Recovery needs answers from `q` members, so no order of the dials gives a first height before two thirds of the pairs have connected.
- Second copies only to a member's own source. With exactly `q`, each collector needs all 267 signatures, so at 0.2% loss 41% of its steps would wait for a repair.
