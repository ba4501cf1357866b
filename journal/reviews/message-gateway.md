# Review of the message gateway

A model that wrote none of it read `PelagicLogs`, `ReceiptTrie`, `verifyFinality` and the gateway, and tried on anvil to have a forged, replayed or
non-final message delivered. It is no security audit. The relayer was not reviewed.

## Found and fixed

Each has a test in `ethereum/test/gateway.test.ts`, which failed before the fix.

1. **A non-final message was delivered.** `deliverMessage` refused a certificate without a receipt. But anyone could give that same certificate to
   `submitCertificate`, and then deliver with an empty `finalityProof`. This was by design, since no other block can be certified at that height.
   Yet the certificate may be on no honest disk, and after a lost key the heights above the last final one are void: the destination
   would have minted for a transfer that the source drops. `verifyLog` now always needs a receipt. The relayer never used the other path.
   A flag per recorded height would have kept it, for a second storage slot in each submission with a receipt.
2. **A retry ignored `minGasLimit`.** Anyone could retry a failed message with any gas. A recipient that catches the failure of an inner call would
   then accept the message without its effect. `MessageFailed` and `retryMessage` now carry the limit, which the stored hash covers.

## Tried without success

| Attempt | Result |
| --- | --- |
| 2,699 variants of one proof from a block of 20 messages: a flipped bit in each byte of the finality proof, the header and each trie node; each truncation of the finality proof; other, shifted and oversized transaction indices | All reverted |
| The least gas with which a delivery succeeds, by bisection, with a payload of 16,384 bytes and a limit of 1,000,000 | The recipient saw 999,162 after its dispatcher; on a retry, 1,011,239 |
| A recipient that retries its own message during a retry | The inner call reverted, and it was counted once |

By reading only: the group key signs three kinds of digest, each under its own prefix, so nothing else passes as a receipt. No path of a leaf or
extension starts with `0x80` or `0xa0`, so `ReceiptTrie` cannot take one for a branch. A header of 64 KiB shifts the fixed offsets, and then matches no proof.

## Left as it is

- `repeatMessage` trusts a hash of 27 bytes. A sender who finds a collision, in about 2^108 hashes, can name another sender.
- Whoever can call the gateway from inside a recipient's reentrancy guard can make a first delivery fail. The message then waits for a retry, which the relayer does not send.
- The gateway cannot be paused, and its light client is fixed. [Disaster recovery](../../docs/disaster-recovery.md#bridges) now says that its recipients must provide for that.
