# A budget of packets for 1,000 members

## Problem

A genesis of 1,000 ended in 55 s on 72 hosts, and never on 24. Each of those hosts carries 45,000 packets per second each way, or 20,000
while other guests starve it. That is 480 to 1,070 per validator. [Two earlier fixes](../bugs/saturation-collapse.md) followed the delay. But these
tunnels drop packets at a queue of 20 to 50 ms, and only the starved hosts do, so almost no validator counted itself as congested.

T17, T18 and the last sentence of T13 in [transport.md](../../docs/transport.md#budgets) are the result.

## Roofline

Packets that one of 1,000 validators sends, with acknowledgements. "Now" is the mean of the traced run below.

| phase | needed | before | now |
| --- | --- | --- | --- |
| a start: keys, a poll, an inventory, a registration | 5,500 with a handshake over UDP; 9,500 over TCP | 39,000 in 65 s, and no end on starved hosts | 11,700 in 28 s |
| one small message to all | 2,000 | 7,000 to 14,000 on new streams | 2,000 |
| a genesis after the start: excerpts, an inventory, 25 archives' dealings, 58 s of presence | 6,000 | no end | 10,400 |
| a handoff with a third absent: six such rounds among 667, and 170 MB | 8,000 and 210,000 | | not measured by kind |
| the pause of a third | 1,700: one probe of each peer | about 6,000 in 10 s, by reading | 2,700 in 16 s |
| steady at 200 ms, per second: heights; presence | 30; 17 | 380 for polls alone, while any awaited an answer | 155; 40 |

The bulk data of a handoff needs 25 times the packets of its small messages, so its pace decides there.

## What sent the difference

Each was found in per-second counts of messages by kind, or by reading with those counts at hand.

| cause | packets per validator | fix |
| --- | --- | --- |
| Each registration, contribution and poll opened a Background stream. | 2,000 sockets; 14 packets per pair | They use the session's acknowledged datagrams (T18). |
| A started member polled every peer each 15 s, also those that had answered. That kept those streams open. | 380 per second | One answer per peer; in the session. |
| The diagnostics polled all members every 4 s whenever no height became final: after a genesis, on an idle chain, and in every stall. | 750 per second | A sample of 48. |
| All dials started at once. TCP then repeated each segment at least once per second, and a stall of 2 s restarted the handshake. | 1,400 per second on a starved host | A window of dials; timers of 5 ms per peer; new streams close within seconds. |
| Each sign of a failure opened streams: a stall, six lost probes, four lost datagrams. Only congestion limited that. | up to 7,000 each time | Budgets. All streams open only once one has answered while datagrams do not. |
| A failed dial ended the session of a paused peer, which was then dialed forever. | 70 to 1,000 per second, by reading | The session stays. |
| Every validator that found one of 333 silent peers told all others. | 1,000 at once | Only a lone silent peer is reported. |

They were not measured one by one at 1,000.

## Measurements

24 hosts of 8 cores in three regions, one run each.

| build | genesis | then, at 200 ms with a third paused | memory, MiB |
| --- | --- | --- | --- |
| 93829122 | no Open in 65 s; earlier builds had no share in 300 s | | |
| this design | 54 s | 414 / 747 / 849 ms | |
| with the new collectors, mostly without IFMA | 75 s | 449 / 763 / 875 ms | 36 steady; 103 at the peak |
| with divided ceremonies, through a handoff that carried over | | 475 / 2,508 / 4,689 ms | 107 during it; 216 at the peak |

An idle one of those validators took about 14 ms of processor time per second, before its polls on streams and its diagnostics became cheaper.

On one machine, 96 validators ran in six network namespaces, each limited by `htb` with an `mpu` of a whole packet. One namespace was slower. Single runs on four busy cores:

| packets per second and validator: slow; others | 93829122 | this design |
| --- | --- | --- |
| no limit | 30 packets per peer, 3.4 of them SYN | 26; 2.0 |
| 30; 115 | no genesis in 150 s | the first version: none either |
| 60; 200 | not run | the load fell to 30 per second; all shares after about 100 s in one run, and none in 150 s in another |

That scale-down is unfair: probes and bursts have constant rates, so presence alone takes 30 packets per second there. It did show that the first version's
probes on streams kept those open and had no budget.

## Options

| option | result |
| --- | --- |
| A handshake over UDP | Not built. It saves about 4,000 packets once per start, 4 s of a host's capacity. It needs its own retransmission, cookies and T12, and TCP would remain for blocked UDP. |
| One budget for everything | The first version had one for probes and repeated messages. A third of the peers could exhaust it by sending without answering, and a lost message then blocked its pair for good. Each reaction now has its own rate. |
| A budget per sender only | The first version. A slow validator gets the budgets of 999 senders: 4 probes per second each, and a dial. So every reaction that names one peer also has an interval that grows with `n`. |
| A window that shrinks with unanswered dials | Reasoned about: a dead third would hold it at its minimum. Only a handshake that ends late shrinks it. |
| Skipping the turn of a peer that has just probed | Not built. It halves the 42 probes and answers per second, but lets peers choose the samples of the congestion signal. |

**Wrong guesses.** The handshakes were the first suspect, but they are finite. What never ended were the polls, and the reactions to loss. The burst of polls
before the first block was taken for a second recovery, and was the diagnostics.

**Costs.** With a dead third, a restart at 1,000 dials for 5 s instead of at once. A pair whose datagrams alone are blocked may wait minutes for its stream beside 333 silent
peers, unless finality stalls. Above 100 members, a stalled stream is replaced after 20 ms per member instead of 2 s, while agreement uses datagrams.
