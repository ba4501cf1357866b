# A proxy's crash lost logs that it had not begun to send

- **Found by** reading [the known issue](../design/stored-filters.md).
- **Symptom.** A poll shared a batch with a slow call. After a SIGKILL during that call, the next poll was `poll_interrupted`, and an ethers listener missed those events.
- **Cause.** The record became pending when the poll ended, and not when the response was ready.
- **Fix.** The server writes it just before it sends the response. It costs nothing.
- **Test.** `proxy-filters.test.ts`: "a poll loses no log if the proxy crashes during another call of the batch".

## The rest has no fix

The write of a record and that of a socket are two system calls. A crash just before the second, and one just after it, leave the same files. The client's next request is the same in both, since it has only the filter's id.
So the next process answers both alike: with the logs, which repeats events in one case, or without them, which loses events in the other. It reports the blocks instead. The window is now that of the two synced writes around the response.
