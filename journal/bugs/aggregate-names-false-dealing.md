# One aggregator could make a transcript unverifiable

## Problem

An excerpt's `dealing_hash` is its dealer's claim, and the aggregator is a dealer. So one dishonest member could name a dealing that does not exist. The sharing was sound,
but no node could write its archive, and `verify-transcript` failed for the whole epoch, even with `retain_transcripts`. In 0.3.0, every endorser held the dealings.
By the code, an archive with a slow link could also lose them without any dishonest member, since nothing waited for its downloads.

A review found it, and the behavior `forged_aggregates` reproduces it. No seed could: every dishonest dealer announced itself without a step, which ends the attempt at once.

## Options

| option | result |
| --- | --- |
| Archives fetch the named dealings from any peer | That does not help if they do not exist. |
| Only nodes with `retain_transcripts` check | The default archives stay open to the attack. |
| **Each archive derives the aggregate before it acknowledges** | Chosen. Archives already downloaded and verified those dealings. |

The ceremony now waits for the slowest of about 25 downloads instead of one. That cost has not been measured. An archive that leaves the committee acknowledges nothing, and can still miss a dealing.

## A dealer without a share

A member that loses its disk just before a handoff registers a fresh key, so the ceremony aggregates. If it is among the first `q`, everyone awaited its dealing for the whole timeout,
up to 150 s. It now falls back at once. Its registration cannot exclude it instead: `needs_share` is set only for a refresh.
