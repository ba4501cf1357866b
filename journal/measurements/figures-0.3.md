# The figures that 0.3.0 published

They are of 0.3.0-pre, which synced a third as often as 0.3.0, unless they name another release.

Latency runs from a round's due time until a client of a relay has the final certificate, and is given as p50 / p99 /
maximum in ms. Unless stated, 400 validators with 500 ms rounds share 24 virtual machines of 4 cores with AVX-512 IFMA.
They run Linux 7.3. Their traffic crosses a user-space tunnel that uses their cores, with an **MTU of 60,000 bytes** unless a row
names another. The slowest machine of a run lost up to 21% of its processor time to other guests, so identical runs differ.
**Bold** figures miss their target in at least one run. [The journal](cluster-runs-0.3.md) has each run and its build.

## Three regions on 0.3.0-pre

These faults have not been measured since. Regions A, B and C have 136, 136 and 128 validators, a relay and its clients each, and round trips of 80 (A–B), 160 (A–C)
and 220 ms (B–C). Each row is a [testbed](../../docs/testbed.md) file in `testing/scenarios/regions/`, measured while its fault lasts. Runs of 0.2.0
alternated with them on the same machines.

| Scenario | Runs | Latency | 0.2.0 | Target |
| --- | --- | --- | --- | --- |
| `ordinary-network`: MTU 1,500, 0.2% loss, 133 paused, a handoff | 3 | **425–434 / 575–605 / 644–818** | 576–611 / 15,693–34,988, in two runs | 430 / 560 / 700 |
| The same at MTU 60,000 and 200 Mbit/s per host | 1 | 439 / 596 / 689 | | 460 / 620 / 900 |
| The same at MTU 1,500 and 100 Mbit/s per host; it carries over | 1 | 521 / **3,623 / 4,161; violates P6** | | every window under 2 s |
| `steady-loss`, with 133 paused and no handoff, at 2% loss | 1 | 473 / 681 / 761 | | p99 900 |
| The same with 0.2% loss, and no datagrams between hosts | 1 | 515 / 740 / 788 | | no worse than 0.2.0 |
| That at MTU 1,500; and without `TCP_RTO_MIN_US`, as before Linux 6.15 | 1 each | 523 / 748; 521 / 733 | | |
| `paused-with-loss` | 3 | 423–432 / 537–566 / 593–636 | 551–567 / 794–855 | 440 / 600 |
| The same at MTU 1,500; it carries over | 1 | 445 / **2,353 / 2,691; violates P6** | | p99 1,000 |
| `jitter-400` | 1 | 482 / 560 / 577 | | |
| `dishonest` | 1 | 582 / 828 / 911 | | 620 / 900 |
| `dishonest-collectors` | 1 | 572 / 819 / 854 | | maximum 1,418 |
| `collectors-paused`; each relay has ten upstreams instead of four | 1 | 415 / 598 / 1,094 | | maximum 1,200 |
| `forks`, each time with its handoff | 3 | 531–534 / 786–872 / 833–1,003 | | p99 950 |
| `private-siblings` | 1 | 486 / 1,078 / 1,189 | | |
| `slow-proposers` | 1 | 443 / 1,027 / 1,103 | | |
| `late-locks`, over 1,220 rounds; its warm-up had a window of 2,149 | 1 | 432 / 818 / 883 | | p99 2,000 |
| `backlog` | 1 | maximum 1,522 | | 2,000 |
| `one-core` | 1 | **no genesis within 300 s** | | a genesis |

## Cost

Processor time is that of the whole process, per running validator, and includes the testbed's status requests. A round takes
**7.5–8.1** core-ms in `steady-loss`, against 7.0–7.3 for 0.2.0 and a target of 5. In the rounds of `no-faults` before its
handoff, in which joiners connect and all register, it takes **9.7–10.0** against 7.8–7.9.

### Ceremonies

| A handoff of 40 | `no-faults` | Target | `paused-with-loss` | Target |
| --- | --- | --- | --- | --- |
| Duration | 11.7–12.5 s | | 28 s | |
| Processor time above that of those earlier rounds | **0.79–0.88** core-s | 0.6 | **3.4–3.6** core-s | 2.8 |
| Download | 8.5 MB | 9 | 47 MB | 50 |
| Memory: median; peak | 27; 54 MiB | 32; 96 | **37**; 96 MiB | 32; 96 |

The [strongest known coalition](../reviews/handoff-review.md) forces **2.9 to 3.4** times the bytes of `f` absent members, against a
target of 3. That was simulated with 49 and 100 members.

## One site and faults

