# The downloader kept asking a banned peer

**Found by.** The seed search (seed 88148). A model that traced the failing seeds found the cause, and measured the fix.

**Symptom.** Two dealings and two completions were downloaded 10 to 18 times, above the byte bound of R4.

**Cause.** A banned peer's messages are discarded unread, but the downloader did not know of bans. An earlier guess,
that the holder corrupted its responses, was wrong.

**Fix.** Each control pass gives the downloader the banned peers, which get no request.

**Test.** `banned_holder_gets_no_request_until_its_ban_ends`. With that seed's parameters, 7 of 200 other seeds failed
R4 before, and none after; their downloads fell from 58.8 to 10.9 MB.

**Cost.** None.
