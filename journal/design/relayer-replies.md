# What the relayer takes from its servers

Bugs 168 and 169 had two mechanisms: a reply was kept or had no bound, and a failing batch was repeated unchanged.

| Value | If one reply is false |
| --- | --- |
| Account nonce, chain id, the budget's balance, a block's send heights | Read twice, since they are signed or kept. A repeated false nonce costs at most 8 transfers |
| Latest block: hash, number, base fee, gas limit | One attempt fails or times out. No message is skipped for it |
| Gas estimate, suggested fee, the bid's balance | One transaction reverts, is refused, or pays up to the limits |
| Nonce poll, receipt, result of sending | One early or late attempt. Each step reads the contract again |
| `latestHeight`, `isCertified`, `blockHashes`, `verifyCertificate` | One step is idle, fails, or repeats a submission |
| Pairing | Each gateway's values are compared with the other chain's; a mismatch is read again |
| `nextNonce`, the bitmap | A bounded scan. The bitmap is read again at the transaction's block, and in full each minute |
| Message status | A retry needs an estimate, and the status again at the transaction's block |
| Source blocks, receipts, headers | Verified against a certificate |

`relayer-false-replies.test.ts` falsifies one reply of each kind of request in three ways; `PELAGIC_FIRST_SEED` varies the first.

## Decisions

| Problem | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| The docs said that servers need no trust, and that they can raise the priority limit to 100 gwei | A ceiling of 10 gwei | A fixed 5, which leaves no room to outbid an earlier process's last bid. The fees of recent blocks, which come from the same server |
| A budget across restarts | A file of the day's highest balances | The balance of a day ago, which needs archive state. A budget that accrues from the start: with 1 ether at 10 gwei, one message per 21 minutes. A record in the gateway, which deployed ones lack |
| Finding failed messages | 128 statuses per call of creation code | `eth_getLogs`, whose ranges providers limit. A second bitmap, which deployed gateways lack |
| A failing batch | Halve on any failure, grow by 25% | Reading the refusal's wording (117). Doubling, with which every second batch under a fee cap waits for a timeout |

## Execution clients

Only anvil ran. The rest is from stored versions of each project's source or its forks, not necessarily the newest.

| Client | Replacement | Default fee cap |
| --- | --- | --- |
| Geth | Both fees by 10% | 1 ether |
| Erigon | Both fees by 10% | Not checked |
| Reth | In the version read, the priority fee by more than 10%. The margin was exactly 10% for a limit that is a multiple of 11, and is now 1 wei more | 1 ether |
| Nethermind | In the version read, the price that the transaction can pay by 10% | Not checked |
| Besu | The price paid at the current base fee by 10%. A priority fee far below the base fee may thus not be raised within the limits; the pending bid stays valid | 1 ether |

Geth keeps all receipts by default, and has a mode that prunes old ones. The other clients' pruning was not checked: the relayer reads no error's code or wording, and defers any unreadable block.
