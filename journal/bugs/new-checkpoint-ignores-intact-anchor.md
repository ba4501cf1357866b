# `checkpoint` called a complete history empty

- **Found by** a model testing the operator's tools.
- **Symptom.** With one flipped bit in `history/anchor.json`, it reported "the heights []", although `data/anchor.json` was intact.
- **Cause.** It had its own rule for choosing a copy of the anchor, and took a successful opening for a confirmation. A history opens with any anchor that equals its copy.
- **Fix.** The node, `audit` and `checkpoint` share `select_anchor`, which prefers the copy that the records' checksums confirm. Without one, as on a relay, the error names the file to replace.
- **Test.** `checkpoint_takes_the_copy_of_the_anchor_that_the_records_confirm`.
- **Cost.** One more read of the last records.
