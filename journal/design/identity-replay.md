# Replay of an identity on another chain

A signed identity named no chain. Votes, registrations and handshakes do, so a replay cannot cause a wrong certificate. By
reading, it can cause a halt or a loss if an owner uses one `identity.json` on two chains. Anyone can register a copy, and the
adapter combines the highest stake on some keys with their newest identity.

- **A member** gets its address of the other chain, where every handshake fails. Two such members cannot connect to each other.
- **A joiner** is seated with an initial key that only its other node holds. If it misses the handoff it has no share, although it
  is correct. With `f` further faults before a refresh, the group key is lost.

`processes/identities.rs` submits such identities. Without the check below, they are admitted.

| option | result |
| --- | --- |
| Sign the chain into every identity | Impossible for the genesis hash, which depends on the identities. A `chain_id` needs a new argument, and disaster recovery keeps it. |
| Let the node refuse keys that another chain has used | Not built. A copy of `identity.json` has no such mark. |
| Sign the genesis hash at each `keygen --reuse-keys` | Chosen. Without a genesis file it signs zero, which only a new genesis accepts, unless no node has used the keys yet. |

The first identity of some keys names no chain. It has their lowest sequence number, so it replaces no other one. Whoever seats it on
a chain where its owner has registered nothing adds a faulty member, as with keys of its own.

A member at an unchanged address needs no valid identity, so the check does not apply to it. A genesis file can therefore list
identities that were renewed on another chain.
