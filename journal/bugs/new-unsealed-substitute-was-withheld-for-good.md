# One flipped bit made a height answer 503 for good

**Found by** a model that tested [the substitutes](new-sealed-height-changes-bytes-again.md) on seven processes. No release has it.

**Symptom.** Ten records of the running epoch were corrupt, each of a height with variants. After the epoch's end, seven stayed 503 on that validator, and `pelagic get` failed. No problem was reported, and `audit` passed.

**Cause.** The review of an ended epoch is what usually finds such a record. A height of an ended epoch counted as one whose original a seal would supply. But a variant reaches the file of variants only if the seal finds it in a record, and nothing else fetches it.

**Fix.** An entry of `originals-v1.bin` says whether its segment had a seal. If it had none, and the later seal's chunk is complete without the original, the entry is removed, and the substitute is served.
Protecting only segments with a seal would be simpler, but would change the bytes after a lost seal, although its next copy restores them.

**Cost.** Such a height changes its bytes, as in 0.4.0, and as after any repair in the running epoch. A height whose seal was lost together with its record and its file of variants does too.

**Test.** `substitute_of_an_unsealed_height_is_served_once_its_seal_lacks_the_original`.

**Superseded.** [A duplicate of each record](../design/duplicate-records.md) now restores such a height, and the rule above is deleted.
