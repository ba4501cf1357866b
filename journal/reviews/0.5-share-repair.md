# Review of the repair of a share

A model's review, and no audit. It covers [the repair](../design/share-repair.md) (K13, S20) from c2e27e87 to bfe2a4a0. The same model then wrote the fixes below, which [another reviewed](#second-review).

**Verdict.** The change should stay, but only with its [bound](../bugs/new-discarded-disks-hold-a-quorum.md).

## Finds

| find | shown by | state |
| --- | --- | --- |
| Disks that are replaced in turn hold `q` shares of one sharing | processes, twice; not before the lead, nor without the repair | fixed |
| A repaired member that restarts asks for no refresh | processes, twice; not without the restart | fixed |
| [Answers had no limit](../bugs/new-unpaced-repair-answers.md) | the simulator | fixed |
| Each answer restarts the timeout, so dishonest helpers that answer late in turn delay a repair for hours | reading | a round is now bounded; [their turns remain](../design/share-repair.md#measurements) |
| A holder of `q` identities gets the secret with unchanged programs, and helpers log nothing | reading | helpers now log each query. It always could, by deciding an Open with its own keys. N9 is true only of an attacker that reads those files. |

## Cryptography, by reading

| question | verdict |
| --- | --- |
| Adaptive requests and helper sets | Every mask is a hash of the root, receiver, helpers and ephemeral key. A repeated request repeats its answer; any other has independent masks. Correct summands disclose only their sum. |
| Static Diffie-Hellman keys | One is disclosed only for a wrong point that the other share has signed, so its holder knows it already. Schnorr challenges and nonces include the key, so related shares yield no forgery. |
| One share as BLS, Schnorr and Diffie-Hellman key | The domains differ. A share multiplies only hashed points, public shares and a key with a proof of possession, and the last product leaves only through HKDF. |
| Points | The ephemeral key and a disclosure are checked for the subgroup and the identity. Commitments may have torsion, but disputes compare bytes, and equal ones cancel. A public share at infinity changes no other mask. |
| Recorded traffic and old identity files | They remove no mask: that needs the ephemeral key or a share. |
| Time and memory | Secret operands use the constant-time routines, and masks and keys are zeroized. A queued job holds a share until it has run, as a dealing's does. Nothing was measured. |
| Panics | Each index and length from a peer is checked first. The audit's `expect` follows from the checks before it. |
| Signing twice or early | A request needs an ended recovery and a floor. S15 and S17 do not depend on a share's origin. |

## Changed tests and models

| change | verdict |
| --- | --- |
| Two expected failures became ordinary tests | Stricter. |
| A fourth loss is repaired at once | As strict: it still bounds the refresh from both sides. |
| A refresh that cannot end defers nothing | Was stricter; the original is back with the deferral. |
| Recoverability excuses no repaired member; recovery has empty disks; retirement has repairs | Stricter. No model counts discarded disks, so none could show the first find. |
| The scenario of repairs in two epochs became one of one epoch | Weaker, but new itself; the simulator covers both. |
| Unchanged tests of refreshes | **Weaker:** a repair satisfied them. Six now require the refresh. The rest of R7 had no test, and has one. |
| The test that no mask recurs | **Too weak:** all seven tests passed with the helpers omitted from the masks, which discloses shares. A new one reuses the ephemeral key, and fails then. |

## On processes

Before the bound, all of these passed:

- 123 epochs with 4 to 13 members, resizing, and up to `f` losses before, in and after the lead and at the boundary. Receivers and helpers were killed, paused and cut off after a request, and each repaired member then completed an exact quorum.
  Two runs had round trips of 60 ms; in the others, a repair often ended before its fault.
- 54 losses with forks; among 7 and 13 members, `f - 1` forged summands and voted twice. No evidence named a correct member.
- A copied identity beside its original: it exits with 4, without a share.
- Four losses in epochs shorter than a ceremony.

With the bound, both scripts of the finds pass, and so do the short epochs, with pauses of up to 1.5 s. One random run passed 13 epochs. The other stopped in its fifth at the bound: `f` members had been repaired in that sharing,
the handoff had superseded their refresh after 1.6 s, and `f` more lost their disks. 1,000 seeds of `disk-losses` and 2,000 mixed ones pass.

Not tried: over 13 members, a wiped returner beside lagging members, wrapping keys, and a sharing of an earlier release.

## Second review

Another model read the bound (7228d792), the timeout (bebf98b8) and the rate limit (1cc250f2), and tested them on processes.

**Verdict.** All three should stay. The bound of `2 f` shares was stated too widely, and has two open exceptions:

| find | shown by |
| --- | --- |
| [A lagging member's discarded disk completes a quorum](../bugs/new-lagging-disk-completes-a-quorum.md); 0.4.0 has that too | processes, twice; not without the partition |
| [A return to the original disk lifts the bound](../bugs/new-return-to-a-disk-lifts-the-repair-bound.md) | processes, twice; not without the returns |

| question | verdict |
| --- | --- |
| Dishonest helpers | By reading, the count holds: a quorum of helpers omits every correct repaired or unregistered member. A proof of possession names its owner, so nobody can register another's key to make it a helper. Dishonest members can prevent a repair by refusing, once one more member cannot help. |
| The genesis sharing, and a handoff's, both made by 0.4.0 | After a restart of all with this build, `f` members are repaired and no more. The next gets its share after the boundary. |
| Carry-overs | Four losses in short epochs were ready within 17 s. |
| Resizing between 4 and 7 members | Seven epochs passed. The eighth stopped at the bound, with a second loss in one sharing of five members. |
| A lost key, or a stall for good | None was found. The rule only withholds repairs, and R7's deferral is unchanged from before them. |
| The timeout | With round trips of 1.8 s, a member was repaired, and the refresh superseded that share 7 s later. |
| The rate limit | Sound by reading, and also covers refusals. No process flooded a helper. |
| The tests that now have 13 and 7 members | As strict within the bound. The first needs all four repaired members for its quorum, and the second has exactly `f` losses per sharing. With the bound and the refresh after a restart removed, the test of each fails. |
| The test of a refresh that cannot end | It has its original limits. |
| The switching rule (cfaae6f9) | Sound by reading: `f + 1` upgraded members include a correct one, and already sufficed before the height was final. |

Not tried: a live upgrade, wrapping keys, and over 7 members.

## Third review

A third model read [the records](../design/repair-records.md) (ead70f5d), and tested them on processes.

**Verdict.** The change should stay. Its argument holds by reading. No run put over `f` members' shares of one sharing on temporary disks, lost a key, or left a node that did not start.

| find | shown by | state at this review |
| --- | --- | --- |
| A member that is repaired after the seal, and returns to its original disk, asks for no refresh. Its record and its temporary disk's share thus stay live for the next epoch. Of four members, one that loses its disk after the next seal then gets no share of that sharing | processes; not without the return, nor with the former build | open. It is within K13's bound, and needs `f` returns |
| `migrate` refuses a stopped node's corrupt record, although only its name counts, and names no remedy | processes, twice; not with an intact one | open. It changes nothing, and a start rewrites the record |
| A refused request is recorded by each helper that knows no conflict, so it can use up one of the `f` repairs | processes, twice with seven members; a third attempt did not show it | a cost of the design, which K13 omits. It needs over `f` requesters |

| on processes | result |
| --- | --- |
| Temporary disks and returns with 4 to 13 members, once with wrapping keys. Helpers lose power at a random sync, and all do after each step; the power losses drop unsynced writes | The bound holds, and the first `f` requesters of a sharing are repaired. The records are erased with their sharing. |
| Wrapping keys, `audit`, `migrate` of two helpers, a deleted record, `ENOSPC` at a helper after its record, and `decommission` of a helper that has left | The records move, return and end as documented, and a second member is still refused. |
| A live upgrade from 0.4.0, before and after the seal | Two of seven are repaired, and a third is not. 0.4.0 refuses the directory, and leaves its secrets. |
| 10 of 31 disks are lost, and each sync of a helper takes 100 ms | The shares return after 7.2 s, and after 1.3 s with the former build; one run each. With 5 lost and 400 ms, after 20 s. A record takes three syncs in sequence, so 266 would take 8 s at 10 ms each. |
| One of four helpers awaits its vault during the handoff | No repair, as with the former build. |

| test | verdict |
| --- | --- |
| The return to the original disk | Stricter: it was an expected failure, and has the same steps. |
| The helper's conditions, in `signer/repairs.rs` | As strict: the repaired member has the record, so only the missing key refuses it. |
| The checks of erased secrets | The simulator's is stricter. The testbed's skips only the records, which are not confidential. |
| `helpers_that_forge_or_withhold_their_summands_are_replaced`, unchanged | **Weaker:** its silent helpers now withhold their confirmation, so none withholds only a summand. With a filter that passes the confirmations, it also passes. |

Not tried: over 31 members, dishonest processes, and a disk that fills during the write of a record.
