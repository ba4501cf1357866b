# One endpoint's short pages kept a TypeScript watch behind

**Found by** a model testing the clients.

**How it showed.** Beside a healthy endpoint at 600 kbit/s, one that sent one height per page held `watch` to 1.3 heights per
second.

**Cause.** A short page started the grace period, which aborted the healthy download each time.

**Fix.** A short page that ends below the mark starts none, as in Rust. The 300 heights then took 7.3 s.

**Tests.** "waits beyond the grace period for a page, if a shorter one ends below the mark".
