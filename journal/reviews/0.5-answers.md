# Review of the fixes of a validator's answers

A model that did not write them reviewed the fixes of bugs 137 (the client listener), 138 to 141, 143, 144, 146 and 153, and of `verify-evidence`.

## Found

| find | entry |
| --- | --- |
| A relay forwarded the outdated epoch document of a partitioned upstream | [entry](../bugs/new-relay-serves-outdated-epoch-document.md) |
| The receivers' margin counted stopped members; one member made the margin negative in a pause, which is still open | [entry](../bugs/new-margin-in-a-pause-and-before-a-handoff.md) |
| A hidden validator refused its sentry's host; the refusal of `pelagic members` gave wrong advice | [entry](../bugs/new-client-listener-refuses-own-hosts.md) |

## Tried on processes, without a find

| what | result |
| --- | --- |
| Exactly a quorum of 4, with a late founder, a wiped member, or a member or joiner without its journal | Finality continued in all 6 runs. At rounds of 300 ms, about 22 heights took 1.3 to 2 s each. After a second restart about 42 did, since the journal does not tell lost heights from abandoned ones |
| `/v1/epochs` of every epoch, on the 9 stored devnets from 0.1 to 0.4.0 | 200 on every member |
| Double votes that 0.2, 0.3, 0.4.0 and this build stored, in epochs 0 and 2 | Each verifies with the anchor alone once this build exports it. An earlier release's export needs `--genesis` |
| Random storage faults for 40 s, with 18 power losses | No violation |
| 4 records of 70 s under faults, checked against the promises: 104,000 requests and 122 faults | 2 reports, both `catching_up` from a relay that had been paused for 5 s. That is now intended, and the checker predates it |

## Read only

- **Routes.** Each certificate route decides "not yet" from one snapshot. `/v1/history`, the segments and the participation report claim only what this server stores. With
  `Pelagic-Require-Ready`, readiness is read after the answer, so a host that becomes ready in between can pass an answer of a moment before.
- **The journal (146) and the pongs (153).** No fault found. Neither got a directed test on processes.
- **Not tried:** an invalid dealing that an earlier release stored, a proof at 1,000 members, and a live upgrade.

## Changed tests

| test | verdict |
| --- | --- |
| `only_an_old_journal_causes_evidence_and_only_while_its_height_is_open` | As strict: it still expects exactly one offender, and adds the lost journal as a case without evidence. It waits only for the first evidence, so member 4 precedes member 5 |
| `restores_any_damaged_entry_after_a_power_loss_during_the_next_commit` | Stricter: five blocks, among them the earlier one |
| `node_takes_only_loopback_addresses_for_operators` | Stricter |
| The proof tests and the fuzz target of evidence | As strict for the proof. They pass the genesis, so nothing fuzzes the decoding of `chain_binding` |
| The reproduction of the evidence of another chain | Only its source of a double vote changed |
| The simulator's `check_catch_up`, the live upgrade and the interrupted ceremonies | Only additions |

## Promises

One is narrower. The margin was to fall a round trip after a process stops. That now holds for a signal or an upgrade, and for a crash only while its stream is open.
[The entry](../bugs/140-margin-counts-who-cannot-sign.md) gives the reason, but it is a known issue and no fix.
