# `deploy` created two contracts, and the relayer paid for stale certificates

A model testing the connectors found both.

| | Second contract | Stale certificates |
| --- | --- | --- |
| Symptom | Without a transaction index, a reorganization between two reads made `deploy` pay twice | After an outage of 7,200 heights, 8 transactions had old heights |
| Cause | The nonce and the code were read at one block *number*, which named two blocks | The relayer followed the gapless `watch` through the backlog |
| Fix | Both are read by block hash, as is the relayer's record of a height | After 5 s without a certificate, the next one counts only if it is the latest. Otherwise the stream restarts at the latest |
| Test | "deploys one contract if a reorganization ...", in `ethereum/test/relayer.test.ts` | `ethereum/test/certificate-follower.test.ts` |
| Cost | The endpoint needs EIP-1898, as the adapter's does | One request for the latest certificate after each such pause |

Three faults that the same model suspected were confirmed, each by a test in `relayer.test.ts`:

- A reorganization that dropped the preceding nonce left the pending transaction waiting for the whole inclusion timeout. The wait now
  also ends if the nonce has fallen at a block that is not lower, which excludes a lagging backend.
- `--min-interval-ms` did not start after an update that failed but was included. It now starts when the contract has that height.
- `PUT /v1/proofs/%zz` got Express's HTML page. It now gets the API's 400.
