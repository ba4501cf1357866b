# A model's review of the fixes of 148 to 150

It did not write those fixes, or the one that ends a recovery that lacks only receipts. It then fixed its own finds, which nobody else has reviewed.
The machine was busy, so it judged safety, hangs and memory, and no latency.

## Finds, each on processes

- [Offers were answered without a budget](../bugs/new-offers-answered-without-budget.md).
- With its own thread for secrets, a validator whose vault fails follows the log, and `docs/secrets.md` said that it does not. The page is corrected. With the vaults of all four members failing,
  the committee carried over and kept certifying in two of five outages. In three, a handoff had been sealed, and finality waited at its height for the vaults.

## What held

| test | result |
| --- | --- |
| 79 kills of one to four of four members as an erasure began, 61 with its temporary files present; most with a power loss, 20 with a vault | Finality resumed, and each member regained its share. No erased secret returned, and at the end no superseded share, temporary file or spare wrapping key remained. |
| 12 vault outages of 20 s, or three epochs, at one to four members; some with lost keys, and 9 power losses during one | The same. |
| A catch-up of 4,000 heights beside a source that withholds, shortens, delays, repeats, corrupts or refuses pages | 10 of 10 ended within 3 s, without a gap, in at most 37 MiB. |
| 1,000 outcome requests or waits per second from one member: final heights, runs, one height 128 times, the highest height | Finality kept up, and the memory stayed below 37 MiB. |
| Bursts of 1,500 blocks at 10 ms rounds, beside a paused or cut-off member | Each drained, and the member returned within 6 s. The peak rose from 45 to 49 MiB. |
| 8 runs of the black-box check of the promises, with 4 to 7 members and 243 faults | No violation but the next one. |
| 1,000 new seeds of the model build, with the secrets always in their own queue; 200 with `--resize`, and 700 with the new end of a recovery | All passed. |

In four of those eight runs, the check of OP1 saw a relay answer `catching_up` after it had caught up. Each of these relays had logged a suspension, after which it now awaits a freshness proof by design.

By reading, the new end of a recovery does not weaken P5: `latest` still awaits the highest certified height.

## Changed tests

| test | verdict |
| --- | --- |
| `throttles_a_peer_by_its_number_of_messages` | As exact, for a burst that is now five times as long. The design and `docs/transport.md` state that cost. |
| The crash tests of the secrets | Stricter for several secrets at once. They no longer erase the higher of two alone, which takes the same code. |
| `measure_jittered_catch_up`, and the tests that moved to `pager.rs` | Unchanged limits and inputs. |
| The simulator merges the queue of secrets into that of storage in runs without stalls | **Less faithful than the node:** in those runs, no erasure overtakes a write. The 1,000 seeds above ran without that merge. |

No document narrows a promise.

## Not tested

A dishonest member's datagrams; a catch-up beyond the lead of 8,192 heights; the locks of 148, which need a slow host; an upgrade from 0.4.0; and more than seven members on processes.
