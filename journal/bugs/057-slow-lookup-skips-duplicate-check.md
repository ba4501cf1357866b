# A slow name lookup skipped the check for a duplicate

**Found by.** A model testing the transport.

**Symptom.** With a lookup of 0.7 s, a second process with a member's identity dialed its peers, caused a refresh and
took the new share. It exited only after 11 s.

**Cause.** The 600 ms for which the check delays dialing included the lookup, and their expiry ended the check.

**Fix.** The lookup precedes the 600 ms, and its result is kept between checks. Three attempts to connect start 150 ms
apart, so one lost SYN does not use up that time. After it, peers may be dialed, but the check continues.

**Test.** `duplicate_dials_no_peer_while_its_listed_name_resolves`. The real duplicate now exits with 4 after 0.76 s,
before it recovers.

A model that tested this fix found two more ways. One failed lookup counted as a completed check; it is now repeated for
3 s (`duplicate_dials_no_peer_after_one_failed_lookup`). And a member that joined after the genesis learns its address over
open connections, on which its duplicate requested a refresh during the check. Background messages now wait for it too
(`open_connection_carries_no_background_message_before_the_check_for_a_duplicate`).

**Cost.** A node dials no peer until the lookup of its own name has succeeded, or has failed for 3 s. After that, or behind an
address that never answers its owner, a duplicate is not found in time.

A joiner's duplicate may still end its recovery in the step in which it learns its address (1 of 3 runs), and log that. So its
Certification messages wait for that first check too, and nothing that it signs leaves it
(`joiner_sends_no_vote_before_the_check_of_its_first_address`).
