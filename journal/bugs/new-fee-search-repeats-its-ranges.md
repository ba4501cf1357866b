# The search for fees repeats its ranges after each exhausted quota

- **Found by** [a review](../reviews/0.5-last-connector-fixes.md).
- **Symptom.** The destination had 7,267 blocks of the last day, and its endpoint allowed 10 blocks per `eth_getLogs` and 200 requests per 15 s. A relayer with an empty directory delivered after 194 and 279 s instead of the documented 2 minutes, and warned that fees were omitted. It had searched 1,900 and 900 blocks. Without the quota, it searched all and delivered after 12 s.
- **Cause.** [The search keeps its receipts](new-fee-search-fails-under-rate-limit.md), but not its ranges, which take two requests each. The wait for a new quota does not count toward the timeout, so a longer quota window should delay messages further.
- **Open.** It is no regression of that fix, before which such a search never ended, but 0.4.0 had no search. No fix was tried. Keeping the ranges needs a rule for reorganizations.
- **Test.** An expected failure in `message-budget.test.ts`: "completes a search whose ranges of logs exceed the endpoint's quota".
