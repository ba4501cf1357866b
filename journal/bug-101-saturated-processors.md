# 400 members on busy processors exceed 2 s (open)

**Found by** a model that ran 400 validators on one machine.

**Symptom.** A burst of 30 blocks took 2,982 ms, and the first window of `oversized-chunks` had a p99 of 3,447 ms. Hosts with one
core for 17 validators finish no genesis.

**Not traced,** and no fix was attempted. It has no test in CI; `scenarios/oversized-chunks.toml` shows it with 400 validators.
