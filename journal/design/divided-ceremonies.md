# Dividing a ceremony's completions

## Problem

With a third absent, every member downloaded every encryption: 47 MB at 400 members, and 300 MB at 1,000, of which it kept 266 in memory. It verified only half, and needed the others to
derive and keep the bundles. On 24 hosts, a handoff of 400 with a lead of 70 s ran every host's tunnel at 80 to 95%.

## Options

| option | MB at 1,000, computed | verdict |
| --- | --- | --- |
| `f + 1` verifiers per proof, with erasure-coded bundles | 168 | Not built. It needs a commitment in each completion, a Merkle path per record, and a decoder in both recovery and restoration. With `q - f - n / 10` fragments it tolerates no more losses than the next row. |
| **`f + 2` members that stay keep each of eight parts** | **mean 168 to 185; at most 201** | Built, as [K12](../../docs/protocol/ceremonies.md#k12-divide). |
| Parts by receiver, each with its own proof | 173 with two parts | Each further part adds 17 kB per completion, and two are too coarse once leavers count. |
| One joint proof for the sum of all ciphertexts | about 35 | The rejection sampling of 667 provers never succeeds together, and wider masks make chunks undecryptable. |
| Fewer dealers for each absent receiver | any | Fewer than `q` would learn that share, and so lower the threshold. |
| Chunks of 32 bits | 192 | An oversized chunk could no longer be found. |

**Why no erasure code is needed.** [The first estimate](aggregated-check.md#not-built) added `n / 10` holders for churn, and feared two copies instead of 233. But the Open names the leavers, so they simply skip. And a
bundle matters only while `q` shares can still exist. If `f + 1` receivers have lost their disks, the key is lost with or without it. So `f + 1` holders that stay suffice, and one more covers a corrupt file.
The holders follow from the Open's hash, so against members that were corrupted earlier, about two thirds of them are correct.

**What is lost.** With `f` dishonest holders that answer probes, a returning member must find one of two correct ones among all peers, [by a wider search](#damage-and-rare-holders). An archive without `retain_transcripts` has only its parts.

## The digests

A transcript commits to each bundle, so someone must know the digests of all parts.

| source | verdict |
| --- | --- |
| The first proposers download everything | The ceremony takes as long as before, and meanwhile every other member's turn comes. |
| A hash per record in each announcement | 7 MB more, and a new format of completion and bundle. |
| A holder confirms the proposer's dealers | With more than `q` completions, members select different ones. |
| **A holder sends its own dealers and digests, and the proposer fills up** | One false answer costs the proposer the other parts, which is what it downloaded before. |

A first sketch concatenated the parts' digests. Two drafts that split one list differently would then yield one entry, and a false digest on the boundary would have no verifier. So the transcript encodes each part.

## Memory

Five parts still have 166 MB, beside 50 MB of dealings. Completions beyond 64 MiB go to blobs, and are read twice, one part at a time. Without parts, each pass over the receivers would have read all of them.

The model was written after the code, from the argument above, and found nothing.

## Results

Each figure is one run with a third absent. The runs on 24 hosts also had a brake that was [removed afterward](ceremony-pacing.md#the-latency-as-a-signal).

| setting | before | divided |
| --- | --- | --- |
| Simulated, 72 members without churn: completions downloaded | 2,256, computed | 1,202 |
| 400 members at 100 ms on 24 hosts, with a lead of 170 s: MB received per validator | 47, in an earlier run | 28.0; the handoff took 101 s, at 369 / 599 / 892 ms |
| 1,000 members at 200 ms there, with a lead of 600 s: MB of the ceremony's messages per process | 300, computed | 170; about 183 without the joiners |
| The same: peak memory | over 300 MiB, computed | 216 MiB |

So the target of 170 MB is met only as a mean over all processes. The handoff of 1,000 carried over during its endorsements, since that brake had stretched its downloads to the deadline.

In the simulated run, the draft added about 3 s. No endorser can build it any more, so all download it, at first from one proposer.

**Not measured.** `oversized-chunks` with 400 members on one machine of 32 cores without IFMA did not end within 290 s, neither before nor after this change. Both runs kept about 25 cores busy.

## Damage and rare holders

**A damaged blob stopped the node.** The job now returns the hashes of all damaged completions, which become missing and are downloaded again. The first version found the damage while it wrote
the endorsement file, once per part, and R4's check of stored sharings failed. That truncated file could also have replaced the intact one of an earlier process. So all blobs are read once more before the write.

**P7 and P8, by reading.** A quorum's endorsers include `f + 2` holders of each part that stay, and each has stored it before it signed.

| case | holders left |
| --- | --- |
| `f` dishonest or without their disks, and one corrupt file | one; R6 then restores the second copy |
| any `q` correct members reachable | two |
| a holder without its endorsement file | it restores every part before it is ready (R5, S15) |
| `f` faulty holders, and the same bundle corrupt at both others within one scrub | **none** |

So the promises hold as stated, with one corrupt file, as in the smallest undivided committees. The margin beyond that is smaller: 400 undivided members have 94 correct holders. The last row needs
faults that are chosen after the Open. Members that were dishonest before it are about half of the holders at most. P8 does not depend on holders, since a proposer downloads every part in the end.

**Finding two holders was too slow,** and needed no liar: pausing 133 holders of one part suffices. Each two refusals of a bundle now add a source. Eight bundles with two holders each among 400 members, in the downloader's unit test:

| | three sources per attempt | now |
| --- | --- | --- |
| the others refuse | 260 s | 7.9 s |
| 133 of them answer only probes | not run | 30 s |

Asking only the members that do not skip the part was not built. It needs the old committee, and does not help against `f` liars among them.

**The target of 170 MB is out of this format's reach.** With 667 present, the dealings have 34.7 MB. Each of 266 MB of completions needs 335 holders among the 600 that stay, which is 148 MB each.
Only leavers or joiners as holders would lower that: the first leave, and the second do not endorse.
