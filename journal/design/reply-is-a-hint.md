# A reply is a hint

**Problem.** Bugs 163, 164 and 166 had one form: a single reply of a chain node caused an irreversible step, or was kept for the process's life.

| Option | Verdict |
| --- | --- |
| Recompute each header's hash | Only the provider does. The adapter also serves chains whose hash is not that of the RLP header |
| Read everything twice | It doubles a backlog's requests, and does not help against a server that is always wrong |
| Read twice what is kept or irreversible, and read the rest again after a contradiction (chosen) | No cost per block |

| Program | Value | Why one false reply does no lasting harm |
| --- | --- | --- |
| Adapter | `newHeads`, `eth_blockNumber` | They only start or skip a read, which each reconciliation repeats |
| | `latest`, `safe`, `finalized` | Read at each step. A false hash becomes one validator's consent, and a certificate needs `f + 1` |
| | A header by hash or number | Cached. One that names a missing parent is evicted, and a new `chain_diverged`, `round_mismatch` or `finality_stalled` clears the cache. A search makes at most 128 requests per step |
| | Registrations, identities, target size | Kept, so read twice |
| | `block.number` | Read at each step |
| Follower | Certificates | Verified |
| | `finalized` | Read twice more unless it is the expected block |
| | A head that the node lacks | Read twice |
| | `latest` | An own update needs two equal reads, and the consensus client's last head |
| | `safe` | Used only if it is an ancestor of the head |
| | An update's status | It only allows own updates, until the next one |
| | A payload's header | Kept once the node has verified its hash |
| Deployment | Chain ids | Read twice |
| | Nonce, receipt, code | It ends only when one block has the expected code at every address |
| Provider | Headers, bodies, receipts, proofs, code | Verified before they are cached |
| | A transaction's height, an access list | They say where to look. At most 256 accounts and 4,096 slots are prefetched |
| | The `pending` nonce, `eth_call` | Only compared, so they can only cause an error |

The tests falsify each reply in turn, with `ethereum/test-support/false-replies.ts`, in `block-submitter.test.ts`, `staking.test.ts` and `finalizer.test.ts`.
The provider's `lying-server.test.ts` changes every field of every reply.

## Other nodes

Only anvil and EthereumJS ran. **Geth, Reth, Erigon, Nethermind and Besu never did.** These assumptions were compared with stored copies of their source, of mixed versions:

| Assumption | Evidence |
| --- | --- |
| A missing tag is null, -39001, or "block not found" | Geth has that text. Reth, Erigon, Nethermind, Besu and EthereumJS have the "unknown block" error |
| A node refuses a `finalized` hash that is no ancestor of the head | Geth does, but only after it has moved the head. So the proxy checks first, where it can |
| A `SYNCING` payload has a verified hash | The Engine API requires it, and Geth does it first. Not read for the others |
| A synchronizing node needs a recent `finalized` | Reth starts its backfill only for a hash that it lacks, or zero |
| A call without fees has a base fee of 0 | Geth and Reth |

Not compared: how each node orders concurrent updates, its gas cap for calls, and its texts for pruned state.

## Wrong guess

Evicting a header only after a null for its parent would save one request per failure. But nodes answer an unknown hash with errors too.

The relayer's values are in [relayer-replies.md](relayer-replies.md).

A later check found one value without such a test: the `finalized` block of a deployment, which [one false reply could end](../bugs/new-gateways-without-finality.md).
It also tried to run Geth, but conda-forge had no package, and the Go module proxy was unreachable.
