# 154: `export` deleted intact files, and `import` succeeded without them

- **Found by** a model testing stored data, on 0.4.0.
- **Symptom.** One flipped bit in a chunk made a pruned relay's next export replace the seal by a shorter unsealed manifest, and delete the other chunks.
  A flipped bit in the index dropped the pruned epochs from it, and one in `v1/info` failed every later export. `import` exited with 0 without those heights.
- **Cause.** The export took the first manifest that it could complete, and knew earlier epochs only from the index. The copier accepted any unsealed manifest, however short.
- **Fix.** A manifest is replaced only by a complete one with at least its heights, seal and report, atomically and after a sync. An intact chunk is deleted only when that manifest covers it.
  The export lists its directory, and verifies every epoch there. The seals and certificates decide whether a differing `v1/info` is corrupt or foreign.
  A segment counts as copied only under its longest manifest, and `import` compares the result with the indices. It also passes over each index from its end, and stops counting failures below a proven height.
- **Cost.** Each export hashes the whole directory, including epochs that the relay has pruned.
- **Tests.** In `pelagic-archive/tests/archive.rs`: `export_keeps_*`, `export_repairs_its_index_and_anchor_*`, `crash_at_any_write_of_an_export_*` and `import_*`.
