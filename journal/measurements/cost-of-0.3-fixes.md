# What the fixes cost against af20bb4

`docs/performance.md` has the commands, and the figures of e2025b4. An earlier series measured 7ad7c68, whose commits had two
concurrent syncs and none for the end position. It ran three times each, alternately, on the same kind of machine.

| | 7 validators: af20bb4 | 7ad7c68 | 400 validators: af20bb4 | 7ad7c68 |
| --- | --- | --- | --- | --- |
| p50, ms | 22, 22, 24 | 22, 27, 22 | 119, 147, 118 | 209, 364, 184 |
| p99, ms | 28, 30, 34 | 29, 33, 29 | 144, 207, 135 | 279, 5,176, 245 |
| Core-ms per height and validator | 8.3, 8.4, 9.0 | 8.7, 10.4, 8.6 | 8.4, 9.5, 8.4 | 12.0, 15.2, 11.0 |
| Syncs per height and validator | 3 | 6 | 3 | 5 to 6 |

The run with 5,176 ms violates P6. It lost 11% of its processor time to other guests, and no other run of that series lost over 2%. The
first run of e2025b4 lost 8% and kept the promise. With 400 validators on one machine, the fixes thus use up the margin that af20bb4 had.

The third sync adds about 70 ms to the median there, and nothing measurable with 7 validators. It was kept, because it closes a way to
forget a vote, and the 2 s still hold.

## At the release

Three alternating runs of af20bb4 and 20e8414, on one otherwise idle EPYC virtual machine with 32 cores, one disk and no IFMA.

```sh
pelagic bench --devnet --churn 0 --validators 7 --heights 400 --epoch-length 100000 --round-interval-ms 50
pelagic bench --devnet --churn 0 --validators 400 --heights 60 --epoch-length 43200 --phase-window-ms 4000
```

| | 7 validators: af20bb4 | 20e8414 | 400 validators: af20bb4 | 20e8414 |
| --- | --- | --- | --- | --- |
| p50 | 21, 19, 23 | 24, 22, 22 | 192, 109, 112 | timeout, 273, 226 |
| p99 | 28, 25, 29 | 30, 28, 28 | 276, 125, 137 | timeout, 381, 283 |
| Core-ms per height and validator | 7.9, 7.3, 8.4 | 9.0, 8.7, 8.7 | 9.8, 7.7, 8.0 | timeout, 13.6, 12.1 |
| Syncs per height and validator | 3 | 9 | 3 | 9 |
| Median memory, MiB | 17 | 21 | 23 | 28 |

The host was contended during the first run of each build. That of af20bb4 took 140 s for both commands, and the other reached the timeout of 150 s.
