# A healthy refresh fell back from the aggregated check

**Found** by a tester, on 64 processes with the default phase window and one wiped member. The aggregate was acknowledged 7.1, 8.6 and 9.0 s after the Open, and in the last two runs members fell back at 10 s.
The valid draft still won. A second more would have discarded the attempt, and added its 10 s to the 14 to 19 s of the ordinary check.

**Cause.** The timeout was the least time, which covers the downloads and the arithmetic. But the aggregator's root and sum are paced broadcasts, and at the rate of a small committee's refresh each takes 4 s.

**Fix.** The timeout includes those two broadcasts. It still ends within the waits that the Open has left. A member that withholds its step now costs 18 s instead of 10 at 64 members.
Unpaced announcements would shorten the refresh, but send all requests for the aggregate at once, which was not measured at 400.

**Test.** `timeout_of_a_refresh_includes_the_paced_broadcasts_of_its_aggregator`, in which all 25 members fell back before. Two real refreshes with the fix had no fallback, but they ended after 9 s, so the old timeout would not have expired either.
