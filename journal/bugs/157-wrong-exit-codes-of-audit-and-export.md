# 157: `audit` and `export` had wrong exit codes

- **Found by** a model testing stored data, on 0.4.0.
- **Symptom.** `audit` passed a relay with an empty `history/`, and failed forever on a pruned relay that had once had a corrupt record. `export` failed on a complete output, with nearly 2^64 omitted heights.
- **Cause.** Neither command could tell a pruned height from a lost one. `export` subtracted two counts, of different sets of heights. The relay's audit lacked the validator's check.
- **Fix.** A pruned relay stores its first retained height in `retained-v1.bin`. Every writer removes that file when it opens the history, so a stale one cannot hide a loss.
  `export` computes the set of heights that its output lacks, and prints it. Inferring the pruned heights from the seals was rejected: a power loss during a copy also leaves a seal without its records.
- **Cost.** One file replacement per epoch on a pruned relay. The export of a server that is still backfilling now exits with 1.
- **Tests.** `export_lacks_exactly_the_heights_that_no_import_gets`, `audit_ignores_damage_only_below_*` and `export_seeds_a_new_disk_and_a_relay_directory_passes_the_audit`.
