# Where the time goes

## Questions that need several machines

Each was written before its cluster started.

1. **Where do a height, a genesis and a handoff spend their time at full size, on 27a766a0?** No cluster has run that code, and one machine can run neither 1,000 members nor 400
   at 100 ms. Two deployments of 24 hosts of 8 cores, traced: 1,000 at 200 ms and 400 at 100 ms, each with a third paused through a handoff.
2. **How much of that is the starved hosts, and do the first changes end the handoffs?** The same runs on the 24 least starved of 30 or 33 hosts, after a bare protocol on the same hosts.
