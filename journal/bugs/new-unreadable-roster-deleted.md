# One read error deleted an acknowledged roster

**Found by** a model that looked for the mistake of `bug-new-unreadable-log-overwritten.md` elsewhere.

**Symptom.** After one `EIO`, the roster was gone for good. A submission over a corrupt roster stopped the node.

**Cause.** An unreadable file counted as corrupt, and was deleted. The write first compared the stored file, and passed on its error.

**Fix.** The file stays, and counts as absent while it is invalid. A start rereads it every 5 s until its epoch is sealed.

**Same mistake elsewhere,** by reading. Objects, the genesis seal, anchors and format files are rewritten only with their own content. An
unreadable secret or journal stops a start. Two small cases remain: a complaint that is stored during a read error replaces the earlier ones in
that ceremony's report, and a sweep whose reads start to fail midway can delete a bundle's common part, which is then fetched again.

**Test.** `roster_survives_a_transient_read_error_and_only_an_unconditional_put_replaces_it`.

**Cost.** None.
