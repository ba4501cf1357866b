# Failing seeds before the release of 0.4

These failed on 3c5ffbce, with the model's curve. Each passes on that commit with the fixes below. The seeds of overloads are in [their own file](full-link-restart.md).

| seed | report | trace | fix |
| --- | --- | --- | --- |
| 3006206 | S10: a share was erased too early | Node 2 combined the receipt of height 1019 under the new sharing, from its own partial and those of nodes 1 and 4. It lacked the receipt of 1018, so it had neither sent nor stored that of 1019 when it erased. The evidence was valid: a dishonest collector can show a receipt to one member too. | The checker also counts a receipt whose `q - 1` other partials were sent to the erasing node. |
| 3101565 of `disk-losses` | S5: an acknowledgement was not durable | A backup held node 1's last write. The crash then lost that write, and the rollback restored it. The next start confirmed it, but the checker had dropped it. | The checker reads the acknowledgements of a restored journal, as it already read its votes. |
| 3101688 of `disk-losses` | R4: two sharings stored after an entry without drafts | Two storage jobs for the ceremony of log 4 stalled for 1.3 s, and ended after log 5's entry. | The checker counts the files by their ceremony. |
| 3013203, and 3206858 with `--resize` | No seal 120 s after the chain stopped | **The product.** Dishonest members withheld their tallies, and an epoch of 64 heights left some of 30 members without a sample. Those with a tally refused a seal without a report for the epoch's duration, which was 128 s. | They refuse for half an epoch, so a seal precedes the next epoch's end. With 6-hour epochs the limit stays an hour. `late_tallies_still_make_a_report…` fails without that. |
| 3008598, 3012853, 3014102 | A division by zero | A dishonest member corrupted an empty answer for a chunk. | It forwards that answer. Seed 3008598 then lacked a seal after 120 s, which was **the product**: only the first peer that claimed a seal was asked, and dishonest ones claimed first. Each claim now gets a request. `false_claims_of_a_seal…` fails without that. |
| 3109322 of `disk-losses`, on 6a9505b6 | S5: an endorsement without its entry | **The product.** The blob of an endorsed Open became corrupt during a stall, and its endorser repeated the endorsement 50 s later. The scrub followed only decided entries, so in a long stall every copy of a locked Open could have decayed. | The scrub also covers the undecided entries that the member has endorsed or voted for. `endorser_replaces_a_corrupt_open…` fails without that. |

The first three have no directed test. The mutations of S5, S10 and R4 show that those checks still report real violations.

## Searches

The simulator was built with thin link-time optimization and profile-guided optimization, which halved a mixed seed's time to 0.3 core-s. `target-cpu=native` made it five times slower, with most of the time in SHA-256.

| code | mixed: seeds; failed | `disk-losses` | `--resize` |
| --- | --- | --- | --- |
| 3c5ffbce | 26,000; 20 | 6,000; 2 | 8,000; 5 |
| 6a9505b6 | 20,000; 3 | 6,000; 1 | 12,000; 0 |
| ed72e56e, the release's code: from 4000000, 4100000 and 4200000 | 20,000; 6 | 12,000; 0 | 14,000; 6 |

Every failure on the release's code is P6 or an undrained backlog under a capacity limit: the known issue of the slowest links. Those seeds were classified by their reports, and not each traced.
The 100,000 mixed seeds of earlier releases did not fit into the available processor time.
