# A browser's cache served a former chain

**Found by** a model testing the clients.

**How it showed.** After a URL moved to a new chain and the page got the new anchor, calls for cached heights failed with
`invalid_signature`.

**Cause.** Certificates are cached as immutable for a year, by URL.

**Fix.** Requests use `cache: "no-store"`, as the status page's already did.

**Tests.** "reads no certificate of an earlier chain from the browser's cache", in Chromium.

**Cost.** A browser downloads a repeated height again.
