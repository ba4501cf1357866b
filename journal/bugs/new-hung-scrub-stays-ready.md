# A node or relay with a hung scrub stayed ready

**Found by** a model testing the operator's tools, which made single system calls hang. The relay's part showed while fixing it.

**Symptom.** With the read of `format.json` hung, the scrub stopped. 50 s later the node was ready, and a deleted share file was not
restored. A relay reported no hung access at all, and ignored `SIGTERM` during one.

**Cause.** `monitor_access` timed single system calls, so each call site had to remember it. Two fixes had added sites
(`bug-new-hung-file-access.md`). The relay never read the monitor, and its runtime waited for blocking tasks without a limit.

**Fix.** Whole operations are timed where they start: a step of the scrub, each blob or secret operation of the store, the chain API's
disk tasks, a sync of the history, the upgrade record, and the relay's disk tasks. A nested access restarts the timer. A relay reports
`disk_stalled`, and waits at most 5 s for such a task when it exits.

| other option | why not |
| --- | --- |
| Time each remaining call | There are dozens, and the next new one would be missed again |
| One timer per operation, without restarts | A scrub step may verify 4,096 signatures at a low priority, so a busy processor would count as a stalled disk |

**Tests.** `hung_open_of_the_scrub_is_a_stalled_disk`, `relay_is_unready_and_can_stop_while_a_file_access_hangs` and
`nested_access_restarts_the_timer_of_its_operation`. A test that hung the listing of `blobs/` was dropped, because it passed without the fix.

**Cost.** One more clock read per nested access. A thread that gets no processor or lock for 15 s inside an operation also counts as stalled.

**A gap in the fix.** A model testing it hung the reads of client requests. The relay still ignored `SIGTERM`, because the client API joined
its threads without a limit. It now waits 10 s (`relay_stops_while_the_read_of_a_request_hangs`). Those threads also serve `/readyz`,
which then fails with no answer instead of a 503.
