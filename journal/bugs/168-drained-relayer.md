# Any sender, or one false reply, drained the relayer

- **Found by** a model testing the Ethereum connectors of 0.4.0. The last two rows were known from the journal.

| Symptom | Cause | Fix | Test in `ethereum/test/` |
| --- | --- | --- | --- |
| Seven large messages to a recipient that fails only in a transaction: about 90 paid reverts in 60 s | The gas margin omitted the payload in `MessageFailed`, and a reverted batch was sent again unchanged | 16 gas per byte in the margin; splitting (169); a message that reverts alone waits three times as long each time | `message-isolation`: "... large payloads ...", "splits a batch that reverts" |
| One false account nonce: 280 empty transfers in 40 s | The highest sent nonce was kept forever | The nonce is read twice at one block hash, and at most 8 nonces are filled | `relayer-false-replies`; `transaction-sender`: "sends no empty transfer ..." |
| 3.7 million gas for one message, under a limit of 2 million | Repetitions counted as sharers of the receipt. So did the sender's skipped messages, which the report had not tried | Only logs at their send height count, and only those within the limit | `message-isolation`: "shares a receipt's cost ..." |
| Refusals raised the default priority fee to 100 gwei. So did one suggestion, or a rising balance | The default limit followed the server | It has a constant ceiling of 10 gwei | `transaction-sender`: "offers a priority fee of at most 10 gwei ..." |
| A restart renewed the daily budget | It was in memory | A file in `--state-directory` | `messages`: "stops at its daily budget ..." |

- **Also found.** The second read of the nonce shifted the schedule of "pays once per operation ... through every provider fault", which then saw a priority fee of 0.97 gwei.
  After a timeout, viem derives a suggestion from two other replies. The relayer now calls `eth_maxPriorityFeePerGas` itself; the test is unchanged.
- **Cost.** A chain that requires a priority fee above 10 gwei needs `--max-priority-fee-gwei`. A message relayer needs a writable directory to keep its budget across restarts.
  Each transaction takes two or three more requests, and each source block two more.
- **Limit.** The budget is a share of the balance, which only the server can tell. One that lies in every reply defeats it, within the limits per gas.
