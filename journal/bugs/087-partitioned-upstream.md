# A relay behind a partitioned validator blamed the committee

**Found by** a model testing the status page in Chromium.

**How it showed.** With 10 members, the relay's only upstream lost its peer links. The relay stayed ready, and its page said
"no quorum" and listed the nine healthy members as not signing.

**Cause.** Any active validator counted as following the chain, and its `no_quorum` was forwarded. The page saw a partition
only at zero connections, and dropped packets close none at first.

**Fix.** A validator whose `reachable_members` is at most `f` is cut off, since the others are a quorum. A relay forwards
none of its problems, and discounts its statuses since the last height. The page applies the same rule to a validator. With
nftables dropping one validator's peer traffic, the relay was unready after 5.5 s, and both pages named the right cause.

**Tests.** `relay_behind_a_partitioned_validator_is_unready_and_forwards_no_blame`,
`partition_voids_the_statuses_since_the_last_height`, "lets no partitioned validator blame members or deny a height", and the
last phase of the live test of the page.

**Cost.** If `q` or more members really are down, relays are unready too: no validator can tell that from a partition. They
keep serving.
