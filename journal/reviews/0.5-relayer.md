# A model's review of the relayer's fixes (168, 169, the stuck bid)

It ran the relayer as a process, with two anvil chains and four validators of 0.4.0.

## Found

| Regression | Entry in `bugs/` |
| --- | --- |
| A read-only, full or corrupt state directory, or a user without a home, stopped all messages | `new-unusable-state-directory.md` |
| Retries had no bound without receipts, and failing batches starved them | `new-unbounded-retries.md` |
| An account with a low balance relayed nothing where producers require its explicit priority limit | `new-balance-limited-bid.md` |

## Held

- Three messages that a stranger delivered inside their recipient's reentrancy guard were retried and accepted once.
- Two rivals delivered 252 of 252 messages once, through a kill, 25 s without the destination's endpoint, and 28 inclusion timeouts without a block. The backlog took 21 s, and both were ready afterwards.
- A recipient that detects the retry's estimate costs one retry per process, if the endpoint has receipts.
- A missing state directory is created.

The packaged service and the container were read, not run. The service passes `--proof-token-file`, which excludes `--gateway`, and the container has no relayer, so neither uses a state directory.

## Changed tests and docs

| Change | Verdict |
| --- | --- |
| "offers the whole explicit priority limit with a low balance" was replaced | It traded a stuck bid on a chain that the limit excludes for a stall on one that it allows. The test is restored, with a real estimate for an empty transfer. Its replacement remains for an account that cannot afford one |
| Default priority fees above 10 gwei became explicit or lower, in four files | As strict. They follow the new ceiling, which has its own tests and an upgrade step |
| 9.09 gwei in place of 10; 5.5 gwei + 1 wei; a lowered last bid at 10/11 | As strict: still exact values |
| The flood test also restarts; every kind of request is falsified | Stricter |
| Docs: at most eight freed nonces are filled; the budget trusts the endpoint's balance | Both are limits that the fix of 168 needs or cannot remove. No doc replaces a fix |

This review replaced two assertions that an unusable budget file throws, since they asserted the first regression.

## Not tried

A real execution client; an upgrade while a bid of 0.4.0 above 9.09 gwei is pending, which by reading needs `--max-priority-fee-gwei`; the time that the headers of a message far below `first_height` take to load.
