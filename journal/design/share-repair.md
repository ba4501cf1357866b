# Repairing one share

**Problem.** From the handoff's lead on, no refresh can be decided, so a lost disk had no share for up to 30 minutes ([bug 145](../bugs/145-slow-share-replacement.md)). On 24 hosts, a handoff's Open also superseded the refresh of
133 wiped members, which then had no share for 157 s.

| option | result |
| --- | --- |
| [A refresh after the seal](ceremonies-across-the-seal.md) | Passes the model. But it changes the order of erasure, in which a mistake loses the group key, and every stored share's name. A loss needs two refreshes, and one during the handoff still waits for the seal. |
| Keep the handoff replaceable until shortly before the boundary | Only halves the time, and lets `f` members restart the handoff (P8). |
| Let the Open wait for a running refresh | Covers only the losses before the lead, and spends the lead. |
| Each member publishes its share encrypted to an identity under the group key; `q` partial signatures decrypt it | One round, and robust without an audit. But every member sends and stores `n` ciphertexts at each handoff, and a disk that is lost during the handoff has published none. |
| **`q` helpers return the share, with pairwise masks** | Chosen. No log entry, stored format or erasure rule changes, and a healthy network sends nothing. A fault in it cannot lose the key: the result is checked against the public share. Its risk is secrecy. |

## The masks

The [first sketch](refresh-gap.md#a-loss-after-the-seal) had a round of signed ephemeral keys. The helpers' shares are already a key pair each, with public keys that the transcript authenticates and that S10 erases.
Using them saves that round and all state at the helper. Authentication keys would not do: a dishonest receiver with all identity files would unmask every share.

Secrecy rests on the Diffie-Hellman key of two correct shares. With `q - 1` shares known, that amounts to computing `x²·g1` from `x·g1` and `x·g2`, and the masks are hashes of it. This was argued, not proved or audited.

Two ways to avoid the audit's disclosure fail:

- *Drop both helpers of a disputed pair.* With `f - 1` dishonest members and one lost disk, the quorum needs every correct one.
- *Drop the disputed mask.* A dishonest receiver then cuts the correct helpers into small groups, and learns each group's sum.

## When

A repair leaves the lost disk's copy valid, which a refresh does not. So the refresh stays the usual remedy, and a member that was repaired still asks for one as soon as R1 allows it.
The first version repaired any number of members, so disks that were replaced in turn [disclosed the group secret](../bugs/new-discarded-disks-hold-a-quorum.md). Now at most `f` per sharing are; with four members, a second one waits again.

The first version waited for a refresh without a limit. With 43 of 130 processes wiped on five saturated cores, they had no share for 60 s and more in both runs. Where the logs were kept, the refresh was still running when the lead began
after 36 s, and the repair took 9 to 20 s more. So a repair now also starts after 30 s without a refresh. A third run took 23 s, but its lead began before that limit.

## Model

| model | change | result |
| --- | --- | --- |
| ceremony | a member with a floor gets any live share that `q` others hold, and then counts as correct | no violation in the tests' searches, nor in all 6.8 million states of four entries with a disk loss |
| retirement | the same for a former member that has deleted its data | none in 23.0 million states. **Without the floor it forks**, although `q` helpers still take the sharing for live: they may all lag |
| recovery | a faulty member may restart empty, and gets a share as soon as it may ask | none in 1.6 million states |

## Measurements

| | 400 members | 1,000 |
| --- | --- | --- |
| a helper's answer; with commitments | 4.4; 5.5 ms | 10.6; 13.1 ms |
| the receiver's sum; its audit | 4.1 ms; 0.29 s | 10.5 ms; 1.6 s |

One run each, on a shared core with IFMA. Real processes were ready 6.1 s after a loss with 4 members, where the former build was not after 60 s. Of 64 on five cores, 21 wiped ones had their shares after 1.7 s, and
were ready 15 s later, after S15's 16 heights. In the simulator, 33 of 100 had both shares after 1.5 s. A simulation of 400 was stopped after seven minutes without a result.

3,000 seeds of `disk-losses` passed, with 11,204 requests for a repair. Of the 2,000 mixed ones, 1733 is an expected failure and did not run, and 1461 fails with the same 74 late heights without this change.

A first version answered one query per job. During a handoff each job waits behind others of up to a second, so 133 receivers could have needed minutes; that is by calculation. A job now has up to 16.

**Limit.** Dishonest helpers can take turns, each with an audit or a timeout of 4 s at 400 members. Each answer used to restart the timeout, so that one round could last 132 timeouts; it now lasts two at most. A forged summand still costs an attempt of up to four rounds, so 132 helpers that each spend one can delay a repair for about an hour, by calculation. They delay a refresh by its windows too.
