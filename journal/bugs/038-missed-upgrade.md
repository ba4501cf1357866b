# A node that missed an upgrade counted only the members that it knew

Found by a model running the seeded search, and shown on real processes by two others.

## Symptom

A member that was down during an upgrade and two handoffs stayed `recovering`, and one crash then stopped the chain. The
joiners of `pelagic devnet --upgrade-height 40` did the same once the genesis members had left.

## Cause

Peers of another wire version serve no committee, so the node waited for `f + 1` upgraded members of one that had dissolved.

## Fix

An upgraded node appends to its handshake the Merkle path of its identity under the announced certificate's
`committee_root`. The outdated node follows `f + 1` proven members of one committee (`upgrade-switching-rule.md`). It also
counts peers that dial it, since it has far fewer than 134 seeds. The simulator's operator no longer switches a node that
has the anchor by hand.

## Test

`node_follows_two_unknown_peers_that_prove_their_membership` and
`membership_counts_once_per_owner_within_one_recent_certified_committee`.

## Cost

About 600 bytes in a handshake with an outdated peer at 400 members. While an upgrade is pending, a node verifies up to ten
guests' certificates a second. The outdated binary decides, so the fix applies to switches from wire version 5 on.
