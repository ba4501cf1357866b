# After a restart, holes of the newest epoch are fetched one page at a time

**Found by** a model testing the concurrent repair of 753ec6a, on real processes.

**Symptom.** Three of four members run, with round trips of 200 ms. One finds 20 corrupt records, 140 heights apart, and restarts before
their repair. Finality stops for 6.5 s in two runs of two, for 14.0 s on af20bb4, and for 1.0 s without holes.

**Cause.** A start lowers the final height below the lowest hole. `plan_repair` sees only holes below the final height, and
`fetch_missing` requests one page at a time.

**Fix.** The ledger lists the heights that it needs to pass the stored ones, and keeps their certificates until it reaches them. They are
requested with the pages of a repair. The same case now takes 1.3 s.

Keeping the final height above the holes was rejected: after a power loss a hole may exist on every disk, and the start would drop the
journaled certificates whose receipts must be signed again.

**Test.** `twenty_distant_holes_are_repaired_in_four_round_trips_after_a_restart`, which reached height 698 of 3,000.

**Cost.** Up to about 1,000 more certificates in memory during such a repair.
