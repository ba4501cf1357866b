# A jump changed an epoch's report and the list of blocks

**Found by** two models, testing keys and a record of requests.

**Symptom.** A node that started after a refresh omitted the epoch's handoff. `GET /v1/blocks` briefly listed blocks below the
final height.

**Cause.** The report took the first sharing that the node had learned for the epoch's first. A jump raised the final height
before any block was pruned.

**Fix.** The report follows the refreshes back, and is 503 while one of those sharings is missing. The list has only blocks above
the reported height.

**Tests.** `epoch_report_after_a_jump_lists_the_ceremony_before_a_refresh` and
`lists_no_block_below_the_final_height_after_a_jump` fail at af20bb4. The first version of the second passed there, because it ran
the jump's job before it looked.
