# A received share stayed in a free block

- **Found by** a model that cut the power of ext4 images during `migrate` of 0.4.0.
- **Symptom.** After a power loss during the receiver's `fsync` of the share, the raw disk kept it beyond its erasure, in 39 of 60 aimed attempts.
- **Cause.** `tar` wrote it, without the durable zero-filling by which a node makes each block reachable first.
- **Fix.** The receiver writes each file of `secrets/` as a node does. Temporary files are not sent, since they would collide with those of that write.
- **Cost.** Two more syncs per secret.
- **Test.** `receiver_writes_the_share_as_a_node_does`.

The same tester saw `decommission --force` time out on a running 0.3.0 node, and leave a fence that would stop its successor. A timeout now removes a fence that the command has created (`process_that_ignores_the_fence_keeps_an_unfenced_directory`).
