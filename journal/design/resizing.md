# Resizing the committee

## Problem

Every roster had the genesis size, so a network that launched with 30 validators could never have 31. The certificate already carries its size, and the three verifiers read it there.

## The step

| option | result |
| --- | --- |
| Any size at once | Rejected. Recovery applies an ended epoch's decisions on `q - ceil(n / 10)` answers, which a quorum of the next committee must contain, and 267 of 400 can exclude all 30 former members. |
| At most `ceil(n / 10)` joiners, and as many leavers | Chosen. `every_step_keeps_enough_former_members_in_each_quorum` enumerates every size and step for that bound, and for a correct endorser that stays. |

`pelagic-model` has four members throughout, and so was not extended. The rules that it checks count in one committee each; the two facts above are the only ones that relate two sizes.

## Who decides

The key is as weak as its smallest sharing, so chain nodes alone must not shrink the committee. Each operator has a `committee_size_range`.

| default | result |
| --- | --- |
| The genesis size | After growth, a joiner with the default would refuse every roster of the present size, and would allow shrinking back to the launch size. |
| The sealed size | Chosen. A range that excludes the sealed size is extended to it, so changing the range never blocks the usual rosters. |

The check runs where a roster is submitted. An endorser considers only the Open of its own roster, so no second check is needed; `size_stays_while_more_than_f_operators_do_not_allow_the_change` shows that.

## The adapter's target

| option | result |
| --- | --- |
| An option of each adapter | Operators would change it in different epochs, and all churn would stop until a quorum agreed. |
| A function of the staking contract | Deployed contracts lack it, and the adapter would have to tell a revert from a faulty provider. |
| A contract of its own | Chosen. It is read at the election's height, like the registrations. |

## What assumed one size

The protocol already took `n` and `q` from the committee of each position, and needed no change. The node's diagnostics, the history's record size, the adapter, the devnet, and five
checks of the simulator did. Estimates of response sizes use the certifying committee, which is at most one step off and affects only timeouts.
