# Searching successive disk losses

## Problem

The simulator counted a lost disk as faulty for good, so no seed had more than `f` losses. The runbook allows the next one as soon as
a member is ready. Models that tested real processes found key losses there which the seeds could not reach.

## Options

| a node is correct again | result |
| --- | --- |
| by a copy of the checks of `/readyz` and of the security assumption | A prototype found two faults in 4,000 seeds. It needed an exemption from P7, and a copy can differ from the product. |
| while it reports no deficit | Not built. Every restart and Activate causes a deficit, which would exempt correct nodes from P7. |
| from its first report of no deficit after the loss | Chosen. P7 needs no exemption. |

## Results

All figures are from the model arithmetic. Failures of P7 in 600 seeds, with one part of S15 removed:

| removed | failures |
| --- | --- |
| nothing | 0 |
| `MissingCeremonyKey` and `OpenCeremony` | 19 |
| `OpenCeremony` | 3 |
| `MissingInitialKey` | 4 |
| `MissingInheritedKey` and its refresh | 7 |
| the lost registration's deficit and refresh | 3 |

Of 20,000 seeds, 19,984 passed.

- In 13, a restored member or its shadow signed again at an open height. In the traced case it had lost a vote that had no quorum, so
  no answer to its poll reported that height. A directed test got two vote quorums in one view that way, but in two schedules neither
  two certificates nor a stall.
- In one, a joiner was restored while the roster named its lost initial key. The members had just restarted. The simulator, unlike the
  node, stores no rosters, which is the likely cause.
- In two, a member never got a share. Epochs of 1.6 s and 2.6 s with the slowest message order left no time for a ceremony to end.

After those fixes, seeds 920,000 to 939,999 ran on three successive builds, the last 6,000 with [no joiner ready](../bugs/new-moved-candidate-ready.md). None failed P1, P4 or P7.

- In one, a former member [never found its membership](../bugs/new-membership-search-ends.md).
- In seven, a check inferred from the operator's stop of a retired node that it had not reported a lost key. It had. The check now reads the report, and they pass with only that change.

## Wrong guesses

Corruption under a running process first failed S6, S7 and the check of published heights. A node repeats receipts that it signed
before the corruption, and does not lower its height, so those checks now allow exactly that.

The comparison of the members' answers first included disqualifications. They differ, because a report has the complaints that its
node verified.

## The search no longer reaches a lost registration

Until 0.3.0, `check-mutations` removed all three guards of a lost registration together, and `disk-losses` found a violation of P7 within 4,000 seeds.
After [the new life cycle of keys](identity-life-cycle.md) it found none in about 100 minutes of processor time from seed 0, nor in four minutes on 16 threads from seed 4,000.
My guess, untested, is that the search relied on inheritance, which let a lost key serve several sharings.

That combined mutation is deleted, which makes the check weaker: it no longer shows that the random search can reach this fault. Each of the three
guards still has its own mutation, which directed tests catch, and those assert that no member is ready while an Open can name its lost key.
To restore it, let the attack roll a member back just after it has registered.

## The search reaches it again

The attack `stalled-ceremonies` does so, at random heights around the first Open. It is an attack of its own, so no other seed has changed.

| attack | second acknowledgement | acknowledged sub-shares | lost registration |
| --- | --- | --- | --- |
| random rollbacks while a random class of messages is dropped; a dealer that alternates | 4 of 30 | 0 of 60 | 0 of 60 |
| a backup before the stall and a rollback in it; epochs of 13 s | | 0 of 40 | 0 of 40 |
| the same with epochs of 48 s, all three mixed: **the attack** | 8 of 150 | 3 of 150 | 8 of 500 |

The guess about inheritance was not needed. A rolled-back member is ready after 16 heights and at least 6 s, so the ceremony must stall for that long, and no CarryOver may end it first. The epochs of `disk-losses` have at most 32 heights.
The equivocating dealer repeated to a restarted receiver the dealing that it had acknowledged, or announced its completion, so `AlternatingDealings` repeats the other one.
