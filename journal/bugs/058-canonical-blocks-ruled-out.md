# One wrong parent ruled out all later blocks

**Found by** a model testing agreement and the chain API.

**Symptom.** After one submission with a wrong parent, 48 of 48 canonical blocks got `can_become_final: false`, and that member
stopped voting.

**Cause.** Each child inherited its parent's verdict, and nothing revoked one.

**Fix.** The orphans are whole blocks above the final height. When a hash becomes final or is corrected, its descendants are
no longer ruled out.

**Tests.** `descendants_of_a_mistaken_block_are_accepted_once_its_correct_version_is_final` in the simulator's `safety/answers.rs`
fails at af20bb4.

**A wrong first fix.** It also held those descendants again, to save their resubmission. A model testing the fix showed that a
mistaken child, which had got `can_become_final: false`, was then certified between the corrections of its parent and of itself.
`correction_makes_no_ruled_out_descendant_a_candidate` covers that.
