# A replaced staker kept a leaver elected, and a trial chain's staker moved a member

- **Found by** a model testing the adapter's election, on real processes.
- **Symptom.** Staker A is replaced by B before the genesis. B deregisters, A registers the older identity, and the leaver keeps its seat.
  With a later identity that was signed for a trial chain, A changed a staying member's address.
- **Cause.** An identity that names no chain excluded no other staker, and the adapter could not tell which of them this chain had adopted.
- **Fix.** The candidate check tells, by `has_first_staker`, with which staker the keys entered the chain. That staker excludes those of earlier
  identities. While it has a registration, another staker's identity counts only as stake.
- **Failed attempt.** The first version trusted the newest sealed identity. A tester had a trial chain's address sealed while the owner had no registration,
  and that staker then evicted the member. It also missed a staker that had registered an earlier identity than the genesis lists.
  `first_staker_is_that_of_the_genesis_or_of_the_first_sealed_identity` covers both.
- **Tests.** `ethereum/live-test/stakers.test.ts` shows both on real validators. "counts no stake of a staker that was replaced ..." and
  "keeps a member's address despite ..." are in `ethereum/test/roster-submitter.test.ts`.
- **Cost.** An owner who moves to another account and address without the genesis file must deregister the former account before the
  address changes. Old and new versions compute different rosters in these cases, so operators upgrade within one epoch.

[unbound-identities.md](../design/unbound-identities.md) has the options, and the cases that stay open.

## Stakers A, B and A again

A model testing the fix had A register its first identity, while the genesis listed the third. B's identity then counted as later, and kept a leaver. The
candidate check now gives `genesis_sequence`, with which the adapter compares. The test is "counts no stake of a staker between two identities ...".
