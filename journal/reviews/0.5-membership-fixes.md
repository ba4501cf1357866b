# Review of late fixes of upgrades, the margin, repairs and migration

A model that wrote none of these read each commit, and tested it on processes. The next binary was this build with wire version 10.

| commit | tried | verdict |
| --- | --- | --- |
| 418804b0, the seal in the handshake | A founder first starts after 2 or 3 of 4 founders have left, and the committee has upgraded. It switches within 0.3 s, and stores the right anchor; without the fix it stays. 3,000 concurrent unfinished or invalid handshakes of 64 KiB raise its peak memory from 26 to 113 MB (41 MB with its own wire version), and the genesis completes in 5.9 s (5.4 s). Seven runs of live upgrades from 0.3.0 and 0.4.0 pass. | Holds. By reading, the key needs the founders' commit quorum, and is never stored. A seal of 1,000 members ran only in the commit's own test. |
| 3907a4e7, the switching rule | Early starts and an empty disk, at 7 members. | **One regression, [fixed](../bugs/new-overdue-member-ignored-upgraded-members.md).** |
| 3ad578e8, the margin | Eight pauses and stalls at 7 members, with restarts, a kill and unequal `max_block_interval_ms`. | No settled margin was too high. When five chain nodes stop, it stays 2 for up to 6.1 s, since they are not overdue earlier. |
| c0b1e887, 256 pages | 386 distant holes on 1 or 8 of 25 members, with exactly a quorum running. | Holds: 0.3 s for one member, 1.2 and 1.3 s for eight. A release build without the commit took 0.65 s. The builds differ in optimization, and loopback has no round trip to save, so neither a gain nor a cost is shown. |
| a9636dfc, zeros in `migrate` | The first block unreadable, in turn for 15 kinds of file in `blobs/` and `history/`. | Holds: each time the member became ready, served the same history, and signed in an exact quorum. |
| 07c59821, the conversion | A kill or power loss at each of 67 and 128 file operations. | Holds. |
| 2152ea26, substitutes | The finder's script, on a validator and a relay. | No height stays 503. **The bytes of an `immutable` URL changed in both runs**, as the fix records. That is a remainder of bug 156, without an expected-failure test. |
| 37e690ba, the vault's check | The finder's script. | Holds. |
| fcb5c204, the transcript | A restart at the Activate, at 7 and 64 members. | Holds. |

## Changed tests

- `only_the_first_switch_needs_prepared_share_holders_and_successors` is stricter: it has both sides of the height. It lacked the case of `f + 1` upgraded members.
- The expected failure `founder_that_missed_the_genesis_follows_an_upgraded_later_committee` became a test of nodes with real handshakes. Its former body asserts the refusal without a seal. Both are right.
- `margin_is_constant_while_the_chain_pauses_and_resumes` lost only `should_panic`. The repair's tests keep their committee of 4 and their limits. The floor's test gained an interruption.
- The fuzz target of announcements pads 4 zero bytes instead of 2, one per appended option. That is exact.
- The mutation of M4 lost only its parentheses.

## Leads, by reading

- A resumed session knows no complaints, so the archive that it downloads lacks the accused dealings. The transcript still verifies.
- `migrate` says that the validator repairs a file that was sent with zeros. Nothing restores a `transcript-`, `offense-` or `conflict-` blob.
- `migrate` compares the free space with the allocated size, but sends a damaged file with its holes filled. A full new disk would then fail each attempt, after the fence.
