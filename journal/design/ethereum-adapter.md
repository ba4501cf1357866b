# Ethereum adapter and relayer

**Problem.** Release 0.1 had only a simulated chain. Its example retried each submission until a 200
and then forgot it, so a validator that lost its disk never got those blocks again. One invalid
identity made a whole roster invalid. The alternatives below were rejected by reasoning; only the
chosen designs were built.

## Blocks

| Design | Verdict |
| --- | --- |
| Subscribe to new heads, with a stored cursor | Reorganizations, missed notifications and three disks each need their own recovery |
| Submit every unfinalized block at each poll | Stateless, but up to 64 requests per poll during a stall |
| Compare `GET /v1/blocks` with the canonical chain (chosen) | Stateless, and every fault takes the ordinary path |

Headers are fetched by parent hash, since reads by number can straddle a reorganization. The lowest
header's parent hash is then compared with the final certificate, so detecting a contradiction costs
no JSON-RPC call. `--confirmations` has no default: with 0, one reorganization can stop certification
for good, and `finalized` discards the latency that the certifier exists for.

The adapter does not verify certificates. It already trusts its own validator for the sealed committee,
and a pairing in JavaScript would delay the next block's submission.

## Rosters

All validators must compute one roster from inputs that they all still have.

- **The base is the sealed committee**, not the previous roster. A contract that rotates the committee
  itself cannot see a carry-over, and would then be two steps ahead, above the churn limit.
- **The contract keeps join and leave heights.** An `eth_call` at the epoch's first block fails on a
  pruning node once an adapter restarts later in the epoch. Logs have range limits, and may be pruned
  too. The price is that the list of registrations only grows. The live test prunes to 16 states.
- **`pelagic verify-identity` judges identities**, so the rules exist once. It gets the re-serialized
  JSON, since two parsers can disagree on duplicate fields. If it cannot run, the adapter submits
  nothing: treating that as "invalid" would split the rosters.
- **A valid identity can still invalidate a roster**, by repeating another's transport key, perhaps
  in other hex. So the election reads the three key fields, and passes every other field through.
- **A new address counts as churn**, although validators allow any number. An address is not signed,
  so a staker could otherwise register copies of a third of the members, with wrong addresses, and
  disconnect them all in one epoch.

## Relayer

It always uses the account's lowest unused nonce. A queue of nonces would let one underpriced
transaction block all later ones, and pay for heights that are already stale.

## Revision for 0.3

These are faults of 0.2. The tests now put a proxy before anvil that injects 14 kinds of
provider fault. Rejected options were again judged by reasoning. Signed identities made two of the roster
rules above obsolete: the validator's candidates endpoint replaces `verify-identity`, which has no sealed
state, and a new address is no longer churn.

### Fees

While receipt queries answered "transaction indexing is in progress", the relayer signed 23 transactions
in 12 s, and its priority fee rose from 1 to 100 gwei. Every error restarted the send, and every restart
raised the bid.

| Design | Verdict |
| --- | --- |
| Ignore receipt errors, and poll every hash sent with the nonce | Still needs the transaction index, and misses an earlier process's transaction |
| Wait for the nonce to advance, then read the effect (chosen) | One request per poll. The only state is the last bid that timed out |

The nonce and `isCertified` are read at one block number. Behind a load balancer, a stale `isCertified`
with a fresh nonce would pay twice. `deploy` compares the code at the nonce's address with the result of
its creation code, since the transaction that used the nonce may have had another anchor.

A fixed default limit on the priority fee would break chains whose minimum is higher, so it follows the
endpoint's suggestion. A bid at that limit can never be replaced, since both fees must rise by 10%. It
therefore offers the whole `--max-fee-gwei`, of which only the base fee and the priority fee are paid.

### Credentials

`fetch` refuses a URL with a password, and quotes it in the error. viem extracts the password only if
there is a user name, and Commander quotes a rejected argument. Filtering each library's messages would
miss the next one, so libraries get only the origin, and one class adds the rest at the request. A server
can still quote a key, and a library can truncate that quotation, so any 8 characters of a secret are redacted.

### Provider errors

At 25 requests/s the adapter never fetched its 64 headers in one step, and kept them only after a
successful one. Headers, pages and identities are now kept as they arrive. That alone fails if errors come
more often than a step's few uncached requests, so each request is also retried. viem's own retries were
rejected: they do not cover null results, and sleep for any `Retry-After`, with no problem reported.

### Rounds

Two blocks in one second got one round, which halted the chain. A round is now at least its parent's plus
1. The recursion starts at the final certificate's round, so an adapter needs no history. That rule would
also turn a wrong clock into valid but different rounds, so an adapter first reproduces the last
certificate's round. That check in turn forbids any change of clock, hence `@HEIGHT`.

With the `finalized` tag, a batch of 32 blocks every 32 s and 25 requests/s, one run sampled `/readyz` 96
times. A validator with `max_block_interval_ms = 32000` and its adapter passed all of them, and a
validator without it failed 62.

### Stakers that never run

They took every seat of the margin, and then each epoch carried over.

| Evidence that a joiner runs | Verdict |
| --- | --- |
| The own validator can reach it | Differs between validators, which splits the roster |
| A heartbeat transaction | Needs a funded key on each host and a new contract, and does not prove that a node runs |
| Signer bitmaps | They need list only a quorum, so a slow member looks absent |
| A fresh key in the last handoff's Open (chosen) | Sealed, so equal everywhere, but known only after the joiner has a seat |

So absent members and joiners share `ceil(f / 2)` seats. Rounding down would forbid every joiner below 7
members. An absent member is not evicted automatically, because a dishonest proposer can omit an honest
member's registration; it can now only delay joiners by an epoch.

Exclusion is an option of each adapter. An owner role in the contract could exclude everyone else and so
take the group key, and a vote by stake would belong to the absent stakers. The contract is unchanged,
and existing stakes stay. For the same reason `block.number` is read with nine bytes of creation code,
not with a new function.

With 4 to 6 members that one seat is the whole margin. Reachability is usable there after all, if it decides
only whether the one agreed roster is submitted: a validator without a roster keeps the members, and an even
split carries over. Submitting a roster without the joiner first was rejected, because its later replacement
could overwrite an operator's correction. Refusing such an Open in the protocol would contradict P8. The cost is
that address changes wait with the joiner, until it runs or is excluded.

### Copies of an identity

An exact copy counted as stake, so anyone could keep a leaver elected. Counting only the first staker would let
anyone register a published identity first, with the minimum stake, and evict its owner. So the identity signs its
`staker`. That alone is not enough, since a member's identity is valid without its signed fields: the adapter also
reads ended registrations. Only the named account's own registration binds the keys, or a mistyped `--staker`
would void a member's stake. The field is optional, because requiring it would void every registration of 0.2.

## Wrong guesses

- A SIGTERM handler that called `process.exit(0)` hung when standard error was a full pipe. The services
  store nothing, so the handler was removed.
- Fastify has a dependency that requires Node.js 22, so the services use Express.
- A test expected anvil to mine the same hashes again after a revert. It did so only with a zero base fee.
- Joiners replaced unelected members by lowest index. With one seat to give and two unelected members, the
  live test evicted the higher-ranked one. The lowest-ranked now goes first.
