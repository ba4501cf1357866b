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
