# `export` passed an unsealed manifest with a corrupt height count

- Found by the tester of [154](154-export-deletes-intact-files.md).
- Symptom: after a flipped bit, `export` exited with 0 and reported 612 unsealed heights of 100, and kept that manifest. 0.4.0 kept it too, with exit 1.
- Cause: no hash covers the count, and a manifest is never replaced by a shorter one.
- Fix: a manifest whose intact last chunk has another count is corrupt. It costs one more read of that chunk.
- Test: `export_repairs_the_height_count_of_an_unsealed_manifest`.
