# A leaver that missed its handoff was called a joiner

**Found by** a model testing on processes.

**Symptom.** Its problem read "this joiner has no share yet; keep it running until a handoff has given it one".

**Cause.** A former member without a share cannot tell whether it has registered to return, so it has a joiner's reason, `AwaitedHandoff`.

**Fix.** The message states what the node knows, and what follows for each of the two. It is only text, and has no test.
