# Review of the testers' own fixes

A model's review of the fixes that came from the reviews of [the Ethereum connectors](0.5-ethereum.md) and [the history](0.5-history.md), and of a relay's stored validators and `genesis_time_ms`.

## Changed tests

`finalizer.test.ts`, "passes on no head of a certified height ...", is stricter than the test that it replaces, which required the bug.

## Found

| Bug | State |
| --- | --- |
| [An outage of 16 s failed `deploy-gateways`](../bugs/new-outage-fails-gateway-deployment.md) | Fixed |
| [A poll lost its logs if its batch's client left](../bugs/new-listener-after-proxy-restart.md) | Fixed |

## What held

- `deploy-gateways` on anvil exits with 0: after 7 s on a new chain, 43 s on an idle one with 100 blocks, and 72 s with 100 blocks and one more each second.
- Four validators were killed at four epoch boundaries, and again during their start. Three had the same 5 or 72 corrupt sealed records. Each then served its former bytes, and the chain continued. That run created no variants on purpose.
- The scripts of the stored validators and of `genesis_time_ms` pass, once each.

## Only read

The overlapped reads of the head, `SYNCING` for an unchecked head, and calls without fees. No fault showed in their code. Hedging was not tried with lying or lossy sources.
By its code, `deploy-gateways` takes an outage at its first read of `finalized` for a missing tag, and then only warns.
