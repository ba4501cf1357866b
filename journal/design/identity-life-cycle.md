# The life cycle of identities and keys

This supersedes [signed identities](signed-identities.md), [unbound identities](unbound-identities.md),
[identity replay](identity-replay.md), [former networks](former-network-identities.md) and most of [the genesis seal](genesis-seal.md).

## The problem

Thirteen of the 32 known issues of 0.3.0 concerned identities, initial keys, the genesis seal or retirement, and each local patch had
added another. They had four causes:

1. A replayable identity named an erasable key, so the network had to remember which were spent.
2. The chain and the staker were optional, so code guessed them from clocks and the order of registrations.
3. Keys that are never erased signed the genesis decision.
4. `retired` depended on the node's history, and not on what it held.

## The rules

**M1. Every identity is bound.** The authentication key signs the committee leaf, a counter `sequence`, an optional `staker`, and either
a `genesis_hash` or, for a founder, a `launch_key`. An identity is *bound* to a chain if it names its genesis hash, or if the genesis file
lists exactly that identity and its hash covers the signed fields (versions 2 and 3).

**M2. There is no identity table.** A roster has the size of the preceding committee, and replaces at most a tenth of it. A member that
keeps its keys and address needs only its leaf. A joiner or a new address needs a bound identity. Nothing else is read. The chain orders
identities by `sequence`, and counts only the stake of the signed `staker`.

**M3. There is no initial or inherited key.** An Open has a fresh, registered key for at least `q` receivers. It has the *authentication
key* of every other receiver, whether that joins or stays. A fresh key serves one sharing, and is erased with it.

**M4. A local floor keeps S13.** The floor is a log position, stored among the secrets and lost with them.

- (a) The authentication key decrypts only ceremonies at or above the floor, and none without one.
- (b) `keygen` gives new keys the floor 0, in a file that the first start consumes. It never does so for used keys.
- (c) A node without a floor stores one once it may serve `latest` (P5): its recovery has ended on the committee of the height after
  the highest certified one, and that certified height is final. A node without a share does not count itself in a recovery, so this takes
  `q` *other* share holders. The floor is the ceremony of the final sharing, or 0 if no height is final.
- (d) The floor rises to the ceremony of the final sharing, durably, before any secret is erased.
- (e) A disk of an earlier version has no stored floor. It has the lowest that its secrets imply: the ceremony of a share, or the
  log of an initial key's first epoch.
- (f) A node without a floor is not ready (S15).

**M5. A launch key signs the genesis decisions.** Genesis version 3 lists one erasable BLS key per founder, with a proof of possession.
*Commits* in log 0 are signed and verified under those keys; a decision is a commit quorum, so nothing else needs them. A founder signs in
log 0 only with its launch key and without an anchor. It erases the key once its durable log has left log 0. Every node stores that seal
([at first, only founders did](../reviews/identities-on-processes.md)), and only a founder without an anchor takes the group key from it. Any other node needs an anchor to start, and so does every node of a genesis of version 1
or 2, unless it is started with `--finish-genesis`.

**M6. Deletion depends on the present.** `can_delete_data` holds when recovery has ended; no open committee, running ceremony or known
roster lists the node; it holds no share, decryption key, seed or launch key; and `q` members of the final height's committee claim a
share and the history (S12).

## Migration

- An Open of the new format has its own tag, and names no table. An Open of 0.3.0 that is locked, decided or running at the upgrade still
  finishes, with the keys that it names. Its table is no longer fetched.
- An identity of 0.3.0 is bound if it names this genesis, or the genesis lists it. Its range of epochs is ignored.
- An initial key is erased once a height is final under a sharing of the new format.
- The data directory has version 5, so that 0.3.0 refuses it instead of calling a floor a malformed secret.
- A member that a chain of 0.1 seated has no proof that it owns its authentication key. If it copied another's, that member can decrypt its
  share, as if it had disclosed it. This stays within the `2 f` of M3.
- 0.3.0 was upgraded live at five heights around a handoff, each with nobody, a member or the joiner absent (`live_upgrade.rs`).

## What the model checker changed

The rules were first argued in a design study. `pelagic-model` refuted two of them before any code was written.

**The floor was written too early.** The study wrote it "when its recovery ends on `q` other share holders". A recovery can end in an epoch
that is long over: its handoff height is certified, but 134 correct members, 40 of them leavers, have never seen the seal. A member of the
*next* epoch that has retired and deleted its data gets a floor from them, learns the seal, decrypts its old share, counts itself in the
next poll, and signs a second seal with 133 dishonest and 133 lagging members. `--without floor-after-catch-up retirement breadth-first`
prints that path. P5 already has the missing condition, so (c) reuses it. That also makes the floor independent of whether the journal has
stored the locks that the recovery found.

**Inheritance and authentication keys must not be combined.** The study used the authentication key only for joiners and founders, and
kept inheritance for absent members that stay. Then one sharing has three groups: `f` dishonest members, `f` whose authentication keys
decrypt it forever, and `f` whose fresh keys outlive it, because they were absent from the next ceremony. An adversary that corrupts `f`
members per epoch collects `3 f` shares in three epochs. The `Erasure` invariant failed after six log entries
(`--without single-use-key ceremony`). Without inheritance, at most `2 f` shares of a superseded sharing exist anywhere. It also deletes
the inherited key's readiness condition, and a member that loses its disk while it is absent needs no refresh.

## The price

- The `identity.json` of a member that was absent from a ceremony decrypts its share of that sharing forever. All such files and `f`
  dishonest members together yield at most `2 f` shares of one sharing. In 0.3.0, the same `2 f` were exposed only until the absent members
  had returned.
- `q` chain nodes can restore an older signed address. They could already evict its owner.
- A former member that is seated while it has no floor counts among the `f` faulty members until it has caught up once.
- Signing and decrypting with one key has no proof of composition. Fresh keys already did both.

## Rejected

| option | why |
| --- | --- |
| Seat an absent joiner without a share | A proposer omits 40 registrations, and 133 members vanish. The remaining 227 shares can neither refresh nor recover one. |
| Require every joiner's registration | One joiner blocks all churn (P8). |
| Keep a leaver for each missing joiner | The mix of two valid committees can have 153 dishonest members. |
| Drop the seats | `f` falls to 119. |
| Launch keys for every statement of log 0 | Tickets, acknowledgements and evidence would need a second key set, and gain nothing. |
| Require `--founder` and a staker option of every `keygen` | It breaks each launch script of 0.3.0. An identity without a staker is never elected, so the default is safe. |

## What stays open

Two known issues became a reported condition, `anchor_required`: a lost seal cannot be recreated, and a founder without the group key cannot
verify a later committee's upgrade. "A lost first sharing" stays: `absent_indices` comes from that sharing's Open, and a node cannot tell a
sharing without a copy from one that it has not fetched yet, so any fallback would make rosters differ.
