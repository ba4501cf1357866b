# `pelagic checkpoint` needed the anchor of its first directory

- **Found by** a model reading the command.
- **Symptom.** With a corrupt `anchor.json` in one of two directories, it succeeded in one order of the arguments only.
- **Cause.** It read only the first directory's copy.
- **Fix.** It takes the first copy with which every history opens. Each record's checksum covers the anchor, so another chain's history is still refused.
- **Test.** `checkpoint_takes_the_anchor_from_any_directory`.
