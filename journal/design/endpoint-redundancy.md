# Untrusted endpoints in the Rust client and the relay

## Problem

Release 0.1 failed over: it stayed on one endpoint until that gave an error. A stale relay gives none, so `pelagic get`
returned height 1 while a second endpoint had 121. A relay likewise stayed ready after losing its upstreams, and took
turns among them for backfill, status and epochs, so one slow upstream delayed each.

## Queries

| option | why not |
| --- | --- |
| race, and take the first valid answer | a nearby stale endpoint always wins |
| wait for every endpoint | a silent one costs 5 s per call |
| rank endpoints by past freshness | the ranking is wrong just after the best endpoint goes stale, and a new process has none |
| **rank the answers; a grace period for those that may be stale** | chosen |

Only the last was built. Details that a first version would miss:

- `min_height` on the first attempt makes an honest stale relay long-poll, which spends the whole grace period on every
  call. It is now sent only in one retry, which nobody waits for if another answer exists.
- A page of 305 KB can take longer than the grace period, so a stale endpoint's empty page would win. A range first asks
  for the latest height, which is small, and below that height a short page is only a fallback.
- A request that missed its grace period keeps running. Until it ends, no query waits for that endpoint, and its late
  certificate exposes the stale one from then on.
- A failed batch was verified one certificate at a time, so a forgery at the end of a page cost 1,000 single checks. It is
  now bisected, for the cost of about one more batch.

The remaining limit is a healthy endpoint that is more than 750 ms slower than a stale one, on a client's first call.
Only a clock can detect that, which is what `freshness` is for.

The shipped nginx configuration cached `latest` for `s-maxage=1`, but nginx rounds expiry to whole seconds. A wallet was up
to 1,028, 855 and 2,543 ms behind in three runs, and at most 890 ms without that cache, so `latest` now bypasses it.

## Streams

A watcher follows up to 16 endpoints and verifies each height once. The bound exists because a devnet passes 400
endpoints, and a subscriber makes a validator sync every height. The devnet's observer uses one stream: the fastest of
16 validators would have improved the reported latency without improving anything.

## Relay readiness

| option | why not |
| --- | --- |
| unready without a connected upstream | a retired validator, or a relay that is itself cut off, stays connected |
| unready when the final height is old | a stalled chain would take every relay, and its history, out of the load balancer |
| forward an `upstreams_lost` flag | two relays that follow each other would keep each other ready |
| **forward the time since an active validator was heard** | chosen |

Following churn automatically was rejected: rosters publish no client address, and validators keep that port private.
An alert fires at the first retired upstream instead.

## Libraries

`rustls` runs on `aws-lc-rs`, which adds 77 core-seconds to a clean build; its `ring` provider is deprecated.
`governor` was considered for the rate limiter that the client API and the transport share. It refuses a cost instead of
recording a debt, and fixes the rate at construction. The transport learns a read's cost afterwards, and changes a peer's
rate on admission, so one limiter of 20 lines stayed.
