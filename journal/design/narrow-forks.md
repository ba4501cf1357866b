# Forks with the targets of any other height

## Problem

A fork made its height wide and public, without a budget: 11 targets got each of five signatures, and each of them sent all four outcomes to everyone. With 400 members on hosts that
limit packets, `forks` took 8 s and `fork-backlog-burst` 6 s. After any view 2, every fork of the next hour also had 12 prepares and 12 proposals, each sent twice to everyone.

The width stood in for a timeout, since only the first signature of a step started one. [fork-views.md](fork-views.md) had rejected narrow forks unbuilt, for adding that timeout to an attack.

## Design

The timeouts of a fork and the votes of view 1 are two more steps. Each starts a source timeout, and the collector repairs it. A height becomes wide when view 1 expires. In view 1, only members
without an incumbent draw tickets: a dishonest incumbent can fail that view anyway, and a silent one is dropped.

`pelagic-simulator latency --validators 49 --heights 60 --loss-percent 0.57`, three seeds, with a fork in half of the rounds. Without forks, a height takes 48 and 32 packets.

| scenario | rules | p50 / p99, ms | packets per height and member | KiB |
| --- | --- | --- | --- | --- |
| `forks` | wide | 188–189 / 267 | 123–133 | 48–54 |
| | **narrow** | 188–193 / 269–270 | 55–57 | 15 |
| `crashes-and-forks` | wide | 436–445 / 471; 481; 482 | 100–121 | 43–53 |
| | **narrow** | 393–444 / 471; 559; 527 | 42–49 | 12–14 |

The 559 is one height that lost both copies of a receipt, as any height can. A fork just after its collectors have crashed took up to 826 ms instead of 756.

On processes, `regions/forks` with 49 members and no handoff sent 5.8 KiB and used 7.4 core-ms per round and member, against 16.3 to 17.2 and 8.9 to 9.3. That build had other changes too, and the machine was shared.
Its slowest height, at the crash of a third, took 838 ms, against 734 and 802.

## Cost under attack

`print_fork_latencies` with 49 members, 110 ms one way, late locks from round 7, and 24 seeds of 24 rounds, each with its forced election. Cells are the rounds above 2 s, and the blocks' p50 / maximum.

| proposers | wide | narrow |
| --- | --- | --- |
| failing | 46; 676 / 2,182 | 59; 778 / 2,292 |
| equivocating | 56; 676 / 8,320 | 64; 776 / 8,328 |

The incumbent's rule alone changed nothing there: 39 and 43 late rounds of 1,440 became 40 and 40, with 16 members.

## What failed, and wrong guesses

- **The first comparison flattered the change.** The scripted coalition saw signatures only because forks were wide, and missed some narrow ones. It now takes a lease.
- **With 16 members the narrow rules looked much worse** (66 late rounds against 43). There, 8 of the 11 correct members are ranked collectors, so a wide step takes one delay instead of two.
- **Relaying a quorum of an abandoned view to everyone** gained nothing in that script, whose victim votes in view 1 and so spreads the quorum itself. It stays for a victim that is cut off after its partial signature.
- **Enabling elections only after a view 2 at a fork** was not built. Up to `f` correct members may never see the fork, and each would give the coalition one more failed view.
