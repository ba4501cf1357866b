# Lagging streams kept a Rust watcher from a healthy endpoint

**Found by** a model reading the client.

**How it showed.** With `max_stream_count` streams that lagged but kept delivering, a further endpoint that was 200 heights
ahead was never used.

**Cause.** An idle endpoint only replaced a stream that failed.

**Fix.** Every `stall_timeout`, the watcher asks one idle endpoint for its latest height, and reads pages if that is over 32
ahead. TypeScript follows all its endpoints.

**Tests.** `watcher_uses_an_idle_endpoint_that_is_far_ahead_of_its_streams`.
