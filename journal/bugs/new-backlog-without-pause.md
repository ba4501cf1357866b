# The relayer replayed a backlog that appeared without a pause

- **Found by** a model testing the connectors.
- **Symptom.** A stale relay had just delivered when the healthy one returned, 6,000 heights ahead. The relayer paid for 11 to 13 old heights.
- **Cause.** Only a pause of 5 s was taken as the sign of a backlog.
- **Fix.** It also starts again from the latest height if the client has verified one that is over 8 ahead. The client exposes its mark for that, as Rust's does.
- **Test.** "skips the backlog that another relay shows without a pause".
- **Cost.** One request for the latest height after a burst.
