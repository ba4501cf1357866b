# When a relay without its history serves `latest`

Superseded by [freshness proofs](relay-freshness.md).

## Problem

Such a relay cannot know what it served before. Four fixes tried to let it start at once if every upstream had answered, and testers
[broke each](../bugs/new-wiped-relay-behind-balancer.md). All assumed that an upstream's answer bounds what that upstream delivered earlier. A URL is not
one server, and the list of URLs can change too.

## Decision

It serves `latest` once it holds the final height that a current validator reported at least 10 s after the relay's start. Nothing else counts: no report,
new height, failed request or unknown document. A validator notices a lag within 10 s, so that height covers everything that was final at the start.

With a hidden status, a stalled chain and a cut-off upstream look the same, so no rule alone can be right in both. The few fields that tell them apart are
therefore also at `/v1/certificates/progress`.

| Option, each by reasoning | Why not |
| --- | --- |
| Require `state` in a status | Closes one of the four cases |
| Start at once if every upstream claims to be current | A balancer can switch to a validator that has not yet noticed its partition |
| Wait for every upstream | One dead or retired upstream keeps a new relay out of service |
| Accept a round that was due after the start | The schedule is an upstream's claim too, and a stall has no such round |
| A response header on `latest` | A cache ages it, and some proxies drop it |
| The same rule at every start | Covers volume snapshots, but each plain restart would lose `latest` for 10 s, and for good while no validator is current |

## Cost

- A new relay answers 503 for `latest` and `/readyz` during its first 10 s, instead of 0.2 to 0.7 s. So does one after its upgrade from a build without
  `origin-v1.json`, and possibly after a power loss. Stored heights and streams with `from` are served at once. Tiers that start together wait together.
- It stays unready while no upstream leads to a current validator, or if all are relays of 0.1, or earlier builds behind a hidden status.
- One more route.

## Volume snapshots

A relay with its original history could also start once every upstream had answered. But a snapshot passes for the original. With a cut-off relay as the only
upstream, `latest` fell from 53 to 29 on real processes. That exception is gone: every start needs a confirmation, and only the wait of 10 s depends on the
directory. The same run now answers 503. The test is `relay_on_a_volume_snapshot_withholds_the_latest_height_of_its_stale_upstreams`.

A plain restart below a validator takes 0.1 s, as before. The cost is that a restarted relay has no `latest` while no upstream leads to a current validator,
and for 10 s after such an upstream failed to answer. It serves its stored heights meanwhile.

## What remains

An upstream that falsely claims to be current, while no current one is reachable. [Bug 21](../bugs/021-relay-latest-decreases.md) shows that this cannot be told
from a start that must succeed. After a snapshot, that includes a correct validator in the 10 s before it notices its lag, and a trailing relay of 0.2 or
af20bb4, whose status takes each new height for proof of being current. Below one that trailed by 2.6 s, a tester got a `latest` that was 2 to 3 heights old.
