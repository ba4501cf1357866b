# Moving and decommissioning a validator

## Problem

A move was a disk loss followed by manual shredding: the member counted as faulty until a refresh, lost its votes, and nothing kept the old host from starting again.

## Options

| option | result |
| --- | --- |
| Fence and erase the old host, and let the new one recover | No secret travels. Rejected: each move spends one of the `f` faults and a refresh, and downloads the whole history. |
| Export an archive, and import it | Rejected: the archive is a copy of the share that nothing erases, and can be imported twice. |
| Stream to a command, which must confirm | Chosen. The receiver's first line comes before anything changes, so a wrong command or an unfit host costs nothing. Its second comes after its syncs. |

The fence is a file in the data directory, and not a request to the chain API, because a chain node's token must not be able to erase a validator. The node polls it each second.

A tar stream that ends between two entries looks complete, so the last entry is a marker.

The old host does not add the moved secrets to its list of erased ones. A validator that moved back within the epoch would otherwise erase its live share at the start.

A lost confirmation leaves the old host fenced with its data, and the new one usable. The sender cannot tell that from a failed copy, so it never unfences itself. [A repeated command](../bugs/migration-erased-what-was-needed.md) can tell.

[Later bugs](erasing-commands.md) changed who lists a secret, and who chooses the `transfer_id`.

## Not built

The history is copied while the validator is down. Copying it beforehand would shorten that for a large one.
