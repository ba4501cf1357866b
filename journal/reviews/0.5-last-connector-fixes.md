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

## Second review, of the fixes above

By another reviewer, with the same setup. It changed no program.

| Fix | Tried | Verdict |
| --- | --- | --- |
| A successor that starts before the crash | Three standbys, and three crashes during updates that arrive 0, 6 and 18 s late | Holds |
| | A return to a process that has sent updates, and two nodes with one file | [Both move `finalized` back](../bugs/new-update-in-shared-state-directory.md). Open, and no regressions |
| The stored update | `fsync` blocks for 5 and 25 s | [The head stops as long](../bugs/new-stalled-disk-stops-head.md). Open, and a cost of storing updates |
| `--confirmations` | The seven error replies again. "invalid block number" for 3 s from a node that has the tag | Holds. The brief error did not replace the tag |
| The search for fees | Refused logs and a null receipt again | Holds: the balance stays at 78% |
| | A limit of 10 blocks per request, and a quota | [Messages wait over 2 minutes](../bugs/new-fee-search-repeats-its-ranges.md). Open |

The changed tests are as strict as before. No assertion, limit or workload was removed or changed: the one replaced line adds `history` to a fixture's result, and `messages.test.ts` gains an assertion.
Each of the eight new ordinary tests fails without its fix. "... that another process has sent since its start" also fails if a standby erases the inherited record.

Not tried: a read error of the file during the wait for an inherited update. By the code, it counts as an empty file, and ends that wait.
