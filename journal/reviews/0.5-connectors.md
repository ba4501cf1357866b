# Review of six fixes of the Ethereum connectors

Each run used four validators and the unchanged programs, with anvil or EthereumJS.

| Fix | Tried | Verdict |
| --- | --- | --- |
| [`deploy-gateways`](../bugs/new-gateways-without-finality.md), both commits | A source with 1 s blocks, and a destination on demand that dropped all its blocks four times | Holds. The source paid for two empty transfers |
| [Engine API proxy](../bugs/new-update-after-broken-connection.md) | A lost update, then a contradicting certificate, or a short outage of the node's port | Two new bugs, fixed: [a stale copy](../bugs/new-stale-copy-of-lost-update.md), [a needless wait](../bugs/new-short-node-restart-stops-heads.md) |
| [`repeatMessage`](../bugs/new-truncated-message-hash.md) | Read the change. The relayer of 0.4.0 delivered 14 messages of the new contract | Holds |
| The relayer's budget | An unusable directory, with an idle relayer, and with an expensive message first | Two new bugs, fixed: [late growth](../bugs/new-unstored-budget-grows-late.md), [a blocked queue](../bugs/new-unstored-budget-blocks-messages.md) |
| Filter polls | Batches with two polls and a wait, under 8 SIGKILL and 4 SIGTERM | Holds: 120 of 120 logs, once and in order |

## Changed tests

| Test | Verdict |
| --- | --- |
| The expected failure of `deploy-gateways` | It was wrong: it required code after the loss of every block, even final ones. Its replacements check the `finalized` block and the refusal |
| Epochs of 4 slots, and transfers from nonce 2, in `gateway-deployment.test.ts` | As strict: no transfer may take a creation's nonce, and one test keeps 32 slots |
| `--confirmations 0` in the fixture and the example | Sound, since `gateway-deployment.test.ts` runs the default |
| The budget's expected failure | It was wrong: no process without state can tell a balance of 85 from a first start. Its replacement checks the daily bound. The erased directory had no test, and now has one |
| "delivers within its budget if the state directory is unusable" | Unchanged, but its first half now passes without a delivery. The new tests cover a partial budget |
| The reproduction of a message below `first_height` | It had lost its trigger, and sent at height 66. With `--confirmations 0` it sends at height 8, fails on 0.4.0, and passes now |

## Still open

Neither fix was attempted. These are the options, by reasoning.

- **An update across a restart of the proxy.** A record before each update would fix it. That needs a state directory for two more commands and a write per update,
  and a restart during an update without a visible effect would stop the head for 2 minutes. Today the head can move back until the next update.
- **An erased state directory.** It looks like a first start. An empty budget for every missing file would delay each new or upgraded relayer.
  The account's nonce does not tell them apart, since `deploy-gateways` uses that account. The gateway's logs of the last day could, but omit reverted transactions.

## Read, but not run

- With `--confirmations` above 256, `deploy-gateways` waits forever on a chain that mines on demand.
- With that option, 5 s of failed reads at the start make it apply also to a chain that has the `finalized` tag.
- Behind a forwarder that accepts connections while the node is down, a restart during an update costs the 2 minutes.
