# A sealed height still changed its bytes after the fix of 156

Its author listed four ways. The tester of that fix showed the first two on seven validator processes, and the others in tests.

| way | cause | fix | test |
| --- | --- | --- | --- |
| A start with a hole in the newest epoch; the third such start changed the bytes | The final height started below the hole, and the forward fetch takes any variant. | A sealed hole counts as lost after the start, a state that a running validator reaches too. | `start_with_a_sealed_hole_in_the_newest_epoch_restores_the_same_bytes` |
| A `history_sources` server with another seal, while the peers are paused | The copier replaced the stored seal, and the node compared no digest. | No stored seal is replaced. Another one counts as an unsealed manifest, and the node compares digests as a relay does. | `source_with_another_seal_fills_holes_and_replaces_no_stored_seal` |
| Eight refusals | A peer with a low upload rate refuses a whole chunk, although it has it. | The repair requests a difference, with zeros for the holes: 1/32 of a chunk per hole. | `repair_of_one_sealed_record_requests_no_whole_chunk` |
| A height that 0.4.0 pruned, under another seal or without its variants | Its digest has no checksum, so any seal overruled it. | The entry counts if another of its sector matches all 8 bytes, and itself at most 2. It then gets its checksum. | `height_that_release_0_4_0_has_pruned_keeps_its_bytes_under_another_seal` |

Costs: holes that only another seal covers are verified by signatures. A start repairs a sealed hole of the newest epoch at the priority of a backfill.
Garbage that covers six bytes of a 0.4.0 entry, but not its sector, makes that pruned height a 503.

## Still open

- Every peer has a hole in the same chunk, or another seal, or the own seal is corrupt too: `sealed_record_keeps_its_bytes_while_every_peer_has_a_hole_in_its_chunk`.
- A start without the highest records, in a sealed epoch: `start_without_the_highest_record_restores_its_sealed_bytes`. The final height needs a stored certificate, so it cannot pass that hole.

Two designs were argued, and not built. Comparing single certificates with their digests needs them in the ledger, and still needs a last resort, since a variant can be on no disk.
Storing any variant, and answering 503 for it, never changes bytes, but ends every range and stream of that validator at that height for good.
