# Wrapping keys outside the disk

## Problem

An archive of a whole host revives erased shares, and a thief needs only the archive. [The earlier attempt](restored-secrets.md) kept
the key on the same disk, and gained nothing.

## Why it is off by default

The shares no longer move with `data/`. If `f + 1` members move hosts or lose their TPMs before a refresh, the group key is lost for
good, while the attack needs `q` archives. Many hosts also have no TPM, or a virtual one that their snapshots include.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Interface | A TPM library; a command | A command: it also serves a KMS, and links no foreign cryptography |
| In the TPM | A sealed object; an NV index | An NV index. A sealed object lies on the disk, so an archive has it |
| Key id | Random, stored in the file; derived from the validator and the secret's name | Derived. With a random id, each crash between the creation and the file leaks a scarce index, and a lost disk's keys cannot be found |
| A file without its key | Delete it; refuse to start; skip it | Skip it. The TPM may only be the wrong one, and a rolled-back node must recover by itself |
| A key without its file | Destroy it at the start; at the next erasure of a share | The erasure. A start on an unmounted volume would destroy the live share's key |
| A full or failing TPM | Store in plain; stop | Stop after three attempts, as for a full disk. The scrub only warns, since memory may hold the last copy |
| Conversion | Replace the file; a second name | A second name. One form is then readable at every moment, and needs no marker |

The node reads each new key back, and lists the keys after each destruction. A command that exits with 0 and does nothing would
otherwise lose a share, or fake an erasure.

## Cost

Each call reads every index of the range. With swtpm on a shared machine, `list` took 0.08 to 0.11 s with 4 keys, and 0.8 to 1.1 s
with 40. A first version also read each index's attributes, and took 0.2 s with 4. A new secret takes three calls, and an erasure two or
three, on a job's thread. No physical TPM was measured.

## The two limits that remain

`docs/security.md` states them. Checking the argument about corrections showed a gap. It assumed that `f + 1` correct members have
signed the mistake, while the expected-failure test corrects it before anyone signs. Three runs close most of it. Split `3f + 1`
members into `X`, which is one, and `A`, `B` and `C` of `f` each. `A` is silent, `X` says that it has signed, and `B` and `C` that they have not.

1. `B` lies, and holds a certificate from `X`, `A` and itself. P1 forbids the correction.
2. `A` has crashed, and the others are correct. P6 requires a block, and `X` and `C` see run 1. So it is the mistake.
3. `X` lies, and `A` is slow. `B` and `C` see run 2. The mistake wins, though no correct member had signed it.

The test's own run, in which nobody claims a signature, is not impossible. It needs the rule that
[bug 24](../bugs/024-correction-after-a-vote.md) left unbuilt.

For restored hosts, an expiry by the clock was considered. It would make a long outage lose the key, against P7, and a thief
ignores it.