Most of these handoffs have 38 s in all, where a 6-hour epoch allows 28 minutes. The other scenarios,
1,000 validators and the full deployment were last measured [on 0.2.0](release-runs-0.2.md#figures).

| Scenario | Runs | Result | Target |
| --- | --- | --- | --- |
| `one-site` | 1 | 57 / **141** | p99 120 |
| `one-site-burst` | 1 | maximum 700 | 1,000 |
| `outages`: the first certificate after the quorum returns; after all restart | 1 | 0.4 s; 1.5 s | 5 s after a restart |
| `false-accusers` | 2 | 53–57 / 203–259; handoff in 13 s | a handoff |
| `handoff-crash-points` | 3 | 64–72 / 212–237; handoff in 25–26 s | a handoff |
| `absence-and-disk-loss` | 3 | 100–123 / 367–447; three handoffs of 34–36 s; peak memory **97–99** MiB. The returning members certify after 11 s | three handoffs |
| `oversized-chunks` | 1 | 90 / **2,174 / 2,633; violates P6.** It hands off, and the cheated receivers certify after 9 s | every window under 2 s |

| On one machine of 32 cores | Runs | Result | Target |
| --- | --- | --- | --- |
| `pelagic devnet --validators 400 --churn 0 --epoch-length 9999 --upgrade-height 30` | 3 | finality pauses for 3.5–3.9 s | 5 s |
| `complaint-storm`, `bad-partials`, `power-loss`, `targeted-pauses`, `handoff-kills` and `rolled-back-disks`, with the data on a tmpfs, on 0.3.0 | 1 each | worst window's p99 430, 240, 114, 629, 445 and 688; `handoff-kills` ends 2 of its 3 handoffs | every window under 2 s |
| The last two with all data on one disk | 1 each | **5,436 and 7,937; violates P6.** The first carries over | every window under 2 s |
| `pelagic devnet --validators 400`, without IFMA | 1 | p50 123, maximum 758, through a handoff | maximum 1,000 |
| The same with `--epoch-length 100` | 3 | **it carries over;** maximum **472–1,766** | a handoff |
| `pelagic bench --devnet --validators 400 --heights 60 --epoch-length 43200 --churn 0 --phase-window-ms 4000`, without IFMA | 3 | p50 110–116, maximum 127–131, genesis in **60–67 s** | 127–151, 152–167, 51–56 s |

## Cryptography

The ranges are the medians of three machines, on 0.2.0. [Cryptography benchmarks](../../docs/cryptography-benchmarks.md) has the method, and the figures without IFMA.

| Operation | Pelagic | Peer | Speedup | Target |
| --- | --- | --- | --- | --- |
| Verify a signature | 153–226 µs | blst 0.98–1.47 ms | 6.4–6.5 | 3 |
| Sign | 50–77 µs | commonware 138–245 µs | 2.7–3.2 | 2 |
| 267 compressed partials to a verified signature | 1.8–2.4 ms | commonware 23–34 ms | 12.9–14.2 | 8 |
| Find 133 invalid partials among 400 | 58–80 ms | commonware 581–813 ms | 9.1–10.5 | 6 |
| Verify 1,000 signatures under one key | 15–20 ms | commonware 132–175 ms | 8.6–8.8 | 3 |
| One validator's whole reshare | 279–350 ms | commonware 14–16 s | 42–51 | 20 |

Validators send partials uncompressed, which takes the combination to 1.1–1.5 ms, and verify the collector's results with a
hint, in 75–106 µs. The reshare takes 375–424 ms with every third dealer absent,
and 1.3–1.7 s without IFMA. `pelagic-bench timing` found no timing leak on
any backend: the largest |t| was 3.0, and 569 or more for its variable-time control.

## Reads of a relay

These are three alternating runs of 0.2.0 and 0.1.0, on a 32-core Zen 3 virtual machine without IFMA, whose host was
busy. `reads` gives the relay's rate over nginx's. Each of its range workloads repeats 20 ranges; a range that is not
repeated gains nothing over 0.1.0.

| `pelagic-bench` command | 0.2.0 | 0.1.0 | Target |
| --- | --- | --- | --- |
| `reads --duration-s 2`: latest | **0.87**, 1.00, 1.08 | 1.30, 0.88, 0.96 | 1 |
| Uneven heights | 1.06, 1.08, 1.29 | 1.23, 1.18, 1.32 | 1 |
| JSON ranges of 100 (21–25k requests/s) | 1.13, 1.08, **0.82** | 0.72, 0.52, 0.47 | 1 |
| JSON ranges of 1,000 (1.6–1.9k) | **0.94, 0.90**, 1.03 | 0.99, 0.97, 0.98 | 1 |
| Binary ranges of 1,000 (14–16k) | 1.11, 1.29, 1.00 | 0.86, 0.65, 0.62 | 1 |
| `backfill`: heights/s per core | **3,300, 3,500, 3,700** | 4,300, 3,500, 3,500 | 15,000 |

In single runs of 0.1.0 with IFMA, `backfill` reached 19,500 heights/s per core. `history` opened 10 million heights in
0.9 ms (target 2 s) and 4.7 MiB, and a cold lookup's p99 was 0.12 ms, or 1.2 ms by round (target 5 ms).

## Clients and encryption, against 0.4.0

0.3.0 was measured on EPYC machines, and 0.4.0 on three cores of a fully loaded 2.1 GHz Xeon. Only the TypeScript catch-up was alternated on one machine, and there
the releases are equal. So the other differences are not attributed.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| A reshare with 133 encryptions, without IFMA: the proposer; an endorser | 11.8; 6.9 s | 14.3; 8.4 s |
| The same with 1 encryption; with none | 4.4; 2.2 s | 4.8; 2.1 s |
| Rust client, medians: `watch`; `get_certificate`; `get_range` | 5; 7; 53 ms | 4; 2; 13 ms |
| TypeScript `watch`, heights/s | 307 to 362 | 251 to 307 in nine runs |
| TypeScript `getRange`, heights/s | 342 to 529 | 294 to 371 in nine runs |
| A wallet's medians: `watch`; a short `getRange` | 34; 844 ms | 51; 932 ms |
| The relayer: p50; maximum | 104 to 107; 147 ms | 122 to 132; 413 ms |
| Solidity | | the same gas |
| TLS deliveries per core-second; KiB per subscriber | 30,800; 44, behind nginx | 122,000; 1.9 |

An earlier build of 0.4 served `latest` 29,000 to 35,000 times per core-second, against 28,000 to 33,000 for 0.3.0, in four alternating runs on a 2.8 GHz Xeon.
