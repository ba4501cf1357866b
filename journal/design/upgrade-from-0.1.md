# Upgrading a network of 0.1

## Problem

0.2 replaces the ceremony, and the two versions cannot connect. So all validators stop at once, in any phase, and the
group key must survive. The only stored 0.1 devnet had stopped cleanly between ceremonies.

0.2 keeps no 0.1 ceremony code. It decides an entry that had a vote quorum, because that may already have been decided,
and otherwise opens a new ceremony. An Activate of 0.1 needs no further work: its voters had heard `q` receivers report
a durable share.

## Capturing the states

A 0.1 genesis of 4 validators took 137 ms from Open to Activate, and "locked on one disk" lasts a fraction of one entry.

| option | result |
| --- | --- |
| Kill on a log line | Not built: 0.1 logs decisions, not locks. |
| Patch 0.1, or export its simulator's disks | Not built: the files would not be the released binary's. |
| Pause all processes, run one for 3 ms, read the disks, and kill all when they match | Chosen. It wrote all 16 states in 68 s. |

The writer and the test share each state's predicate, so the test also checks that an archive is what its name says.
The test submits every block itself, so no deadline passes on a slow machine, and an epoch of 16 heights suffices.
With gzip, 14 archives took about 880 KiB, because its window does not span the five similar disks. With xz, 16 take 256 KiB.

Wrong guess: that a member holds each entry that it has locked. The writer met a journal of 0.1 that named an entry
without a blob.

## Findings

Every state kept its key and history. These tests, and those of forks and corrupt blobs that share their harness, found:

| finding | cause | fix |
| --- | --- | --- |
| A decryption key of 0.1 outlived two handoffs. | 0.1 made each key one ceremony ahead, as `key-LOG-NUMBER`. 0.2 used the same name, and registered the old key as fresh. | Fresh keys are `fresh-…`, and keys of 0.1 are erased. Erasing all keys above the head was rejected: a corrupt log moves the head back. |
| A conflicting certificate from a relay was ignored if its height was not in memory. | Only peers' certificates were compared with the history. | Both take the same path. |
| `/v1/epochs` answered 404 for the current epoch after its empty log was corrupted. | The preceding seal restored the state, so nothing wrote the blob before the next decision. | Startup rewrites it. |
| An endorser's corrupt bundle stayed corrupt. | Only its receiver requested a bundle. | The sweep of superseded bundles verifies the others, and fetches corrupt ones. |

Corrupt blobs of past epochs, complaints and retained transcripts are treated as missing and not fetched again. No share
depends on them, and a joiner lacks them too.
