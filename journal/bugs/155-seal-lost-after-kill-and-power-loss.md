# 155: A kill and a later power loss dropped a seal or its variants

- **Found by** the `disk-losses` seeds 4115291 and 4119211 of the model build, and shown on a relay by a model testing stored data.
- **Symptom.** A pruned height returned with other bytes, or its seal was gone.
- **Cause.** A process was killed between the rename of such a file and the sync of its directory. The next one read the file, and relied on it.
- **Fix.** Each writable opening syncs `seals/` and `variants/`. That replaces the special case for a directory's first file. With only this change on 0.4.0, both seeds pass.
- **Cost.** Two directory syncs per start.
- **Tests.** `pruned_variant_survives_a_kill_at_any_write_and_a_later_power_loss`. The simulator's `check-mutations` runs both seeds. Any change of the protocol redraws a seed's faults,
  so `seal_or_variants_that_a_restart_has_found_survive_the_next_crash` applies their sequence directly.
