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
