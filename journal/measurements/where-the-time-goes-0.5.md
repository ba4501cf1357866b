# Where the time goes in 0.5

## Questions that need several machines

Each was written before its cluster started.

1. **Where does the main job spend its time on 68e770c7, on 24 unselected hosts of 4 cores, and what does the slowest host compute?** One machine cannot run a handoff of 400 with a third absent.
   Traced runs of `regions/ordinary-network` and `regions/all-present`, and the first without a trace.
2. **Which messages and threads make the failing fault scenarios late, with 400 members on 24 hosts?** One machine shows neither their packets nor a slow host. Traced runs of 68e770c7 on three deployments.
3. **What delays 400 members at 100 ms on hosts of 8 cores, and the heights of `regions/dishonest`? Do paced handshakes shorten a restart of 400?** Three deployments, traced.
4. **What do the spaced ceremony messages, the sliced scrub and narrow forks change at 400?** Traced runs of the main job and of the scenarios that failed.
5. **Would `SCHED_IDLE` for the arithmetic thread shorten the heights of a handoff, and what do the cheaper heights gain?** Clusters differ too much for separate runs, so a script switches the policy every 6 s within one.
6. **Does one budget for retries end the peaks beside a slow host?** Traced runs of the main job and of `exact-quorum`.
7. **Which of the 23 fault scenarios pass with 400 members on 24 unselected hosts of 4 cores, and does the burst at the last endorsements of 1,000 remain?** Five deployments.
8. **Does a saturation that ends prevent the collapse at 1,000, and which scenarios with a handoff pass?** Four deployments.
9. **Does the main job meet its target in three runs that alternate with 0.4.0, and what do 400 members at 100 ms take?** Three deployments of 4-core hosts, each with both versions, and one of 8-core hosts.
