# Hedged downloads on a shared link

The fix of [159](../bugs/159-slow-source-fails-pruned-heights.md) asked one more source every 500 ms. If the caller's own link is the bottleneck, that
[multiplies the download](../bugs/new-hedging-overloads-slow-link.md). One request cannot tell a slow link from a slow source.

| option | result |
| --- | --- |
| Delay each hedge by twice its source's longest request of the last minute | The fix of 159. It knows nothing at the first request, and did not cover the ranges. |
| Double each delay | Computed: at 40 kB/s, the first attempt has 40% of a chunk after 7.5 s. |
| No hedge while the rate exceeds a threshold | Argued. A slow source just above it brings 159 back, and a link just below it is overloaded. |
| Cancel the second attempt after its delay | Argued. It halves a slow link, and cancels a healthy source that needs 2 s. |
| **Compare the received bytes, cancel the slower attempt, and pause in proportion to its bytes** | Chosen. A silent attempt costs nothing, so it continues. A cancelled one is queued again, since the faster one may lie. |

Six proxies shared one link to a validator. A pruned relay fetched three chunks of 262 kB, beside its streams. Each cell is one run.

| link | 0.4.0 | the fix of 159 | now |
| --- | --- | --- | --- |
| 100 kB/s | 3.0 s | 503 | 3.9 to 4.1 s |
| 50 kB/s | not run | not run | 8.5 to 9.5 s |
| 40 kB/s | 9.2 s | 503 | 503 |
| 40 kB/s, one upstream | not run | 503 | 8.0 s |
| `import` of 1.1 MB at 150 kB/s | 8.4 s, 1.13 MB | exit 1 after 31 s, 4.7 MB | 9.2 s, 1.37 MB |

So surviving a slow source costs up to a third more bytes on a slow link. Where that exceeds a client's 10 s, the download continues for its next request.
Each source that trickles now delays a healthy one by about 1 s instead of 0.5 s.
