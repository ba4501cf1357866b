# An interrupted conversion lost the floor

**Found by** a model testing upgrades, by reading. A failed write of the floor reproduced it.

**Symptom.** A directory of 0.3.0 with a log and no share gets a floor when it is converted (M4). After a crash or a write error in that step it had none,
so it could not derive a missed share until it had caught up with a quorum.

**Cause.** `convert_format` wrote `format.json` first, so no later start repeated the conversion.

**Fix.** `format.json` comes last.

**Cost.** After a crash between the two writes, 0.3.0 refuses the floor as a malformed secret. One write later it would refuse the directory anyway.

**Test.** `conversion_gives_a_floor_only_to_a_directory_with_a_log_and_no_share_from_before_floors`.
