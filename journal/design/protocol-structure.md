# The structure of the protocol crate

**Problem.** The crate was one struct with 31 shared fields and 241 methods, and 29 of its 50 files formed one import
cycle. Twelve call sites signed, and durability depended on each choosing the right send function. It had 7 unit tests.

**Options.** Extracting components one at a time would have kept the tests green, but the ceremony and failover code
were both about to be replaced, and they were most of the cycle. So the crate was written anew (5ecdf88), and 0.1's
simulator was ported to it as the safety net. The price: the coordinated adversary was finished after the rewrite, so it ran
against 0.1's logic only as a patch ([coordinated-adversary.md](coordinated-adversary.md)), and main never had known-failure tests.

**What worked.**

- *Level-triggered components.* A timer makes a component compare its state with the log and the time. There is no
  event that can be missed, no timer to cancel, and a restart needs no code of its own.
- *`safety` owns the keys and withholds each message until its records are durable.* No caller can get the order wrong.
- *Announce a hash, and let each member download.* Retries, pacing and backpressure then live in one fetcher.

**What did not.**

- A pass over a ceremony costs `O(n)`, and one pass per message made it quadratic. Passes are now batched over 0.2 ms per member.
- One fetch per hash, shared by all who announce it, let a liar misdirect it ([protocol-review.md](../reviews/protocol-review.md)).
- The crate did not shrink. It has about 15,000 lines with its unit tests, against 10,000, and now includes
  completions, endorsements, evidence, monitoring and the reading of 0.1's data.

## Private shared state in 0.3

`Replica` and `Context` had become the new shared state, with 14 public fields.

| option | result |
| --- | --- |
| Pass `&Environment` and `&mut Outbox` separately | Not built: about 170 signatures would change, and most would take both. |
| **`Context` dereferences to a read-only `Environment`; the validator holds a `RootContext`** | No signature changed. A component cannot set the time or the peers, or drain the outbox. |
| **Accessors on `Replica`** | The ledger and the blocks change only through its methods. The signer, the log and the objects are still lent mutably to the control path. |

The control log was split into its applied state, its replay and its pending change, and the validator lost its routing,
admission and membership. The traces of 25 seeds were identical before and after each step. Member indices, epochs and
roots still have no types of their own.

## Separate crates, and job results per component

Half of the late bugs of 0.3.0 were regressions. `Validator` had the most commits of any file, components assigned each other's fields, and
one enum of all job results closed an import cycle of 21 files.

The formats moved to `pelagic-types`, and signing, finality and readiness to `pelagic-safety`. The simulator first got a hash of every effect.
It stayed the same for 1,500 mixed and 300 disk-loss seeds through the moves, the per-committee `n` and `q`, and the split of the control pass.

| choice | alternative | why |
| --- | --- | --- |
| Job results are boxed, and `Validator` routes them by type | One enum, with its payloads moved below `Context` | The enum makes every component edit one file. The price is that a missing handler is a panic, which any seed finds, instead of a compile error. |
| `Pool` and the ranking are in `pelagic-types` | In the collector | The control log uses both, which made agreement and ceremonies import each other. |
| The cycle check skips six crates | Every module of every crate | `client`, `crypto`, `dkg`, `files`, `http` and `types` count as one component each. `client` and `http` do have cycles among many of their modules. |

**The hash caught one change.** A limit of 1,000 complaints instead of `n` altered disk-loss seed 122, in which a dishonest member sends `n + 1`. The limit is now the
number of dealers once a session exists.

**Mistakes.** A rename of `rival` to `sibling` shadowed a variable in one test. And two new files were left out of a commit, so the main branch did not build for eight minutes.

**Cost.** One run each, on a shared machine with 32 cores and IFMA, of `pelagic bench --devnet --churn 0 --validators 400 --heights 60 --epoch-length 43200 --phase-window-ms 4000`.
The new build also has the new identities, readiness and freshness proofs. The memory is unexplained.

| | p50 / p99, ms | core-ms per height and validator | median memory, MiB | genesis, s |
| --- | --- | --- | --- | --- |
| 0.3.0 | 201 / 258 | 10.1 | 28.5 | 27 |
| 4fb87ffa | 199 / 257 | 10.2 | 34.6 | 29 |
