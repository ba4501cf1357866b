# Retries had no bound without receipts, and waited for failing batches

- **Found by** a model testing the fix of bug 169, which caused all three.

| Symptom | Cause | Fix | Test in `ethereum/test/message-retry.test.ts` |
| --- | --- | --- | --- |
| One message whose recipient detects estimates cost 26 transactions in 45 s, on an endpoint without a transaction index. 0.4.0 sent one | Only a receipt ended the retries | A message takes at most two of the account's nonces per day. The same run sends 3 | "pays for two retries ..." |
| With 16 refused messages, no retry was sent in 100 s | A retry followed only a step without an error | It follows every step | "retries a failed message while every batch fails" |
| The cost of a message a million blocks below `first_height` threw a `RangeError` before any batch (unit test only) | One argument per header | A multiplication | "skips a message that is a million blocks ..." |

- **Cost.** A retry that other transactions displace twice waits a day. Anyone can still call `retryMessage`.
