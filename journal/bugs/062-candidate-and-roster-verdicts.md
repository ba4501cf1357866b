# A valid candidate made its roster fail, and another chain's identity blocked an address change

**Found by** a model that tested rosters, and one that reproduced the known safety limits.

| symptom | cause | fix |
| --- | --- | --- |
| A `valid` candidate with a duplicate field made its roster fail with 400. | Candidates were parsed through a JSON value, and rosters from the text. | Both are parsed from the text. |
| A `valid` candidate with a `staker` of 2 MB made it fail with 413. | Only `keygen` limited `staker`. | Every check of an identity does, and a candidate's text has at most 2,048 bytes. |
| A member's pending address change became `stale_sequence`. | The identity table recorded a staying member's identity for another chain. | A handoff skips such an identity. The table of the genesis is unchanged. |

**Tests.** `candidate_that_would_make_its_roster_fail_is_malformed` in the node's `api/candidates.rs`, and
`identity_for_another_chain_makes_no_address_change_stale` in the identity table's tests.

**Cost.** None for an identity that `keygen` wrote.
