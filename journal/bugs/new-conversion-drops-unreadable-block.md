# The journal's conversion dropped an unreadable block

**Found by** a model testing the storage fixes, before their release.

**Symptom.** The last used block of a journal of 0.1 or 0.2 returned `EIO`. The node started without the commits in it, and converted the rest.

**Cause.** The new reader takes unreadable blocks for zeros, and relies on `journal-end` to notice a loss. Those releases have none.

**Fix.** Any unreadable block of an unconverted journal stops the node.

**Test.** `refuses_to_convert_an_unpadded_journal_with_an_unreadable_block`.
