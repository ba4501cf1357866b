# One wrong parent ruled out all later blocks

**Found by** a model testing agreement and the chain API.

**Symptom.** After one submission with a wrong parent, 48 of 48 canonical blocks got `can_become_final: false`, and that member
stopped voting.

**Cause.** Each child inherited its parent's verdict, and nothing revoked one.

**Fix.** The orphans are whole blocks above the final height. When a hash becomes final or is corrected, its descendants are held
again.

**Tests.** `descendants_of_a_mistaken_block_are_held_once_its_correct_version_is_final` in the simulator's `safety/answers.rs`
fails at af20bb4.
