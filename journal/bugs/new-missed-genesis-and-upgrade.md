# A member that missed the genesis did not follow a later upgrade

**Found by** a model running the [seeded search](../design/genesis-seal.md#across-an-upgrade). `security.md` listed it as an assumption, although OP15 and OP23 have none.

**Symptom.** Once at most `f` upgraded genesis members are left, the node keeps its wire version until its operator gives it `anchor.json`.

**Cause.** It can verify only genesis members' keys. Peers of another wire version exchange nothing but a handshake, whose certificate needs the group key.

| attempt | result |
| --- | --- |
| Without an anchor, follow one upgraded genesis member | Built. It passes the new test, and fails `node_without_the_trust_anchor_follows_two_of_four_genesis_members`: one dishonest member could move a correct one to another wire version for good. It also does nothing once every genesis member has left. |
| Put the genesis seal in the handshake | Chosen. The decision signs the whole entry, and complaints can make that exceed the handshake's 2 KiB, so one message needs a higher limit. |
| Send only the start of the entry | Not built. SHA-256 needs the rest, and existing chains have signed that hash. |
| Follow the chain node's height | Not built. A submitted block shows neither that the height is final, nor that anyone has switched. |

**Fix.** An upgraded dialer sees that the listener has no group key, and appends the seal to the last message. Only such a listener accepts up to 64 KiB, and only from a higher wire version.
It verifies the founders' signature, and with that key the certificates and membership proofs, like any member that has missed handoffs. It stores nothing: the next binary fetches the seal.

**Limits.** The outdated binary decides, so this serves upgrades from 0.5 on. Only the members of a committee that lists the founder dial it, and any other founder has no seat to lose.
The simulator does not model this, and still lets the operator switch such a node.

**Cost.** Until a node has its anchor, a stranger can make each pending handshake hold 64 KiB instead of 2 KiB.

**Tests.** `founder_that_missed_the_genesis_follows_an_upgraded_later_committee` now runs nodes with real handshakes, and a seal of 52 kB. Without the seal it times out.
`seal_proves_the_anchor_only_with_the_signatures_of_the_founders` covers a forged one.
