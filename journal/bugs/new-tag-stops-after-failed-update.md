# The `finalized` tag stopped after a failed update

- **Found by** a model that read the Engine API proxy. It reproduced with a mock node.
- **Symptom.** A consensus client's update met a refused connection, or was lost and then dropped as obsolete. Until its next one, the tag did not rise, and no problem was reported.
- **Cause.** That update stayed the last one, so the process waited for the node to synchronize to its head.
- **Fix.** The update before it counts again. It still waits if the node lacks the lost head, since an own update would cancel a synchronization.
- **Tests.** `finalizer.test.ts`: "raises the tag after ...".
