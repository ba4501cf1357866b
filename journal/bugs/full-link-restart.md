# A backlog outlasts a restart of all on full links (partly fixed)

**Symptom.** Seed 1733 fails on 9144a611 with "a backlog of 20 heights has 6 after 120s". It has 16 members on 4 hosts,
links that are 75% full, 0.2% loss and a restart of all. The other 1,999 of the first 2,000 seeds pass.

**Trace.** Three heights become final in the first 25 s after the restart. Then about 2.5 do per second, while the chain
makes 2. Three things use the spare capacity:

- One member collects both the partial signatures and the receipts, so one link carries both broadcasts.
- Nearly every member proposes an Open and repeats its announcement, which is up to 590 messages in 5 s.
- A member at a wide position gets each outcome from about six collectors.

**Failed attempts.** Each ran on this seed only, so the figures do not rank them. Neither is in the code.

| change | backlog after 120 s |
| --- | --- |
| none | 6 |
| [prefer a collector without a lease of an earlier step](full-link-restart-collector-order.patch) | 40 |
| [scale a proposer's delays by the queueing delay](full-link-restart-proposer-delays.patch) | 20 |
| both | 51 |

The third cause is untried.

**Partial fix.** [Sole collectors](../design/backlogs.md) remove the third cause, and spread the steps where several leases exist. Every change of the protocol redraws a seed, so
`backlog_drains_after_a_restart_of_all_on_shared_lossy_links` has its parameters, and `backlog_drains_after_a_restart_of_an_exact_quorum_on_lossy_links` those of seed 5167. Both pass.

**Still open.** Seed 1733 now drains in about 30 s, but later fails P6: 74 of 2,564 heights exceed 2 s, in bursts at the start of each ceremony. `check-mutations` skips it.
Seed 5167 still has 19 heights after 120 s; ceremonies run throughout. Seeds of the overload attack on one site still get the doubled capacity: without it, a restart of 16 members
with 2% loss did not drain, and a burst on busy processors took up to 8 s instead of 6.

[Further causes and their patch](../design/overload-feedback.md) are not in 0.4.0.
