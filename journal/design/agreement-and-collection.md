# Agreement and collection

## Problem

A height needs three collections among 400 validators, with untrusted collectors, forks and restarts. The control
log needs agreement too. Both had to run unchanged in a node and in a deterministic simulator.

## Decisions

**One state machine with opaque jobs.** The alternative was one effect and one input variant for each of the 15 or
so kinds of background work, which every driver would have to dispatch. A `Job` is instead a closure over `&dyn Store`
that returns a closure over the validator. A driver knows two queues and nothing about ceremonies. The cost is that
a job cannot be inspected, so dishonest validators alter messages, not jobs.

**The outbox withholds signatures.** Each signed message waits for the journal sequence number that was pending when
it was made. No call site orders a write against a send.

**The first height has one instance.** Instances are keyed by `(height, parent_hash)`. At the first height no certificate
constrains the parent, so two blocks with different parents would have been two instances, and both could have
been certified. The slot of the first height ignores the parent, and the value carries it.

**A timeout is only a request to leave the view.** The starting design forbids signing in a view after timing out.
Safety needs only "sign in the current view" and the lock, so that rule is gone. After a stall every validator has
timed out in view 0, and the returning quorum can still finish that view without a view change.

**The G2 share key travels with each partial.** The alternatives were to publish 400 G2 keys in each ceremony and check
them on every node, or to attach a DLEQ proof to each partial. 96 more bytes per partial need no state and no
work until a combination fails; only that collector then decodes the keys and ties them to the G1 public shares.

**Individual signatures are uncompressed, aggregates compressed.** Combining 267 partials and verifying took 2.48 ms
from compressed points and 1.30 ms from uncompressed ones (a loaded machine). A validator decodes one aggregate per step.

**Terms advance on `q` demotions, not `f + 1`.** `f + 1` would be safe and one round trip faster. But with 266
validators alive, terms would advance for the whole stall, and the committee would lose its well-placed collector.

**The collector order is a fixed permutation of indices.** Ranking members by a hash of their keys would let joiners
grind for consecutive terms. Reshuffling at each handoff would discard the placement every epoch. With indices the
term survives a handoff. The chain assigns the indices, so it must not let validators choose them.

## Collector placement

Nobody knows the best collector, so each validator judges the present one against its own median round trip to the
committee, plus a slack (`pace.rs`). The `q`-th smallest round trip looked like the natural yardstick, but in the
reference layout two regions hold 68% of the members and `q` is 66.75%: with 31 samples, half the validators would
estimate the far region's round trip. The median has no such edge. When no collector can meet the budget, as with 133
validators down, the slack grows by a quarter per slow collector until one fits.

A wrong guess: a 150 ms step timeout suits one machine. Right after an Open, 400 validators on 32 cores all slow down.
The first 400-process run advanced the term 8 times in 90 s without a fault, 4 of them in the 2 s after an Open, made
variants, and had a maximum latency of 1.7 s. The budget is now 75 ms per step larger while a ceremony runs.

## Quarantine

The first version lifted the quarantine whenever the collector itself had timed out, on the theory that a timeout means
"short of `q`". With 133 bad partials per round, bad ones arrive as early as good ones, so a collector with 200 good
partials and 67 quarantined ones searched them all again, missed the next timeout, and was demoted. On a machine
without IFMA that cost 19 terms in 25 s and 8.7 s of latency, and 10.8 s at an epoch boundary, which emptied the
quarantine. Since 51ef9bb a group must be short for 3 s first, the quarantine follows members into the next epoch,
and a term after short ones lasts longer. The three changes were measured only together (`testbed.md`).

Terms first doubled in length after every failed one. Thirteen silent collectors in a row then cost 48 to 86 s in
the simulator. They now double after every eight (22ed18c); that run was not repeated.

## Voting without an fsync

A commit costs about 17 ms when 400 validators share one disk (`signing-journal.md`), so the one-machine target needs fewer
than three. A validator could reserve the next height in the previous commit, vote at once, and abstain from view 0 of
a reserved height after a restart. The block's own durability would then have to wait for the lock's commit, and every
whole-cluster restart would cost a view change. With a disk per machine a commit takes 2 ms, so real deployments
would gain little. It was built later, and gained 23 ms on one machine (`certification-path.md`).
