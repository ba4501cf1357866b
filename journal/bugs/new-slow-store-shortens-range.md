# A slow store made `getRange` return nothing

**Found by** a model testing the clients.

**How it showed.** With a store that took 600 ms, a stale relay and a slow healthy one, a range of final heights was empty.

**Cause.** The healthy endpoint's verified latest height exposed stale answers only after the store had written it.

**Fix.** It does so at once, as in Rust. `getLatest` still returns only a stored height.

**Tests.** "rejects a stale empty page while the store is still writing a higher mark".
