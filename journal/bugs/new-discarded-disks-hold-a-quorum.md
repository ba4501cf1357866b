# Disks that were replaced in turn held the group secret

**Found by** two models that read [the repair of a share](../design/share-repair.md), and shown on processes. No release had it.

**Symptom.** Three of four members replace their disks in turn after the seal, each once all are ready. After 19 s, the discarded disks interpolate both live polynomials. Also, a repaired member that restarted never asked for its refresh,
so its discarded share stayed valid for the next epoch.

**Cause.** A repair keeps the sharing, and ends the member's fault. Before, a sharing had at most `f` lost disks and dishonest members in total. Only the process's memory recorded a repair.

| option | result |
| --- | --- |
| Each helper counts its receivers | Quorums of helpers differ, so a limit of `k` admits almost `2 k`, and a repaired helper has lost its count. It needs a stored format. |
| The log decides each repair | The seal has ended the log. |
| **A member helps only while it holds the fresh key that the sharing's Open names** | Chosen. S10 keeps that key as long as the share, and a lost disk takes it along. |

**The bound.** The repaired member that lost its disk last has needed `q` helpers. No other repaired member and no unregistered receiver was among them, so those groups together are at most `f`. With the `f` faulty members, discarded disks and
identity files hold at most `2 f` shares, as before, [apart from lagging members](new-lagging-disk-completes-a-quorum.md). The design models still allow every repair, which covers this rule's runs; they do not count discarded disks. A member with a share and without its registered key also asks for the refresh.

That concerns an attacker that reads files. One that *uses* `q` identities on the network gets the secret through repairs, and always could by deciding an Open with keys of its own. No count at the helpers stops it, since it plays each helper whose share it knows.

**Cost.** A further loss in the lead waits for the next epoch, which is a known issue again; with `f` receivers absent from the ceremony, that is the first loss. Where epochs are shorter than a ceremony, R7's deferral had to return.
A member that may not help says so, since finding each by a timeout would take about six attempts among 400.

**Tests.** `at_most_f_members_of_a_sharing_are_repaired`, `refresh_supersedes_the_repaired_share_of_the_next_epoch_even_after_a_restart` and `share_beyond_f_losses_is_replaced_in_epochs_that_are_shorter_than_a_ceremony`.
Two tests that wiped more than `f` members of a sharing now have 13 and 7 members instead of four.
