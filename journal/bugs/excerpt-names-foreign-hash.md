# One dishonest aggregator could leave every receiver without a share

**Found by** a model reviewing the [aggregated check](../design/aggregated-check.md), before any release had it.

**Cause.** The derivation of a share looked up an acknowledged sub-share by `dealing_hash` alone. That was sound while a receiver computed
each hash from a signed dealing. In an excerpt, the hash is only the dealer's claim.

**Attack.** The aggregator `d` names the hash of a correct dealer `h > d` in its own excerpts and in the aggregate. It fits the sharing, in the
exponent, to what each receiver then computes, so each stores the excerpts. It forces the fallback, in which all acknowledge the dealing of `h`.
After the Activate, every receiver finds the ciphertext of `d` first, and none derives its share. That breaks P7 with one dishonest member.

**Fix.** The lookup matches the dealer too. S9's records and the bundles already did, and nothing else reads an excerpt's hash.

**Test.** `excerpt_with_the_hash_of_another_dealing_does_not_replace_that_sub_share` fails with `InvalidShare` without the fix. It starts from
the stored records; the fitted aggregate was argued, not built.
