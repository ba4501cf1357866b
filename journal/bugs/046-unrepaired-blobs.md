# A corrupt blob was read, but not repaired

**Found by** three models, testing the storage, a record of requests and the known limits.

**Symptom.** With one flipped bit in a committee, entry or log, `/v1/epochs/E` was 404 and the check of candidates 503, while the
node was ready. A past epoch stayed unknown for good.

**Cause.** The readers mapped corruption to `None`, and told nobody.

**Fix.** The [scrub](../design/blob-scrub.md) replaces them, and the node is unready meanwhile if they are live. An epoch whose log file
exists is 503 instead of 404 until then.

**Tests.** `running_member_replaces_every_blob_of_the_current_and_past_epochs` fails at af20bb4.
`member_with_corrupt_public_blobs_fetches_them_again_keeps_its_share_and_signs` accepted the false 404, and now accepts 503
instead.
