# A start after a power loss during a repair took 11 s

- **Found by** a model testing the history, with 600 scattered holes and syncs of 10 ms.
- **Cause.** Opening rewrote each unsynced range with its own snapshot and syncs.
- **Fix.** One rewrite takes up to 16,384 records of any ranges.
- **Test.** `opening_rewrites_scattered_unsynced_records_together`.
- **Cost.** That snapshot holds the blocks of all those records: up to about 75 MB if each is alone in its block.
