# 159: One slow source failed every pruned height, and a pruned seal was never repaired

- **Found by** a model testing stored data, on 0.4.0.
- **Symptom.** With a first upstream at 8 kB/s, or a source that answered 429, each old height got 503 after 10 s. A corrupt seal of a pruned epoch left its report `report_pending`.
- **Cause.** Sources were asked one at a time, for 60 s each, and a dropped download counted against nobody. Only segments with a stored height were scrubbed, or had their seal fetched.
- **Fix.** One function, `hedge_attempts`, overlaps the requests for seals, chunks, ranges and rounds, and cancels none before one succeeds. A source is asked after 500 ms, or twice its longest
  request of the last minute, so that a slow link of the caller does not multiply the downloads. That duration includes dropped requests, and ranks the sources. A late index is awaited for 2 s.
  A relay fetches the seal of every ended epoch, and each batch of its scrub reads one pruned seal with its variants. Corrupt variants are rebuilt from the upstream whose bytes have the stored digests.
- **Of the same kind,** from a model testing the clients: a 429 delayed every report of a full relay by 60 s, and a trickled `/v1/rounds` failed every old round. The same change fixes both.
- **A race that its test found** in 2 of 36 runs under load: a relay can be ready before an upstream counts as connected, and then had no source. It now skips only those that have failed.
- **Cost.** A new pruned relay downloads one seal per past epoch.
- **Tests.** `slow_and_overloaded_sources_delay_no_index_seal_or_chunk_for_long`, `overloaded_source_hides_neither_*`, `upstream_that_trickles_a_round_*` and `pruned_relay_replaces_a_corrupt_seal_*`.
