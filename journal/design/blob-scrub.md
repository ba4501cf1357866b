# The scrub of logs, objects and bundles

## Problem

A blob was verified only when something read it. Most are read only when an absent member returns, so their copies could decay one
at a time ([the bug](../bugs/005-latent-blob-corruption.md)). The security page had excluded that case instead.

## Options

| option | result |
| --- | --- |
| Let each reader report what it finds corrupt | Not built. It repairs the APIs' files, but nothing reads a bundle or a sealed log. |
| Verify the checksum of every blob in the directory | Not built. It misses a deleted file, and says nothing about what to fetch, or how urgently. |
| Follow the references from each log | Chosen. A log names its committee, sharing and entries; those name rosters, identity tables, Opens and source sharings. |

The logs from that of the final height on are *live*. They stay in memory, and are rewritten from there. An object comes from memory or,
by its hash, from any peer. The sweep of R5 and the search for the genesis seal repeat at the same interval of 20 s.

Each pass also takes four logs of ended epochs, so a year of 6-hour epochs takes two hours. A corrupt one is rebuilt from its decisions,
which are verified under the committee of the epoch's first certificate. It is written only once it ends in a seal, so neither a
partition nor a dishonest peer can shorten it. No current member may have followed that epoch, so this does not affect readiness.

## Decisions without a quorum

A recovering node fetched decisions only from a committee that had answered its poll, because the keys of a committee that is gone
could sign anything. That left a corrupt log unrepaired in a stall. A position below the checkpoint is now fetched at once. A false
decision for it needs the vote keys of `q` members, and the same files hold the transport keys with which those answer a poll.

## Wrong guesses

The first version read through the page cache, which a file that is read every 20 s never leaves. A model working on the storage noticed
that. Every read of a blob now evicts it first, which `reads_reach_the_disk` checks.

The periodic sweep of the bundles first ran in the queue of the ceremonies' arithmetic, like the other sweeps. Eleven simulator tests
then exceeded R4's bound on that queue's jobs. It now runs in the storage queue, and the bound is unchanged.

## Cost

By calculation, each pass reads and hashes up to 57 MB of bundles per live sharing with 133 of 400 members absent, and none if all
took part. Complaints, retained dealings and evidence are one validator's own observations, which no peer can supply.
