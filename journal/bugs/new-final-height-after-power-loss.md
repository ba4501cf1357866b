# A power loss took back the chain API's final height

**Found by** a model that checked a record of clients' requests.

**Symptom.** `GET /v1/blocks` answered 8, and after a power loss `null`. A sibling of height 8 then got a plain 200.

**Cause.** Only a client's read synced the history.

**Fix.** `GET /v1/blocks` syncs it too, and reports no height above the synced ones. `/v1/status` must answer on a hung disk, so
it still reports the height in memory, and says `recovering` after a start.

**Tests.** `reports_only_a_final_height_that_the_history_has_synced`.

**Cost.** A chain node that polls this route causes one history sync per height, on a thread of low priority.

**A wrong first fix.** After a jump it reported the highest synced height, which was below that of `/v1/status`. A model testing the fix
found that. The answer is now 503 until the first certificate is stored.
