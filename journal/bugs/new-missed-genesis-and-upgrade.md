# A member that missed the genesis does not follow a later upgrade (open)

**Found by** a model running the [seeded search](../design/genesis-seal.md#across-an-upgrade). `security.md` listed it as an assumption, although OP15 and OP23 have none.

**Symptom.** Once at most `f` upgraded genesis members are left, the node keeps its wire version until its operator gives it `anchor.json`.

**Cause.** It can verify only genesis members' keys. Peers of another wire version exchange nothing but a handshake, whose certificate needs the group key.

| attempt | result |
| --- | --- |
| Without an anchor, follow one upgraded genesis member | Built. It passes the new test, and fails `node_without_the_trust_anchor_follows_two_of_four_genesis_members`: one dishonest member could move a correct one to another wire version for good. It also does nothing once every genesis member has left. |
| Put the genesis seal in the handshake | Not built. The decision signs the whole entry, and complaints can make that exceed the handshake's 2 KiB. The outdated binary decides, so it would help only from the next wire version on. |
| Follow the chain node's height | Not built. A submitted block shows neither that the height is final, nor that anyone has switched. |

With the present handshake, the node sees the same unverifiable guests whether the network has upgraded or strangers claim so. A switch is irreversible, so it waits.

**Test.** `member_that_missed_the_genesis_follows_an_upgraded_later_committee` is expected to fail. Its control has the anchor.
