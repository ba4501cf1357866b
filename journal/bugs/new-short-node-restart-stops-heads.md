# A short restart of the node stopped its head for 2 minutes

- **Found by** [the review](../reviews/0.5-connectors.md).
- **Symptom.** The node's port closed during an update, refused an `eth_syncing` of the consensus client, and opened again. Updates still failed, for 2 minutes.
- **Cause.** Only the proxy's own probe counted a refused connection, and it runs every 5 s without a new certificate.
- **Fix.** Every forwarded call counts. A restart that no request meets still costs the 2 minutes.
- **Test.** `finalizer.test.ts`: "continues at once if only another call ...".
