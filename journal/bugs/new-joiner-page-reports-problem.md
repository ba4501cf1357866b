# A healthy joiner's page reported a problem

- **Found by** a model testing the validators.
- **Symptom.** Until its handoff, the page said "This server reports a problem".
- **Cause.** The status lists `joining` among its problems, because it explains the 503 of `/readyz`. The page showed every code as a fault.
- **Fix.** The page skips that code. It still shows the state.
- **Test.** "reports no problem for a joiner that only awaits its handoff".
- **Cost.** None.
