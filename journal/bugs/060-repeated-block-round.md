# A repeated block skipped the check of its round

**Found by** a model testing agreement and the chain API.

**Symptom.** A repeated child with a lower round than its parent, and a final hash with round 0, both got a plain 200.

**Cause.** Both shortcuts preceded the check, and compared only hashes.

**Fix.** The round is checked first. A block of a final height must equal the certificate in hash, round and parent, or it is
ruled out.

**Tests.** `repeated_block_has_its_round_checked` and `final_hash_with_another_round_is_ruled_out` fail at af20bb4.
