# Views that cannot finish

## Problem

The independent check (`independent-check.md`) ran exactly `q` validators with forks and restarts, and found heights of 3 to
15 s. No committed scenario combined those faults.

With `f` members down, one vote for another block leaves no quorum, and no proof that none is possible. One validator that
abstains after a restart has the same effect; that case came with vote reservations. Either waited for the view timer. The
timer scales with the heights in flight, which the stall multiplies, and with the slack, which each slow height raises.

## Options

| option | verdict |
| --- | --- |
| A shorter timer for view 0 | Every collector failure would also cost a view change. |
| Do not raise the slack for heights past view 0 | On a machine so slow that every height times out, it would never rise. |
| The primary ends the view once it has heard `q` members without a quorum | Chosen. It needs no new message: validators join the primary's own timeout. |

Only the last was built. A dishonest primary can now end views 0 and 1 at will. It could already do so by staying silent, and slow
heights or a timeout of view 1 demote it.

## Result

The slowest height of the check's scenarios, from the quorum's return, with 7 to 16 validators and 200 ms rounds:

| scenario | before | with the primary's timeout | with the three changes below too |
| --- | --- | --- | --- |
| exactly `q`, restarts | 3.5 s | 1.8 s | 0.8 s |
| the same with 30% forks | 13.6 s | 2.0 s | 0.6, 0.9 s |
| the same with 50-height epochs | 13.0 s | 2.5 s | 1.0, 1.1, **3.3 s** |
| all restart and only `q` return, with forks | 14.8 s | 0.7 s | 0.8 s |

- The wait before ending view 0 ignores the grown slack.
- A validator votes in view 1 without a proposal only after a restart of the committee. Alone, that vote split view 1 too.
- The second half of a recovery poll waited 0.7 s, or twice that, whatever the committee's size. It now scales with the size.

## Limit

In the 3.3 s run, two epochs' first heights waited for a CarryOver whose log view failed, because members were killed while it was
being decided. A log view ends only by its timer: voters legitimately take seconds to check an entry, so `f` dishonest timeouts
could otherwise end every view. A CarryOver is due 2 heights before the boundary of so short an epoch, and 225 by default.

[carry-over-latency.md](carry-over-latency.md) removes that limit.
