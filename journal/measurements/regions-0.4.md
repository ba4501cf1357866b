# Runs in regions on the way to 0.4

## Questions that need several machines

Each was written before its cluster started.

1. **What do the cluster's tunnels add?** Six hosts of 8 cores and three relay hosts. How much does a tunnel carry at an MTU of 1,500, how far apart do
   the clocks stay under chrony, and how much of a latency is `transit` when the hosts are nearly idle? Without that, a full-size figure cannot be attributed.
2. **Where does a height's time go at 400 and 1,000 members?** One machine of 32 cores cannot run 400 members at 100 ms, or 1,000 at all. 24 hosts of
   8 cores, as for the figures of 0.3.0, with `--trace`.
3. **Do the three bold rows meet their targets, alternating with 0.3.0 on the same machines?**
