# The last liveness fixes of 0.5

A model that wrote none of these changes read them, and ran unchanged processes. "Before" is c6fc7c09. No commit needs to be undone.

## A first start does not abstain (64f67ffd)

One of four members votes at a forked height, loses its disk, starts at once, and gets the other block. On 0.4.0, its peers store `double_vote` evidence.

| what the operator restores | evidence |
| --- | --- |
| The files that "Disk loss" lists | None, in 2 runs |
| The same at heights 12, 13, 14 and 25 with epochs of 12, each with and without a second restart | None, in 8 runs |
| Also a read-only `first-start.json`, as in a Kubernetes Secret | None, in 2 runs |
| Also an intact `first-start.json.tmp`, as a power loss during the erasure leaves it | None, in 1 run |
| **`hosts/ADDRESS` of `provision`, as deployment.md said** | **In 4 of 4 runs.** Before: 0 of 2. Without that copy's `first-start.json`: 0 of 2 |

**The find.** That copy has a writable `first-start.json` of new keys, so the member takes its start for the first. It affects only test networks. It is [fixed](../bugs/restored-host-votes-twice.md).

By reading only: systemd, the package and Docker erase the one writable file, and the erasure is synced before the state machine exists. `migrate` does not copy it, `keygen --reuse-keys` claims no new keys for used ones, and `provision` refuses a used directory.
The release of unsealed epochs is sound: a decided seal has another voter among the `q` members that answer, and that one keeps the head from settling below it.

## Queueing delay, regions and wide positions (0ccdec33, 11158c7e, 3cee2ca8, f95246f5)

9 of 13 members run 50 ms rounds. After the fault, the chain nodes withhold 5 s of blocks. The table has the time until the lag is below 1 s. Both builds ran at once, on shared cores. The runs marked * lack f95246f5.

| fault | before | after |
| --- | --- | --- |
| Two uplinks at 55% of 38 kB/s, behind a drop-tail queue of 180 ms; 17 runs each | Median 39 s, from 19 s; 2 over 75 s | Median 36 s, from 11 s; 2 over 75 s |
| The same at 50% | 6, 9 s | 17\*, 54\* s |
| The same at 60% | 20, 38 s | Over 75\* s |
| Two routes rise to 225 ms, with 2% loss | 10, 12, 20 s | 6\*, 12 s |
| Three sites 32 to 48 ms apart, with jitter and loss; a collector restarts | 0.9, 0.9, 1.0 s | 0.7, 1.5\* s |
| Three regions with 2% loss; eight pauses and restarts | 1.3, 1.5, 2.8 s | 0.6, 1.4 s |

**A wrong guess.** A full drop-tail queue is steady, so 0ccdec33 could take it for a route, and the few runs at 50% and 60% seemed to show that. The 34 runs of the first row show no difference.
In both builds the slowest runs tend to be those in which one member collects several steps, as in all three slow runs of that first sample. The slow drain itself is the known issue "The slowest links".

No run was aimed at saturated hosts, or had a stall long enough for the reserves. So 11158c7e, 3cee2ca8 and f95246f5 were mostly read.

## The archive download (49c9bb60)

Of 7 members, one deals bad sub-shares. Another is killed, its archive is deleted, and it starts again. `verify-transcript` then names the disqualified dealer in 2 of 2 runs. Before, it omitted that.

## Changed checks

| check | verdict | reason |
| --- | --- | --- |
| da846ac1: an erasure is required only after a sent or stored receipt | The old check was wrong | Nobody may erase for a receipt that was never combined. The three checks against an early erasure keep the earlier bound. Its mutation was not run again |
| e03278ee: a fetched decision is no new quorum | The old check was wrong | It applies the existing rule of the first sender to one recipient and one signature. As before, S5 is not checked for the node that first sends a decision in a response |
| `long_stalls.rs` | As strict | The old case stops the same members, with the same seeds and limit |
| `deep_pipelines.rs` | Stricter | An expected failure became a test. Its jitter of zero is the old default |
| `signer/tests.rs` | As strict | Only a call's arguments changed |
| Promise check: `OP1-health` after a relay's pause | **Weaker, as the product is** | The old check was right for 0.4.0. The changelog lists the new 503, a cost of the freshness proof after a pause. It is bounded only while an upstream member is undisturbed and no outage occurs |
| `OP3-unready-in-stall` after a pause of the chain | The old check was wrong | The timeout runs from the submission. It omits 4 of 605 and 3 of 175 samples in two records |
| The same after the member's own pause | The old check was wrong | It already excused single pauses for 60 s. The exemption is 7.5 s after any pause, which is wider than needed if the member had the block before. It omits 5 of 177 samples |
| `RC4-watch-lag` below the shared mark | The old check was wrong | api.md requires the watcher to refuse those heights. It omits 4 of 120 samples, and none of the gapless watcher |
