# `pelagic get` hung beside `pelagic watch`

**Found by** a model testing the clients and the relay.

**How it showed.** With a shared mark and answers that took 600 ms, `get` received 34 valid answers in 20 s and returned
none. Beside a suspended `watch`, it waited for the lock forever.

**Cause.** `get_latest` repeated until its answer equalled the file, which the other process kept raising. The lock had no
timeout.

**Fix.** `get_latest` obeys the mark at the start of the call, and returns the client's own highest result if that is higher,
as TypeScript does. A writer that finds the file locked writes the next *slot* file, and the mark is the highest slot.

**Tests.** `latest_returns_while_another_process_keeps_raising_the_mark`,
`latest_is_not_below_the_result_of_a_concurrent_call` and `suspended_writers_neither_block_nor_lower_the_mark`.

**Cost.** Two small files per concurrent writer. Earlier releases read only the first.

| option for the lock | verdict |
| --- | --- |
| a timeout | every `get` would fail for as long as a `watch` is suspended |
| an append-only file | compaction needs the lock again |
| a directory with one renamed marker, as in TypeScript | the documented option names a file |
| **slots** | chosen, and the only one built: no wait, the same format, and each slot only rises |
