# The reproductions of bugs 1 to 126 on 0.4

A model ran the 168 external scripts of the earlier releases' bugs. On 31fef677, 116 passed unchanged. The other 52 were adapted, and run on
07956c8c, once each, on three cores of a shared machine. 50 pass, and none showed a fault of the product.

| bug | change to the script | result |
| --- | --- | --- |
| 2, 5, 13, 26, 35 to 38, 53 to 56, 90, 103, 105 | A joiner signs its identity with the genesis file | Pass |
| 8, 11, 25, 46, 52, 59, 106, 108, 109 | No `--first-epoch`; `--founder` for a new genesis | Pass |
| 4, 28, 122 | `first-start.json` for `initial-key.json` | Pass |
| 9, 110 | None. The first run had wrongly set `PELAGIC_ALLOW_VOLATILE_STORAGE` | Pass |
| 74 | None. It needs Node.js 24.18.0 | Pass |
| 16, 34, 83, 118 | Identities name their staker, and corrections are in `--roster-directory` | Pass |
| 2, overlapping | The joiner is ready only after the handoff, so the leaver may have retired | Pass |
| 7 | There is no `journal-end`. One bit flips in each new block of both journal files | Pass: the node stops, and names the file |
| 30 | Both format files are corrupt. The floor, which is public, may remain | Pass |
| 31 | The genesis hash comes from `format.json` | Pass: 260 KiB after 60,000 connections |
| 49 | A repair counts, if a warning names the file and its bytes are the original ones | Pass |
| 50 | Rounds of 400 ms, at which a restarted member awaits 16 heights and not 60 | Pass |
| 52, the epoch's report | It awaits the shares and requires a refresh, since the margin needs further heights. A joiner has the problem `joining` | Pass |
| 53, the restored leaver | `keygen --config-only`, as the manual now says | Pass |
| 54, before any block | The second node stops without awaiting the margin | Pass |
| 65, 68 | A refusal that names the cause counts | Pass |
| 104 | It runs this release. Release 0.2 still forks; see [the bug](../bugs/104-fork-of-0.2.md) | Pass |
| 105, a chain of 0.2 | The absent founder must refuse to start, and then gets `anchor.json`, as the changelog says | Pass; the refusal is a known issue |
| 1 | It no longer fits: its chain ends before the rolled-back member can be ready | `restored_member_can_lose_power_at_once` and the two `lock_*_delays_the_restoration` tests in the simulator's `safety/rollbacks.rs` |
| 12 | None. It needs eight idle cores | 3,253 ms with 100 members on too few cores, against 2,000. With 37 members and the new collectors, 774 ms. `pausing_each_announced_collector_keeps_finality_within_its_limit` simulates 31. The run with 100 is still due |

Seven scripts had passed with joiners that no roster admits, which may have hidden their trigger: those of bugs 2, 13, 15, 45, 62, 63 and 81. They pass with valid ones too.
