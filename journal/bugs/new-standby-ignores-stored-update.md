# A process that started before its predecessor's crash ignored the stored update

- **Found by** [a review](../reviews/0.5-last-connector-fixes.md).
- **Symptom.** Two `follow` processes had one node and one state directory. The first was killed during an update, which arrived 5 s later, and the consensus client changed to the second. `finalized` fell from 11 to 6, and it fell in 4 of 4 such crashes. With a start after the crash, it did not.
- **Cause.** The file was read only at the start. For the same reason, a process that started during an update waited for it even after the answer.
- **Fix.** Until its first update, a process reads the file before each step. It no longer erases an inherited record, which can belong to a running process.
- **Open.** Two processes that both send updates to one node are not ordered.
- **Tests.** The two tests with "another process" in `finalizer.test.ts`.
