# The status page and relays misread a validator whose disk hangs

- **Found by** a model reading the fix of [the hung disk](new-hung-disk-blames-chain-node.md).
- **Symptom.** With `disk_stalled`, the page said "Finality has stalled", and a relay counted that validator as live: it stayed ready with an old
  `latest`, and forwarded the validator's other problems as the chain's. For the states `unresponsive` and `stopping`, the page blamed the network or
  the chain, and showed no share and no peers.
- **Cause.** Each had its own list of a server's faults, which lacked the new ones.
- **Fix.** The page names them as this server's fault. A relay treats `disk_stalled` like a partition. The adapter reports both states.
- **Tests.** "names the server's own fault ...", and the table of statuses in `crates/pelagic-relay/src/progress.rs`.
- **Cost.** None.
