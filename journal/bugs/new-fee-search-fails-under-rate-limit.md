# The search for the last day's fees ended at one failure, or never

- **Found by** [a review](../reviews/0.5-last-connector-fixes.md) of [that search](new-erased-budget.md).

| Symptom | Cause | Fix | After it |
| --- | --- | --- | --- |
| After 6 s of refused `eth_getLogs`, or 8 s of a null receipt, the relayer spent its budget again: the balance fell from 78% to 59% | One failed request ended the search, long before the documented 2 minutes | The search repeats from the head until its timeout, unless the endpoint lacks the method | The balance stays at 78% |
| With 200 requests per 15 s and 70 transactions in the last day, the relayer delivered nothing in 150 s and 3,000 requests, twice. With 10 transactions it took 2 s | The search exhausted the quota, which looked like an outage. The next search had a new timeout and no progress | Receipts, samples and the remaining time outlast an outage, whose own duration does not count | It delivers after 18 s, and the search is complete |

- **Cost.** An endpoint that always refuses logs, with another code than -32601, delays messages by the whole timeout at a start with an empty directory: 125 s and 352 requests.
- **Open.** An old copy of the file prevents the search: with one of two days ago, the balance also fell to 59%. The file does not say when its process ended, so the fix is a search at every start. That was not tried, since every restart would then delay messages. It has an expected failure.
- **Tests.** `message-budget.test.ts`: "counts its fees after a rate limit", "completes a search" and "counts the time of interrupted searches".
