# 160: discovery lost its upstreams, and anonymous nonces delayed a start

**Found by** a tester of 0.4.0.

**A partial list.** A node lists only its connected peers. The relay took a list of one URL as complete for 600 s, and had no other once that validator stopped.
An answer with fewer than 16 valid URLs is now repeated every 10 s, and at a new epoch it replaces only as many candidates as it has.
That costs under 4 KB per upstream each time; an unchanged list needs no further epoch document.

**A catch-up.** An upstream is live only once the relay holds its height, so each was dropped after 3 s with its page in flight: 72 times in 120 s, without a stored height.
An upstream that downloads missed heights is now kept, since its page has a timeout of its own. That alone would let a member that trickles its pages hold the
position, so one more is tried every 10 s, and replaces a downloading one if it becomes live.

**Nonces.** Eight requests with `hop_count=16` filled a relay's queue with roots that every upstream drops, for 30 s. Refusing hop 16 would only move the fault:
hop 15 does the same to the tier above. Instead, a request now has the lowest hop count of its roots *and* of the pending nonces, and a repeated nonce lowers that of its batch.
An honest nonce thereby gets the stuck roots their proofs in every tier. A cycle still ends: the lowest hop count in it rises whenever its batches expire.

**Tests.** `asks_again_after_a_partial_list`, `keeps_a_discovered_upstream_whose_page_outlasts_its_trial`, `nonces_near_the_hop_limit_block_no_other_in_any_tier`,
`cycle_of_queues_stops_passing_a_nonce_on`, and the unit tests of `discovery.rs`.
