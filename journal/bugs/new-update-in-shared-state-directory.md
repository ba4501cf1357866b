# A stored update is missed in a shared state directory

- **Found by** [a review](../reviews/0.5-last-connector-fixes.md).

`follow` was killed during an update, which reached EthereumJS 6 or 10 s later.

| Case | Symptom | Control | Cause |
| --- | --- | --- | --- |
| The consensus client had changed from A to B, and returned to A at B's crash | `finalized` fell from 14 to 7, and from 25 to 18 | It did not with a standby that had sent no update | A process reads the file only [until its first update](new-standby-ignores-stored-update.md) |
| Two nodes behind two paths of one HTTP proxy had one secret and one directory | It fell from 9 to 4, and from 17 to 12. In a run on overloaded cores it did not, probably since the restart outlasted the delay | It did not with two directories | The file's name covers only the secret and the origin, so the other process erases the record |

- **Open.** Neither is a regression, and both were found too late to test a fix, so none was tried. For the first, a process could read the file before every update. For the second, the name could cover the path, which would not separate two containers with the same URL.
- **Tests.** Expected failures in `finalizer.test.ts`: "... after it has sent an update itself" and "... if another node shares the file". The second names the file itself, so a fix of the name needs a test with processes.
