# Hedged downloads overloaded a slow link

- Found by the tester of [159](159-slow-source-fails-pruned-heights.md), whose fix caused it.
- Symptom: with six healthy upstreams behind 100 kB/s, a pruned relay answered 503 for every old height. `import` from six sources at 150 kB/s exited with 1. 0.4.0 did neither.
- Cause: each source was asked after 500 ms, each upstream's range after 3 s, and no attempt was cancelled.
- Fix and cost: [hedged downloads](../design/hedged-downloads.md).
- Tests: `sources_behind_one_slow_link_send_a_chunk_about_once`; `source_that_needs_seconds_outlasts_slower_ones_before_and_after_it` guards the fix of 159.
  At 40 kB/s, repeated hedges still caused a 503: `no_hedge_starts_while_the_cancelled_one_has_shown_a_shared_link`.
