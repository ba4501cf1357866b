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

## One hedge per shared link

The column "now" above still failed at 40 kB/s. There the chunk and six streams take 9.2 of the request's 10 s, so 32 kB remain for hedges, and each takes about 20 kB.
A hedge that slows the best attempt to 75% of its peak shows that the link is the bottleneck. The pause is then eight times as long, while that attempt keeps a quarter of its peak.

| option | three chunks at 40 kB/s, three runs |
| --- | --- |
| A pause four times as long, in each race by itself | 503 for all nine, presumably since the enclosing race still asks for the range after 3 s |
| **Eight times, shared with the enclosing race** | 9.7 to 9.9 s, 389 to 395 kB. 0.4.0 in one run: 9.2 s, 368 kB |

`import` at 150 kB/s took 8.1 s and 1.21 MB, in one run. One hedge remains, so links of about 37 to 39 kB/s (computed) get a 503 that 0.4.0 avoided.
Two slow sources that share a link of their own, or whose rate varies, can now delay a healthy third by up to 32 s instead of 4 s, in proportion to the cancelled bytes.
