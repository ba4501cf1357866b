# A former network's initial key keeps a leaver from retiring (open)

**Found by** a model testing [the fix for a former first epoch](new-former-network-first-epoch.md), on real processes, in 2 of 2 runs.

**Symptom.** Keys that were made with `--first-epoch 500` for a former network join the recovered one, and leave. The node erases its share, but stays `joining`, by reading until epoch 1,524.

**Cause.** It imports the former identity's initial key too. That key's name has a range but no chain, and the range outlasts the departure's record.

**Options, by reading.** It was found after the last change of the product, so none was built. `keygen` could erase the key, but cannot tell it from one for this chain, and the node may have
imported it. A chain in the key's name is a format change. Undoing the fix would make every such candidate create new keys. The runbook's manual erasure applies.

**Test.** `leaver_erases_the_key_of_a_former_identity_with_a_later_range` is expected to fail.
