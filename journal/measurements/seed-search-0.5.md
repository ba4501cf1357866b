# The seed search before 0.5.0

The model build of f95246f5 with b8a24bb3 ran new seeds of four kinds: mixed, `--attack disk-losses`, `--attack overload` and `--resize`.

| mixed, from 9000000 | `disk-losses`, from 9100000 | `overload`, from 9200000 | `--resize`, from 9300000 |
| --- | --- | --- | --- |
| 4 of 32,500 failed | 2 of 10,000 | 2 of 4,000 | 1 of 4,000 |

That is half of the planned 100,000, since the search had only the cores that other tests left idle. It preceded e1e09ba9, which undid the rule for steady routes.
Before it, c6fc7c09 failed 2 of 20,000 mixed seeds and 4 of 2,000 of `overload`; they have entries in [`bugs/`](../bugs), or are known issues.

## The failing seeds

| seed | kind | failure | cause |
| --- | --- | --- | --- |
| 9100295 | disk-losses | storage: the real history differs | The simulator: [its disk did not model the duplicates](#seed-9100295). It passes now. |
| 9102635 | disk-losses | R4: 6 stored sharings; the limit is 5 | The simulator: [inputs that no driver sends](#seed-9102635). It still fails. |
| 9007483 | mixed | a backlog of 8 has 16 after 120 s | "The slowest links": 11 of 16 members, links at 75% with 2% loss, after 4 s at a quarter of the capacity. The latency peaks at 17 s, and is 5 to 8 s at the end. Ceremonies run from 47 s on, and none ends. |
| 9201411 | overload | a backlog of 20 has 4 after 120 s | "The slowest links": 16 members, four per link at 75%, no loss, after a restart of all. The latency peaks at 30 s, and ends at 2 to 4 s, beside ceremonies and a change of leader every 1.5 s. |
| 9019842 | mixed | a backlog of 21 has 4 after 120 s | The same, after a restart of five members. The latency peaks at 11 s, and ends at 2 to 5 s. |
| 9018312 | mixed | P6: 74 of 1,429 heights | "The slowest links": 3 of 4 members on processors at 75%. Heights take up to 3.8 s, mostly at the start of an epoch or of its handoff. |
| 9303657 | resize | P6: 76 of 1,148 heights | The same, with 7 of 10 members. Heights take up to 3.9 s, often the first of an epoch. The seed draws the `overload` attack, which resizes nothing. |
| 9011767 | mixed | P6: 76 of 3,032 heights | "The slowest links", in a new form: [a shared link](#a-shared-link), with 0.2% loss. Heights take up to 4.4 s. |
| 9201689 | overload | P6: 76 of 3,834 heights | The same, with 2% loss. After the drain, heights take up to 3.2 s. |

The names in quotes are [known issues](../../docs/known-issues.md).

## Seed 9100295

Height 22 had two variants. A power loss dropped node 2's unsynced record of the one with bitmap 27, but not its duplicate. The node then offered the one with bitmap 15, and the real history stored the duplicate
instead, as H9 requires since 23817a6b. The simulator's copy of the disk stored the offered one, so the next read differed. Nothing was lost, and both certificates have the same block.

The copy now asks the real history for its lost variants before each insertion, and stores those. Each must equal, byte for byte, a record that a crash has dropped from that disk, and every read is still compared exactly.
The protocol's jobs get the same list, as on a real node. **Test:** `contents_follow_a_history_that_restores_the_variant_of_a_dropped_record`. Seeds 9100200 to 9100399 pass, and the first 40 of them keep their effect hash.

## Seed 9102635

Node 1 was partitioned during a refresh, at a height where the Open of a handoff with the default roster is valid too. A pending roster suspends that Open, so the node turns to the refresh's Activate, and checks and stores its draft.
When the roster is no longer pending, it turns back and forgets the verdict. The simulator made a roster pending five more times in 18 s, and each time the node wrote the same file again.

A real driver sends a growing `PendingRosters` only once, at its start (`start_resubmission`), and no peer can cause one. So a process repeats that check at most once, which the limit covers.
The check and the inputs are unchanged: an allowance per input would weaken R4 in every third seed, and fewer inputs would redraw those seeds.

## A shared link

In seeds 9011767 and 9201689, 11 of 16 members run, and four of them share one link at 60%. Before the latency check, that link gains 0.5 Mbit/s, which is the lowest planned rate of one member's ceremony, not of four.
Two thirds of the epochs carry over, so a refresh and a handoff follow each other, and the late heights recur at the same offsets in the epoch. A directed run of 12 seeds, with 2% loss, 384 rounds and no fault, gave:

| added to the link of about 0.4 Mbit/s | ceremonies | seeds with over 1% late | late publications | slowest |
| --- | --- | --- | --- | --- |
| nothing | every 48 s | 12 | 11% to 24% | 9.4 s |
| nothing | none | 6 | 0% to 13% | 15.8 s |
| 0.5 Mbit/s | every 48 s | 8 | 0% to 3.5% | 3.4 s |
| 2 Mbit/s | every 48 s | 0 | 0% | 1.0 s |

So ceremonies cause the seeds' failures, but that link at 60% can also fall behind without any. The calibration lasts only 5 s, and its result varies from 0.34 to 0.51 Mbit/s; the second row fails only below 0.39.
No fix was tried, since the protocol was frozen. **Tests:** `ceremonies_are_timely_on_a_shared_link_at_60_percent`, which is expected to fail, and `…_with_500_kilobits_to_spare_per_member`.
