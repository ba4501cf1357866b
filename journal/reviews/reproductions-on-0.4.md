# The reproductions of bugs 1 to 126 on 0.4

A model ran the 168 external scripts of the earlier releases' bugs on ed72e56e, which has the product code of 0.4.0. Ten ran at once, on four cores of a
shared machine. **167 pass, and none showed a fault of the product.** That of bug 1 no longer fits. Those of bugs 106 to 112, 116, 122 and 123 passed three times
in a row. The others ran once on this code, although some depend on timing, and can pass without a fix.

The scripts are not in the repository. These are the changes to them; no limit was raised.

| bug | change to the script | result |
| --- | --- | --- |
| Each with a joiner | A joiner signs its identity with the genesis file. Without that no roster admits it, which could hide a trigger | Pass |
| 8, 11, 25, 46, 52, 59, 106 to 109 | No `--first-epoch`; `--founder` for a new genesis | Pass |
| 4, 28, 122 | `first-start.json` for `initial-key.json` | Pass |
| 15, 16, 34, 81, 83, 118 | Identities name their staker, and corrections are in `--roster-directory` | Pass |
| 2, overlapping | The joiner is ready only after the handoff, so the leaver may have retired | Pass |
| 7 | There is no `journal-end`. One bit flips in each new block of both journal files | Pass: the node stops, and names the file |
| 30 | Both format files are corrupt. The floor, which is public, may remain | Pass |
| 31 | The genesis hash comes from `format.json` | Pass: 408 KiB after 52,649 connections |
| 49 | A repair counts, if the log names the file and its bytes are the original ones | Pass |
| 50 | Rounds of 400 ms, at which a restarted member awaits 16 heights and not 60 | Pass |
| 52, the epoch's report | It awaits the shares and requires a refresh, since the margin needs further heights. A joiner has the problem `joining` | Pass |
| 53, the restored leaver | `keygen --config-only` with the kept public identity, as the manual now says | Pass |
| 54, before any block | The second node stops without awaiting the margin | Pass |
| 65, the unconfirmed upgrade; 68 | A refusal that names the cause counts. The former starts on data of 0.3.0 | Pass |
| 104 | It runs this release. Release 0.2 still forks; see [the bug](../bugs/104-fork-of-0.2.md) | Pass |
| 105, a chain of 0.2 | The absent founder must refuse to start, and then gets `anchor.json`, as the changelog says | Pass; the refusal is a known issue |
| 1 | It no longer fits: its chain ends before the rolled-back member can be ready | `restored_member_can_lose_power_at_once` and the two `lock_*_delays_the_restoration` tests in the simulator's `safety/rollbacks.rs` |

Three results are close to their limits, or need a remark:

- **Bug 12** ran alone, with 100 members on four cores. Its slowest height took 1,788 ms, for a limit of 2,000. An earlier build had taken 3,253 ms on three cores.
- **Bug 73** took 3,949 ms, for a limit of 5,000. On 27a766a0 it failed once with 7,149 ms, beside nine other scripts and a build, and then took 2,720 ms beside two. All three runs made the same seven requests.
- **Bug 109** passes because the rolled-back member is unready. It still votes twice if it is started while its height is open, as [the runbook](../../docs/operations.md#after-a-lost-journal) says.
