# A false or missing genesis seal (partly open)

**Found by** a model that reproduced the known safety limits on real processes.

**A false seal.** `q` retired members repeated the genesis, and served its seal. [They no longer
can](026-retired-members-repeat-genesis.md) with this program. Whoever holds their vote keys can still sign one.

No check of the present messages can refuse it. A node without an anchor trusts only the genesis file. Its only erasable keys are the initial
keys, which sign nothing after the identity, and decrypt only for an absent member. Every other message of a genesis is authenticated by a key in
`identity.json`, or by a fresh key that one of those has signed. So `q` such files suffice to run a second genesis, whose messages
have the same distribution as the first one's, and any number of epochs after it.

| option | result |
| --- | --- |
| Take no seal without an anchor | Built. Five of the simulator's tests fail: in two, `q` correct members never end the genesis, and in three, a member that missed it never joins. By reading it does not even help, since the same keys can answer the node's poll and decide its genesis log. |
| Also require a final certificate under that key | The forger holds the whole false key. |
| Require `q` answers with the same key | The forger holds `q` transport keys. |
| Stop on seeing two seals | A node that hears only the forger sees one. And the leaked keys could then stop every correct node. |
| Sign the seal with `q` initial keys too | It would work once those are erased, for new chains only. It needs a further message and seal format, and members must keep those keys until it is signed. Not built. |

**Second attempt: fewer nodes trust a seal.** A joiner, a returning member and a member with a new disk also took the key from a seal if their
operator had omitted `anchor.json`, at any age of the chain. None of them can take part in the genesis, so each now refuses to start without
that file. `node_that_takes_no_part_in_the_genesis_does_not_start_without_an_anchor` shows it. A member that loses its disk during the genesis now
needs the anchor too.

That leaves at most `f` genesis members that have never seen the genesis end, and the members of a genesis file of 0.1, which lists no initial keys.
Their disks equal those of a first start, so they cannot refuse.

| further option | result |
| --- | --- |
| Refuse after a deadline, or an age of the genesis file | A launch may be late, a copy has a new date, and keys can leak at any time before. |
| Compare with the chain node's height | A chain may attach to a running one, or have a backlog at its genesis. |
| Let peers prove that they hold their initial keys | The real members have erased theirs, so the real chain would fail too. |
| Let `f + 1` initial keys attest the decided key | A deceived member would attest the false one. It takes `q`, before anyone adopts the key, which is a third phase of the genesis. |

**A missing seal.** A chain of 0.2 whose genesis members have left may have no copy. No fix exists: nothing else links the genesis
file to the group key, so a forged chain would look the same. The operator must supply the anchor.

**Tests.** `member_without_an_anchor_refuses_a_seal_from_leaked_vote_keys` in the simulator's `protocol/group_key.rs`, and the script of the lost
genesis seal in `known-issues/`, are expected to fail.
