# The brake held the repair that would end a stall (partly open)

**Found by** a model testing the core.

**Symptom.** With three of four members, round trips rose from 0 to 80 ms. One member then found 1,399 corrupt certificates of the current
epoch, and finality stopped for the whole observation of 60 s.

**Cause.** B1 recognizes a longer route only while finality keeps up, so the brake stayed at its minimum. The repair waited for that rate, and S6 for the repair.

**Fix.** Holes in the newest epoch are requested without waiting for the rate (753ec6a). With 400 records, the priority alone shortens the simulated stall from 50.8 to 3.6 s.

**Test.** `repair_that_ends_a_stall_is_prompt_after_a_change_of_route`.

**Still open.** Real processes take 3.8 s in one run, so `repair_after_a_change_of_route_keeps_finality_within_its_limit` is expected to fail.
By reading, a refresh is still braked after a change of route, but no stall waits for it: its `q` dealers hold shares, and so can certify, and an absent member's bundle is not braked (B4). Only R7 makes finality wait, for at most 5 minutes. Recognizing a route in a stall was not tried, since it could hide a real queue from C10.
