# The checker took a fetched decision for a new quorum

**Found by** seed 168 of `disk-losses`, after a change of the schedule: `S5: node 0 sent, before its state was durable`.

**Cause.** Node 0 had sent its commit, and was then rolled back. It fetched a decision that includes that commit, and passed it on. S5 applies only to the first sender of a quorum, but the checker did not see the one in the response.

**Fix.** The checker exempts a decision for the node to which a response has sent it. The product is unchanged.
