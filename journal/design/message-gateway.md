# The message gateway and its relayer

**Problem.** A model that tried 0.3.0 as a bridge developer had to write its own gateway and prover. That prototype cost 287,798 gas per
transfer without checking the certificate's receipt, and 394,330 from a block of 201 transactions. One failing recipient reverted the delivery.
The targets are 300,000 for one message from a small block, and 150,000 each in a batch of ten.

## Gas

Whole transactions that mint an `ExampleToken`, from `ethereum/bench/messages.ts` unless noted. Each row adds one change.

| Change | One, small block | One, 200 others | Ten in a block, each | 1,000 in a block, each |
| --- | --- | --- | --- | --- |
| Signature and receipt, OpenZeppelin's `TrieProof`, a bitmap of nonces (4 members, in the example) | 347,628 first, 296,304 to a known recipient | | | |
| Verify only the receipt (400 members from here on) | 302,639 first | | | |
| The constructor writes the bitmap's first word | 285,144 first, then 268,080 | 377,255 | 153,949 | 229,162 |
| `ReceiptTrie` instead of `TrieProof` | 284,096 first, then 267,020 | 296,394 | 113,548 | 134,982 |

- **The receipt alone.** A member signs a receipt only for a valid certificate on its disk (S6), so the receipt implies the signature. That saves
  about 45,000 gas. `verifyFinality` takes a proof without the signature: a function that took a whole certificate and ignored a bad signature
  would break the rule that a verifier rejects one.
- **The first word** only moves 17,100 gas to the deployer. The first message of each later word of 256 still pays it.
- **`ReceiptTrie`.** `TrieProof` decodes all 17 items of a branch, for 25,000 to 40,000 gas per node. The replacement reads one child from calldata,
  and uses OpenZeppelin's `RLP` for the rest. A test compares both on tries of 1 to 4,097 receipts, with wrong keys and altered proofs.
- **Parent hashes.** Ten messages in ten blocks would need ten certificates. A linked header costs about 7,500 gas, so the relayer links up to 16.
- **Recorded heights** were accepted at first, since no other block can be certified there. [A review](../reviews/message-gateway.md) removed that: they need not be final.
- **Not built.** Sharing branch nodes between the receipts of a batch, which would save calldata in large blocks.

## Failures

| Case | Choice | Rejected |
| --- | --- | --- |
| A recipient fails | Record a hash, and let anyone retry without a proof | Leaving it pending: every relayer would pay for it for ever |
| A submitter withholds gas | The gateway reverts unless the recipient gets its whole limit | |
| A recipient is cheap only in the estimate | The relayer adds each message's whole limit to the estimate | A margin of a third: four such messages reverted the batch |
| Another call of a bundle inflates the receipt | `repeatMessage` emits the message again | Letting it move the stored height: anyone could then hide a message from relayers |
| The destination is not certified | Its gateway refuses to send | One symmetric gateway: a token sent back would be burned |
| A flood | A floor below the day's highest balance, `--sender`, and a limit per message | A fee in `msg.value`, which OpenZeppelin's `ERC20Crosschain` cannot pass. A budget in ether, which has no default for every chain |

A restart reset the budget until [bug 168](../bugs/168-drained-relayer.md). A flood within the limits delays other senders.

## Finding messages

The source stores each message's height beside its hash, in one slot. The relayer subtracts the destination's bitmap from the source's nonces,
and reads only the blocks of pending messages. A scan of logs would need a stored cursor, or take time in proportion to the chain's age.
The stored heights are read unverified, so the source needs no state proofs; a false one can only delay a message.
