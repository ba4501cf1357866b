# Status page

## Connections

**Problem.** Each tab held a stream, and a browser allows six HTTP/1.1 connections per server, so the
sixth tab froze all of them.

| Option | Why not |
| --- | --- |
| One stream, shared through Web Locks | They need a secure context, and validators serve plain HTTP. |
| A stream only in visible tabs | Six windows on an operator's screens are all visible. |
| Long polls | In a stall each holds its connection for 2 s, when the page matters most. |

The page polls `/v1/status` every 400 ms, and fetches the heights that it names. After a gap it skips
to the newest 20.

## Time

**Problem.** Latency was the device's time less the server's due time, so a skewed clock or a catch-up
gave absurd values. Age counted from page load, so a stalled chain was "Live" for 5 s.

Polling would add up to 400 ms to a latency measured in the browser, and the `Date` header resolves
only seconds. The status therefore has `server_time_ms`, and latency is `server_time_ms - final_age_ms`
less the due time. It no longer includes the path to the browser, and a height that falls between two
polls has no sample. Age is the greater of `final_age_ms` and the time since the round was due: the
first is null after a restart in a stall, and small on a server that receives every height late.

## Moving rows

Nine of ten clicks opened another height. The table now pauses under the pointer and under the focus.
A touch screen has neither before the tap, so there it starts paused.
