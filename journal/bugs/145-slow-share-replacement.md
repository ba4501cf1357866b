# A lost share could wait for minutes or hours

**Found by** two models that tested ceremonies and membership on processes. The first row was found while the second was being fixed.

| symptom | cause | fix |
| --- | --- | --- |
| A member that registers for a refresh and then crashes delays it by `W`, 120 s by default | Only the registrations had the short window of a refresh | The acknowledgements have it too |
| It also delays the next refresh by 60 s | That needs a final height under the new sharing, which awaited every registrant for `refresh_grace_period` | Once `q` members report the share, the sharing signs after 15 s, and alone after 30 s instead of 75 s |
| A member's third loss in an epoch waits for the handoff, up to 6 hours | Two requests per member counted | Three are served after the short gap, and later ones after the long gap of 15 minutes |
| `f` of 400 members can force 266 refreshes per epoch | Each had its own two | Repeated requests share a budget of 24, so they force at most 157 after the short gap, and 24 after the long one |
| A loss after the handoff's Open waits for the next epoch, up to 30 minutes | The seal ends the log in which a refresh would be decided | `q` members [repair](../design/share-repair.md) the share. They do so too after a fourth loss, and for a refresh that the handoff supersedes. That is limited to [`f` members per sharing](new-discarded-disks-hold-a-quorum.md) |

[The design](../design/refresh-gap.md#repeated-requests) has the trade-offs, and the first attempt at the last row. [A second one](../design/ceremonies-across-the-seal.md) holds in the design model, and is not built.

**Cost.** Twelve dishonest members can spend the shared budget. A member's second loss in that epoch is then repaired, and its refresh waits up to 15 minutes.
A receiver that is silent for 10 s during a refresh gets an encryption. One that needs over 15 s to decrypt its share is missing from the margin for the rest of that time; the slowest measured decryption takes 3.7 s at 400 members.

**Tests.** In the simulator's `safety/refreshes.rs`: `registrant_that_crashes_delays_neither_this_repair_nor_the_next_beyond_a_minute`, `successive_disk_losses_are_each_repaired_within_a_minute` and
`fourth_loss_of_one_member_is_repaired_at_once_and_refreshed_after_the_long_gap`. The unit tests of `refreshes.rs` count the requests of 133 members. For the last row: `disk_loss_after_the_seal_is_repaired_within_a_minute`, both files `share_repairs.rs`, and `repairs.rs` of `pelagic-dkg`.
