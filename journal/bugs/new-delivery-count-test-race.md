# A client test read a counter too early

- **Found by** a CI run under load.
- **Symptom.** `watcher_resumes_after_every_kind_of_bad_stream` got every height, but counted 0 deliveries instead of 3.
- **Cause.** The server counts a delivery after writing it, so the test could read the metric in between. With a pause of 300 ms there, 10 of 10 runs failed so.
- **Fix.** The test waits for the count to reach 3, and then requires exactly 3. With the same pause, 10 of 10 runs passed. The product is unchanged.
