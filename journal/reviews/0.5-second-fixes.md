# Review of the reviewers' fixes: the switch, the answers and the relayer

A model's review of fixes that other models wrote while they tested. It ran the programs as processes on one machine.

## Found and fixed

| find | runs before the fix | after |
| --- | --- | --- |
| [The switch from 0.4.0 revived an erased share](../bugs/128-switch-revived-an-erased-share.md), in two ways | 4 of 4 failed; both controls passed | 6 of 6 passed |
| [`/healthz` failed for 30 s while the vault hung at a switch](../bugs/new-liveness-probe-failed-while-the-vault-hung.md) | The script and the new test failed once each | 12 of 12 probes passed |
| [Two lost retries delayed a message for a day](../bugs/new-replaced-retries-waited-a-day.md) | The new test, which runs the relayer's process, failed once | It passed |

## Held

- A share that 0.4.0 has listed still survives the switch from 0.4.0 and from 0.3.0 with the narrower rule, in one run each.
- A relay and a chained relay answered 2,091 of 2,091 requests for `/v1/epochs/E` with 200, through a disk loss, a pause of one epoch, a replaced member and a paused chain. No document lacked the ceremony of a certificate that the relay had served 2 s earlier.
- The author's scripts for an upstream that is cut off, for a sentry's host, and for the receivers' margin of 40 members pass, in one run each.
- On the mock pool, ten rises of the base fee cost a low balance one empty transfer, with the default and with an explicit priority limit.

Only read: a crash within the removal from the list. `--check-host` was read, and its tests pass. Not tried: `migrate` around a switch, and real execution clients.

## Changed tests

| test | verdict |
| --- | --- |
| `messages.test.ts`: two assertions that an unusable budget file throws | **Weaker in one respect.** The replacements check the bound within a process, and the cause in the warning, which is more than before. But the old ones ensured that no relayer spends without a stored budget, and now each restart renews it. That is the behavior of 0.4.0, and refusing stopped its setups. So it is an open part of bug 168, and now has an expected-failure test |
| `mock-pool.ts`, the relay's `start_epoch_upstream`, and the tests of `--check-host` | As strict: they only add cases or fields |
| `list_copy_as_erased` | Changed by this review: it removes the entry that ends the exception, which 0.4.0 never wrote. No assertion changed |

`bridges.md` now says that the state directory "should" be writable, where it said "must". It states the consequence, which stays a known issue.
