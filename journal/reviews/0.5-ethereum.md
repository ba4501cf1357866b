# Review of the fixes of the Ethereum connectors

A model's review of the fixes of bugs 163 to 167, 170 and 171, and of the stale roster. Only anvil and EthereumJS ran, with the validators of 0.4.0.

## Changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| `adapter`: "takes heads from newHeads ..." | One `eth_blockNumber` per elapsed second, instead of none | Looser only by the poll that is the fix. It would also pass if each notification were noticed by that poll, which the new test of overlapping reads excludes |
| `block-submitter`: "fetches only one header again ..." | 12 requests instead of 11 | As strict: the count is exact |
| `staking`: "ranks the candidates ..." | Fails three identities by id, and expects 7 requests instead of 4 | As strict |
| `calls`: "refuses a result that depends on the fork" | `verification_failed` instead of `execution_failed` | Stricter: the old one was a false outcome |
| `calls`: "passes on no revert ..." | Also forbids a second phrase | Stricter |
| `wallets` | Runs on the node too, with batches | Stricter |

Three documents stated a limit in place of a fix: the update that waits 2 s, the advice to wait for a deployment's finality, and the listener after a restart. See below.
The limits on precompiles refuse inputs that 0.4.0 accepted, with an error that names them.

## Found

| Bug | State |
| --- | --- |
| [Sequential reads of the head](../design/overlapping-head-reads.md) | 387 ms became 191 ms |
| [A slow relay let a contradicting head pass](../bugs/new-slow-relay-admits-head.md) | Fixed |
| [A false revert in a call without fees](../bugs/new-false-revert-without-fees.md) | Fixed |
| [Contracts dropped after `deploy-gateways`](../bugs/new-creation-dropped-after-deployment.md) | Fixed on chains with a `finalized` block |
| [An ethers listener stops after a proxy's restart](../bugs/new-listener-after-proxy-restart.md) | Fixed later. The fix of 165 caused it |

## What held

- The 14 scripts of these bugs pass, once each, after the changes above.
- Four adapters read anvil through a proxy with up to 600 ms of jitter and 3% errors. After 55 reorganizations and 18 kills and pauses of adapters and validators, all 549 certificates had the chain's hash.
- 96 calls that read the environment, with four kinds of fees, got no error from the server's confirmation. 14 differ from anvil's by the default of 50 million gas or in the sender's balance,
  and two because anvil takes a lone `maxFeePerGas` for the gas price.

## Not tried

- The roster fixes were only read. No live upgrade ran; these programs store nothing new.
- A server that refuses `gas` of 50 million, instead of capping it, would fail every call without `gas`.
- Any JSON-RPC error confirms a local failure, so a rate limit can confirm a false one on an unknown fork.
- An update whose connection breaks, and a head more than 128 unread headers above its certificate, are still ordered or checked only by the node.
