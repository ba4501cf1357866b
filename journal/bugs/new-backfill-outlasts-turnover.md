# No leaver retired when backfills outlasted the turnover

**Found by** a model testing the keys, by calculation, and reproduced on real processes by one testing the operator's tools.

**Symptom.** With 200,000 heights, epochs of 10 s and one of four members replaced in each, more than `f` members were always
backfilling. No leaver retired, and `share_holder_margin` stayed negative. By calculation, 400 members with 40 joiners per epoch
reach that state after a year.

**Cause.** S12 needs `q` members with the whole history. A backfill ran at 256 kB/s, or 1,000 heights per second, however much was missing.

**Fix.** B2 plans a long backfill to take half an epoch, up to the highest rate. The brake still applies.

| highest backfill rate | heights per second | leavers of 6 that had not retired |
| --- | --- | --- |
| 1.4 MB/s | 5,500 | 5 |
| 5 MB/s | over 11,000 | 0 |

Retiring on fewer claims was rejected: `f + 1` correct successors would no longer hold every height (P4).

**Cost.** With production parameters, a joiner of a chain older than about eight weeks downloads faster than before: 1.8 MB/s after
one year. It uses up to one core. The effect on finality was not measured at 400 members.

**One page at a time.** The backfill then still waited for a round trip and a verification per page of 512 heights. By calculation
that is 2,000 heights per second at 100 ms, and the symptom returned after two years. A long backfill now has three pages in flight or
in verification, while its source keeps up with the largest size. Measured on four real validators with 80,000 heights, on five cores
with IFMA, in two runs each:

| round trip | heights per second before | now |
| --- | --- | --- |
| 100 ms | 2,907 and 2,868 | 10,540 and 10,174 |
| 200 ms | 479 and 1,843 | 6,143 and 6,472 |

The cause of the 479 was not traced. A storage job can now wait for three verifications instead of one.

**Remaining limit, by calculation.** Every joiner downloads and verifies the whole history, so any rate is outgrown. At 40 joiners in
every epoch, each starting just before its handoff, 6,100 heights per second suffice for about 7 years, and a core that verifies 3,500
for 4. Joiners that start earlier avoid it. More pages would move the limit to the 5 MB/s, or 18 years; only giving up a whole history
on `q` members (S12, P4) removes it.

**Tests.** `long_backfill_is_planned_to_end_within_half_an_epoch` in `pacing/plan.rs`, and
`backfill_of_three_years_ends_within_20_hours_at_the_longest_round_trip` in `sync/history.rs`. Its variant for eight years is expected to fail.
