# What `decommission` and `migrate` may erase

## Problem

Bugs 128, 129, 131 and 132 have one cause: a command acted on a claim that was stale, or about something else. The [first repair](../bugs/migration-erased-what-was-needed.md) had exempted fenced directories from the list of erased secrets, and so had missed every unfenced copy.

## Rules

1. The list of erased secrets and the vault belong to the validator. Only the protocol changes them, once a secret is obsolete. A command touches one directory's files.
2. A command erases only names that a validator creates.
3. It erases on evidence that is recent and names this directory: a quorum's answers, or a receiver that has verified its copy and has this fence's `transfer_id` and owner.

## Options

Only the chosen ones were built.

| question | option | result |
| --- | --- | --- |
| The list | The running node removes its live secrets from it | Rejected: a stopped node cannot, and a start cannot tell this from a restored backup |
| | List only if `origin-v1.json` shows an original | Rejected: after `cp -a` to a new disk, the stale directory is the original |
| | No command lists | Chosen. A share of a forcibly erased directory is then like that of a lost disk |
| Wrapping keys | Destroy them | Rejected: a copy has the same ids. A stopped live directory would lose its share |
| | A start rewraps a copy under new ids | Rejected: a copy that has not started yet still shares them |
| | Leave them, and say so | Chosen. A retired node has only the key of its floor. After `--force`, a share stays recoverable from a backup plus the vault, until the operator or the next erasure destroys its key |
| A second target | A third message, before which the receiver stays fenced | Rejected: losing it leaves no host able to run, and the first target still keeps a share |
| | The receiver names itself in the sender's fence | Chosen. A dead target needs the operator to delete the fence, which no protocol can avoid |
| Verification | Each file's own checksum | Not enough: it misses a dropped file, and the history has no cheap one |
| | A digest, read back from the disk | Chosen. It skips blocks of zeros, so holes cost nothing, and may differ between the hosts |

## Search

`relocation_search.rs` kills the sender, the receiver, and the erasure of a copy at each of their calls of `fsync`, `fdatasync`, `rename` and `unlink`. Seeded actions on three hosts follow: moves over four kinds of channel with further kills, decommissionings, abandoned moves and handoffs. After each, the share must exist, at most one host may start, and that one must have the whole list. It simulates no power loss.

It fails within a second on 0.4.0, without the refusal of a second target, and without the merge of the list. Its first long run failed once by its own fault: of two fenced senders, it tried to resume the stale one. No invariant was broken, but the trace showed that the fence's advice was unsafe for a stale sender, whose receiver has run a handoff since. The advice now requires a new host that has never run the validator. 30 seeds per step then passed.

## A list that 0.4.0 has written

A live directory whose share 0.4.0 has listed looks like a restored backup: both have a listed share and a listed floor. The start needs other evidence. Only the last option was built.

| evidence | result |
| --- | --- |
| The peers still use that sharing | Rejected: `q` restored hosts would confirm each other, which the list exists to prevent |
| `origin-v1.json` shows no copy | Rejected: a volume snapshot passes too, and a start that fails early rewrites the file |
| The journal is newer than the list | Rejected: it trusts the clock, and `cp` sets a new time |
| `--check-host` corrects the list | Rejected: the running 0.4.0 writes its entries back within 20 s. A refusal instead would miss a later `decommission` |
| `PELAGIC_ACCEPTED_CONFIG` is set | Rejected: the old binary sets it at every later start, and a crash before the correction loses it |
| `upgrade-v1.json` records the switch, and the list has no entry for it yet | Chosen |

The process that wrote that record held every secret of the directory, and the old release never opens them again. A backup with the record is younger, so only this release can have erased one of its secrets, and it adds the entry first. Both facts are durable, so a failed first start costs nothing. If the switch interrupted an erasure, the protocol repeats it.

That argument was wrong for a backup that is extracted over the directory, and for a start on another copy. [Both revived a share](../bugs/128-switch-revived-an-erased-share.md), so the record's certificate now bounds the exception, and any erasure ends it.

The first version required the record to name wire version 8. A switch from 0.3.0 on processes still lost the key, because that release records 6 and its successor's version.

## Doubt

Where the files allow both readings, as for a linked `secrets/` or a start by hand, the command [refuses](../bugs/128-doubtful-erasures.md).
