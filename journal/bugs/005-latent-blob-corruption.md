# Corrupt copies of bundles, logs and the genesis seal were never replaced

**Found by** a model that reproduced the known safety limits on real processes.

**Symptom.** One flipped bit per holder, a minute apart, destroyed every copy of an absent member's bundle, of the sealed log or
of the genesis seal. All holders stayed ready. The group key was lost, or the chain stopped.

**Cause.** Nothing read those files again. A restarted holder noticed, but fetched no decision before a quorum had answered its
poll.

**Fix.** The [scrub](../design/blob-scrub.md) verifies them every 20 s. A position below the checkpoint is fetched without a quorum.

**Tests.** The five tests of corrupt logs, Opens and bundles in the simulator's `safety/scrubs.rs` fail at af20bb4, and so does
`running_member_replaces_every_blob_of_the_current_and_past_epochs`, which covers the seal.
