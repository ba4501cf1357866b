# Sixth pass over keys and retirement, before 0.3

A model that wrote none of the code searched for violations of P7, and of P4 through retirement, at 9ce1c8b. It read `safety/`,
`dkg/`, `reconfiguration/`, `sync/`, `validator/`, the ledger and the stored types, with K10 and the fixes of the
[fifth pass](safety-review-fifth-pass-keys.md). It then read the later changes to those modules, up to 90cc4a4. This is no security
audit, and nobody else has reviewed its fixes.

It found two violations of P7, and none of P4. So it is not the pass that finds none. In both, a running member refuses data that
it has in memory, because its file is corrupt. The seeds corrupt a file only at a restart, so they reach neither. Each simulator test
stalled for 1,200 s before its fix, and has a control that passed.

## 1. One corrupt log file stops every recovery. Fixed

Of four members, only one correct member receives the commits of a log entry. The dishonest member stops, and the other two
restart. The holder reports a longer log, so their recovery needs that decision. They send no agreement messages until it ends, and
a request was answered only from the log file. With that file corrupt, the holder refused for good. No secret was lost: a restart
of the holder restored the decision from its journal. The test is in `safety/decisions.rs`.

| option | result |
| --- | --- |
| Write the log file again from memory | Not built. A sealed log is no longer in memory. |
| Store two copies | Not built. It adds a write to each decision. |
| Serve the last decision from memory | Chosen. Each earlier decision of its log has `f + 1` correct holders, which committed the last one. |

## 2. Running members never replace a corrupt Open or committee. Fixed

The fifth pass noted this by reading. One of four members misses a handoff, the leaver retires, and the dishonest member stops. The
entries, or the committees, become corrupt on the two remaining members, ten minutes apart. The returning member then has no source.
By reading, a restart of both would lose the key. The tests are in `safety/corruption.rs`. A sharing takes the same path, and only
its encoding has a test.

| option | result |
| --- | --- |
| Serve objects from memory | Not built. The disk would stay corrupt. |
| Verify the files periodically | Not built. It would also cover files that nobody requests, but adds periodic reads. |
| Write the object again when a request finds no intact copy | Chosen. It costs nothing without corruption. The history is repaired on the same occasion. |

## Searches

The two sweeps were tests that were not kept. Each run has four members, of which the dishonest one stops for good.

| search | result |
| --- | --- |
| One correct holder of each of the first four decisions, running or restarted. Each blob of it, or of one other member, is corrupt in turn. | 3 of 162 runs stalled before the first fix, all on the running holder's log file. None stalled with it. |
| A member or the joiner is stopped or isolated. Near a handoff, a random subset loses power, and one random blob is corrupt, also on a running node. | 1,000 seeds passed with both fixes. |
| The model build, with both fixes | 300 mixed seeds and 1,000 of the `key` attack passed. So did 500 further `key` seeds at c0a665d. |

## Read without a finding

| subject | what was tried |
| --- | --- |
| R3's selection | Against the source of 0.2: the rotation, and the mapping of absent receivers to endorsers. |
| the genesis seal before the log | A power loss between its two copies, and between those and the log file. |
| K10 | False, oversized and unsolicited lists, dealers out of range, and eviction. It only chooses a draft, which R3 checks like any other. |
| erasure | A jump to either of two refreshes, a final certificate ahead of the log, and an erasure before the next share is derived. |
| recovery's witnesses | Members that have never ended a recovery. Each dealing has `f + 1` correct acknowledgers, whose journals are intact. |
| the identity table | Members that jump without it. The first certificate of an epoch needs `f + 1` correct members that applied the Open. |
| S12 | A leaver that polls all successors, a returning member that jumps over its membership, and a receipt that only the leaver sees. |
| the later backfill | The first stages of a recovery are bounded, and former members stay contacts while heights are missing. |
| the history sync after a recovery | Raising `covered_height` before the sync. Every later receipt waits for that write. |

## By reading only

- Corruption is detected only when a file is read. If every correct copy becomes corrupt before a request or a start, and no
  process holds the data in memory, it is lost. Bundles and genesis seals are not kept in memory, and the Open of a running ceremony
  is not restored once the object cache has dropped it. With four members, two files suffice. The assumption in `docs/security.md`
  states no such limit.
- R5's downloads wait behind ceremony data. Dealers that keep announcing new completions can probably delay them for as long as a
  ceremony is stalled. A receiver's own bundle does not wait.
- `RecoveryPoll::record_reply` raises a reply's log position by its certificates, but the router has removed those by then. No
  violation was found: the ledger gets the certificates, and a validator without an anchor polls again once it has one.

The node's files and transport, the proofs of encryption, the curve arithmetic and the data of 0.1 were not reviewed.
