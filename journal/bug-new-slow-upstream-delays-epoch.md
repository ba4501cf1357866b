# A slow upstream delays a relay's answer for the next epoch (open)

**Found by** a model testing the fixes of the clients and connectors.

**Symptom.** With one slow upstream beside a healthy one, the 404 for the next epoch takes 30 s. af20bb4 takes 0.8 s.

**Cause.** So that a lagging upstream hides no document, `document_proxy.rs` no longer shortens its deadline after a denial.

No fix was attempted, and it has no test yet.
