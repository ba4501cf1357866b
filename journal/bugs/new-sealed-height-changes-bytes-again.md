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

## The last cases

Two ways remained: every peer has a hole in the same chunk, or another seal, or the own seal is corrupt too; and a start without the highest records. In both the ledger needs some certificate, and the served variant may be on no disk.

| option | verdict |
| --- | --- |
| Compare single certificates with their digests in the ledger | Argued. It still needs a last resort. |
| Store any variant, and answer 503 for it everywhere | Argued. It ends every stream of that server at that height for good. |
| Mark the entry in `digests-v1.bin` | Argued. Each read of the record would verify signatures, and a range could not know its end in advance. |
| **Store it as a substitute, and withhold it only from `immutable` responses** | Built. |

Every insertion now passes one comparison in `History::insert`. If a height of an ended epoch gets other bytes, its earlier digest first goes to `originals-v1.bin`. Its URL and its round answer 503, and a range ends before it.
Streams, `latest` and peers get the substitute. It is replaced once the file of variants has the original: at once if that was not the sealed one, and otherwise after the scrub has found the chunk changed, and the seal is copied again.

**Cost.** One synced file per batch with a substitute. The 503 can last a pass of the scrub, up to a day, and for good if no seal or stored variant has the original. A lost `digests-v1.bin` or `originals-v1.bin` loses the protection.

**Tests.** `immutable_urls_answer_503_for_a_sealed_height_that_a_repair_has_changed`, `substitute_is_withheld_across_restarts_until_the_seal_supplies_its_original` and `stored_variant_replaces_a_substitute_without_any_peer`.
They replace the simulator's two expected failures, which compared the records of a model disk that has neither digests nor a client API.
Those supply the seal by hand, and the simulator's successors accept any variant. So `validator_withholds_a_substitute_until_its_peers_have_supplied_the_original` covers the download from peers, on four processes. It fails if `restore_originals` is disabled.

On seven processes, a validator started without its seals and its highest records. The earlier build served other bytes at its first such start. This one answered 503 or the same bytes in 8 of 8, and the same bytes within 1.1 s.
