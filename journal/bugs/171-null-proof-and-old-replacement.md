# An honest null proof failed, and an old replacement could not be shown

- **Found by** a tester of 0.4.0.
- **Cause.** Erigon encodes an empty list of proof nodes as null. The search for a nonce's transaction ended after 256 blocks.
- **Fix.** Null is an empty list, which proves nothing unless the storage root is empty. Beyond 256 blocks, an exponential search of the proved nonce finds the block.
- **The same kind.** A null result of `eth_getProof` or `eth_getCode` was `verification_failed`. It is now repeated, and then `block_unavailable`.
- **Cost.** None within 256 blocks. Beyond, a server without that state gives `state_unavailable`.
- **Tests.** `withholding-server.test.ts`: "accepts null ...". `transactions.test.ts`: "proves a replacement that is older ...".
