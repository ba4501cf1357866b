# Making a restored data directory harmless

## Problem

An archive of `data/` revives erased shares (bug 103). Any remedy needs state outside that directory, and must not make the loss of
the group key likelier: that loss is final, and takes only `f + 1` members at once.

## Encrypting each secret with an erasable key

The key would live beside `identity_file`, the only other directory that a node knows. A missing key would count as a lost share.

| case | result |
| --- | --- |
| Crash atomicity, and migration of every released format | Solvable: write the key before its secret, erase it first, and convert each file with one rename |
| The package and its systemd unit | `/var/lib/pelagic` holds both the key and `data/`, so a backup of that directory or a snapshot gains nothing |
| A read-only configuration directory | No place for the key. The node must refuse a setup that works today, or fall back to plain secrets |
| A container with `data/` on a volume, and the identity copied into an ephemeral directory | Every replacement of the container loses the share. Refusing tmpfs and overlayfs misses a bind mount that is discarded |
| Restoring the configuration directory from its backup, or replacing a host and reattaching its data volume | The share is lost, where today it survives |
| Moving a stopped node by copying `data/` and the five documented files | The share is lost, where today it survives |

The last row cannot be engineered away. Such a copy is the archive that must be harmless, only started earlier, and a node cannot
know how old it is. Encrypting only where both directories share a mount avoids the container's case, but not this one.

**The counterexample, on real processes.** Two of four validators were stopped and started again as after such a move. With their
secrets, the chain went from height 20 to 50. With the secrets removed, which is what a missing key amounts to, it stayed at height 20
for the 60 s of the run, with `no_quorum`: two shares cannot refresh. Once the old hosts are deleted, the group key is gone. At 400
members, that takes 134 moves before a refresh, as in one provider's migration. The bug takes 267 leaked archives.

So encryption was not built.

## Listing the erased secrets

The opposite polarity has no such risk: the outside file says what is dead, and nothing depends on its presence.

| case | result |
| --- | --- |
| The file is missing, corrupt, older, or on a read-only or ephemeral directory | As before the fix. A failed write warns, and the erasure proceeds |
| A move, a restore of the configuration, a new host, a migration | No effect: no format of `data/` changes |
| A crash | The digest is durable before the erasure starts, so the next start completes it |
| A name is used again | The digest covers the content |
| The same secret is stored again, as a test network's initial key is | Its digest is removed first |
| A restored secret is listed | It is erased. The node had already erased it under S10, and is unready until it has a current share |

It stops an operator's restore or rollback of `data/` from signing, which is how both scripts forked the chain. It does not protect an
archive from a thief, which encryption would have done if the key had stayed out of it.
