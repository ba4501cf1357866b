# TypeScript client

## Verification cost

**Problem.** A final certificate has two signatures, and a browser must verify two certificates per
second in JavaScript, and more when it catches up.

Three alternating runs on a shared machine (tuning figures), Node.js 20, `@noble/curves` 2.5.2, in
milliseconds per final certificate:

| Design | Runs |
| --- | --- |
| The library's `verify`, twice | 82, 73, 73 |
| Miller loop lines precomputed for the generator and the group key | 60, 58, 63 |
| Also one randomly weighted check for signature and receipt (chosen) | 40, 41, 42 |
| The same over a batch of 100 (chosen for ranges and stream backlogs) | 16, 18, 12 |

Wrong guess: the first version (commit 8732a14) switched to Pippenger's method from 64 points. With
128-bit weights the library's interleaved multiplication was faster at every size that a page of 100
certificates reaches: 22 and 30 ms against 40 and 58 ms at 64 points, and 57 and 66 against 92 and
88 at 200. The switch was removed, after the batch row above was measured.

## High-water mark

A file that holds one number needs a lock: a process reads 5, another writes 10, the first writes 7.
Node.js has no `flock`, and a lock file survives a crash. Each height is therefore the name of an
empty file (or a `localStorage` key). The mark is the maximum, and a marker is removed only after a
higher one is durable. There is no content to tear and no lock to recover.

The mark alone does not make `getLatest` monotonic: two concurrent calls both pass the check and can
complete in either order. The client returns the highest certificate that it has returned so far.

## Stream timeout

A timeout on received bytes lets a stalled endpoint hold a subscriber forever with keep-alive
comments. The timer is reset only by an event, and any event that is not the next certificate ends
the connection. The cost is that in a real stall every subscriber reconnects once per timeout, which
is why the default is 10 s and reconnection has jitter. `EventSource` was not used: it hides status
codes, cannot change endpoints and is missing from Node.js 20.

## An abort that stopped working

Every mock test passed, but against a devnet the example chain node never exited: its stream's socket
stayed open after `AbortController.abort()`. In Node.js 20, once a garbage collection has run, the
signal of this request no longer reaches the response body. The stream timeout used the same signal,
so a stalled endpoint could have held `watch` forever. The mock streams were too short to see a
collection. The client now cancels the body's reader itself, and the stream tests force a collection
before each failure.

## One healthy endpoint among faulty ones

**Problem.** Version 0.1 stayed on an endpoint until it failed. With a relay that had lost its upstream
listed first, `getLatest` returned height 1 at height 121.

| Option | Outcome |
| --- | --- |
| A preferred endpoint, and hedged requests after 200 ms | Not built. An endpoint that answers in 199 ms, or one height per page, stays preferred. |
| One stream, and periodic probes of the others | Not built. The lag is the probe interval, and a probe costs a relay more than an event. |
| Every request and stream to all endpoints (chosen) | No ranking to manipulate. Traffic grows with the number of endpoints; verification does not. |

"Latest" and "not final" cannot be proved, so the others get a grace period. A silent endpoint and a
distant healthy one look alike until it ends. 500 ms is less than a cold HTTPS request at a round trip
of 220 ms, and 1 s leaves nothing for verification, so it is 750 ms. Remembering silent endpoints
between calls would save that wait, but one delay of the healthy endpoint would then hand the calls
to a stale one. Leaving their requests open would keep a script's process alive.

Three cases that the first version (commit 6107da7) got wrong, found by reading it:

- `latest?min_height=` made a real stale relay wait 2 s, and so use up every grace period. Now only an
  endpoint that answered below the mark is asked to wait, and the call does not wait for it.
- A page of 100 can take longer than the grace period on a slow link, and a stale endpoint's empty
  page then ended the range. A slow page now triggers a request for that endpoint's latest height.
- `watch` retried a restarting endpoint only after a silent one had timed out.

A forged batch costs as much as a valid one. A stream's batch grows from 8 only while it is valid, the
client does not locate the forgery in a batch, and a forger's later answers are verified last.

Over HTTPS, `getLatest` was up to 2.2 s behind the chain while `watch` was 55 ms behind: nginx counts
`s-maxage=1` in whole seconds, and the grace period adds to that. A time bucket in the URL was rejected,
since on a busy cache clients with fast clocks fill each bucket early. Without nginx's cache of `latest`,
the maximum was 0.9 s.

## Catch-up rate

**Problem.** 85 heights/s, with event loop pauses of 1.7 s; the target is 300 and 100 ms. The pairing
was already batched. With the library, each of a certificate's two signatures took 2.6 ms to hash and
1.2 ms to decode. Tuning figures from a shared machine, one thread:

| Step | Heights/s |
| --- | --- |
| Own G1 code on `bigint` (commit 6107da7): isogeny and cofactor once per batch, no inversions, Jacobian formulas, Pippenger's method on random digits | 251, 266 |
| The same on 24-bit floating-point limbs | 362 to 389 |

On a dedicated machine `watch` then made 357, 283 and 335. Loading the modulus from memory (9% of a
multiplication) and stream batches of up to 256 instead of 128 gave 394, 435 and 409 on another, where
version 0.1 was also 5% faster. Shorter carry chains were 15% slower: the limit is throughput.

| Field multiplication | µs |
| --- | --- |
| `bigint`, remainder; Barrett reduction | 0.42; 0.40 |
| Limbs, inner loop unrolled | 0.33 |
| Limbs, fully unrolled by a generator (chosen); squaring | 0.24; 0.21 |

Wrong guess: unrolling only the inner loop would be three times as fast as `bigint`. Its 15 sums spill
from the registers. The isogeny's kernel is rational, so Vélu's formulas need one point instead of the
standard's 53 coefficients, and run once per batch. Subgroup checks stay per point, because the cofactor
is divisible by 3. Workers were not built: they need bundler support, and one thread meets the target.
Verification is a generator, which one driver runs at once and another in 8 ms slices.

## Pairings

**Problem.** A first `getLatest` took 961 to 1,607 ms with 16 to 32 forging endpoints; the target is 1 s. Each forgery claims a
higher height, so each must be rejected, and a batch check cannot find one valid answer among invalid ones. Stopping at the
grace period was rejected: forgers could then make a stale answer win. The library's pairing was 31 of a rejection's 38 ms.

| Two Miller loops and a final exponentiation, on a shared machine | ms |
| --- | --- |
| `@noble/curves` | 31 |
| The tower on floating-point limbs, with monic lines | 15 |
| An Fp2 product as two sums of products, without Karatsuba's additions | 13 |
| Unrolled linear combinations (chosen) | 10.6 |

A first call now takes 772 to 774 ms with 16 forgers, and 872 to 931 ms with 32, at a load average of 50 on 32 cores. At 200, it
took up to 1,087 and 1,284 ms.

Wrong guess: 7 ms for the second row. Its additions cost more than its multiplications, because each reduces and allocates.

Reading backlogs in pages of 100 had also raised the cost of `watch`. In eight simultaneous runs of a cold process at a load
average near 300, a height took 4.91 core-ms on 0.2, 5.36 with pages, and 5.01 with this pairing. Squaring in place gained
2%, which is within the noise, and was not kept.
