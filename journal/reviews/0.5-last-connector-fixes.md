# Review of the last fixes of the Ethereum connectors

Each run used four validators and the unchanged programs, with anvil or EthereumJS.

| Fix | Tried | Verdict |
| --- | --- | --- |
| Engine API updates across a restart | SIGKILL and SIGTERM during updates that arrive 0 to 18 s late | Holds. Neither the head nor `finalized` fell, and updates stopped for at most 16 s |
| | An unwritable home directory and no `--state-directory` | Holds, with one warning |
| | A node that is paused for 20 s, then a crash of `follow` | Holds. The pause ends the aged tokens for that process, so the wait was 62 s, as documented |
| | A successor that starts before the crash | [A bug](../bugs/new-standby-ignores-stored-update.md), fixed |
| `finalized` after a refused or obsolete update | Read the change | No fault found |
| `--confirmations` | Seven error replies to the tag | [Four prevented a deployment](../bugs/new-unparsed-tag-prevents-deployment.md), fixed |
| [A restored budget](../bugs/new-erased-budget.md) | An erased directory, also after a deposit | Holds, without archive state. Fees from before a deposit count again: the relayer spent 5% instead of 20% |
| | Refused logs, a null receipt, a request quota, an old file | [Two bugs fixed, one open](../bugs/new-fee-search-fails-under-rate-limit.md) |
| A window of messages above an unstored budget | Read the change, and ran its test | No fault found |
| The status page's member list | Read the change | No fault found |

## Changed tests

| Test | Verdict |
| --- | --- |
| "lets no update overtake one of an earlier process" | As strict. It has the same assertion and is now an ordinary test. The erased directory keeps an expected failure |
| The fixture of `finalizer.test.ts` | As strict: it only adds the file |
| `gateway-deployment.test.ts`, and `filters.test.ts` of the provider | As strict: their helpers moved unchanged |
| The expected failure of an erased budget | It was wrong, since `Budget` had no chain to read. Its replacement restarts a relayer, and allows no further transaction |
| "stops at its daily budget under a flood, also after a restart" | Its own account is sound. But a relayer that ignored its file would now have passed, by the search. It now also requires that no receipt is read, and fails with another directory |
| `expectedErrorPattern` of the status page's server | As strict: only the new test sets it |

## Not tried

- An update whose headers reach the node while its body is over 15 s late. A node that checks the token first may still apply it.
- A stalled disk under the state directory. Each update waits for its sync, without a timeout.
- Two nodes with the same secret and origin, whose processes share a directory and thus a file.
