# `audit` passed a node whose history was gone

- **Found by** a model testing the operator's tools.
- **Symptom.** With `history/` missing or empty it exited with 0, and without `--anchor` it listed none of the journal's certificates.
- **Cause.** The record of the synced heights was inside `history/`, and the anchor was taken from the opened history.
- **Fix.** It compares the history with the files outside it. `data/anchor.json`, or a certificate in the journal, shows that a history existed. The listing precedes the failure.
- **A failed attempt.** To expose an older copy of `history/` too, it required the height of the checkpoint in the journal's last compaction, which follows a sync of the history. In 300 simulator seeds, that rejected 1,119 of 102,980 compactions: a node that is catching up has a final certificate above its history. So an older copy still passes, like the history of such a node, and the summary gives its last height.
- **Test.** `audit_lists_the_journal_and_fails_if_the_history_is_missing_or_empty`.
- **Cost.** None.
