# Review of the storage fixes of 0.5

A model that wrote none of these changes read them, and tested them on processes, on four shared cores. It fixed both finds itself, so those two fixes have had no second reader.

## Verdicts

| change | verdict | what was tried |
| --- | --- | --- |
| A derivation awaits a quorum (5382cea9) | Holds | 23 runs at 4 to 13 members: `f` absent for one or two handoffs, a joiner that never started, then `f` wiped, leavers gone, restarts of all. Finality resumed each time. |
| Data directory 7 (a173a743) | Holds | A kill at each of the 67 to 114 file operations of a conversion from 0.3.0 or 0.4.0, with and without a power loss. 30 live upgrades, and the archives of every release. |
| Refusals, and the vault's check (0d6c38cb) | **[A late vault dropped the upgrade](../bugs/new-late-vault-dropped-the-upgrade.md)** | No ordinary start or switch met the refusal of a listed share. |
| The journal's witness (ce984f7e, a025a554, 5e6f379e) | Holds | 284 power losses under forks, each with one damaged block: no refusal, double vote or lost block. A deleted journal gave evidence on 0.4.0, but in none of four runs here, so this check is weak for votes. |
| Substitutes (837f1d54) | **[A height stayed 503 for good](../bugs/new-unsealed-substitute-was-withheld-for-good.md)** | A new relay, `import`, `watch` and `audit` passed that height, and `get` failed. `export` was not tested with one. |
| Discovery (09362a8c) | Holds | With 5 of 7 members in one /24, the relay follows those. It logs no warning for the other two. |
| Block intervals (adcd1b2b) | Read only | |
| Health checks (f0481172) | Holds | 3,000 idle connections each, at limits of 468 to 16,384 files. Below about 10,700, a validator still keeps only 32. |
| `migrate` with unreadable blocks (a9636dfc), the floor's order (07c59821) | Hold | Read; the earlier scripts of `migrate`, and the interrupted conversion. |

All 57 scripts of bugs 128 to 146 and 153 to 162 pass.

**Costs that operators will meet.** 15 of 24 random upgrades first failed on two intended refusals, and passed once the harness avoided them.
One start of this version without `upgrade_height` now converts the directory, so that member cannot return to 0.4.0. And `decommission --force` refuses a linked `secrets/`.

**Two other failures.** One run of 7 members with a fork at each 20 ms round missed its deadline on saturated cores, at about 20 heights per second.
A test build never seated a joiner in two runs with epochs of 1.3 s, whose late rosters carried over. Release builds from before and after it passed that seed.

## Changed tests

| tests | verdict |
| --- | --- |
| Expected failures of the former host, the damaged trailer, linked secrets, another private network and the full validator | Stricter: each is an ordinary test now |
| `start_by_hand_neither_erases_nor_uses_a_share_that_0_4_has_listed` | As strict. It also tests both remedies. |
| `switch_from_0_3_keeps_a_listed_share_only_if_it_skips_0_4` | It requires a refusal instead of an erasure. The share is still never used. |
| `over_two_thirds_of_the_committee_decide_its_scope`, the new relay's block interval, the floor's conversion, `only_the_first_switch_needs_prepared_share_holders_and_successors` | As strict, or stricter |
| The simulator's two expected failures of changed bytes | **Weaker.** Their replacements supply the seal by hand, so no test in CI has a validator get an original back from its peers. On processes it did, in 8 of 8 starts. |
