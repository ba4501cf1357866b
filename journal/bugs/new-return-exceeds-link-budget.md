# A returning member downloaded more than its budget

**Found by** the CI, in one of seven runs: `limited_link_carries_the_history_about_once` counted 470,716 bytes against 450,000.
Syncs of 12 to 25 ms beside eight busy loops on four cores reproduce it. The member then returns while heights are still being certified.

**Causes,** from a trace of the member's messages:

1. Each peer had queued the last 2 s of agreement for it, mostly of final heights. Those 60 KB filled its link for 4 s.
2. The first page of the history waited behind them, timed out, and was requested up to four times.
3. A response to the first request was timed from a repetition to the same peer. It seemed fast, so the next page doubled.
4. That page had the shortest timeout again, behind the copies of the first, and was repeated too. One run got 236 KB for 100 KB of history.

Both suspects were wrong: no repair page was requested, and the repeated backlog of a reconnection has only the open heights.

**Fix.** While a peer refuses connections, its Certification queue keeps the newest 4 KiB. An ambiguous response counts as late, and a page
inherits the backoff of a predecessor whose timeout was premature. The test is unchanged.

| 12 runs each, under that load | KB received |
| --- | --- |
| before | 306 to 504 |
| without causes 3 and 4 | 280 to 412 |
| also without cause 1 | 186 to 258 |

**Tests.** `peer_that_refuses_connections_gets_only_the_newest_messages`, `response_to_a_repeated_request_is_not_timed_from_the_repetition`
and `page_inherits_the_backoff_only_after_a_premature_timeout`.

**Cost.** After a restart within 2 s, a member may have to fetch heights that it used to be sent. A source that answers late lengthens the
next page's timeout up to four times.
