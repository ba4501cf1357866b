# A long stall slowed the catch-up that would end it

**Found by** a model testing the transport, on real processes. af20bb4 has it too.

**Symptom.** With 100 ms of jitter and a stall older than 10 s, the needed member took 27 s to fetch 635 heights, instead of 3 s.

**Cause.** Jitter holds the brake at its minimum, and the brake scales the upload rate by the same factor as the planned rate.
The usual plan uploads 31 times its rate, but that of a stall only 4 times. So a stall lowered the braked uploads of four
members from 62 to 8 kB/s, and a page of the history, which is one burst, from about 30 certificates to 3.

**Fix.** The plan of a stall has the multiple of the lowest plan, also during a ceremony. The highest upload rate stays 20 MB/s.

**Test.** `long_stall_does_not_slow_the_catch_up_that_ends_it`, for which the simulator's paths gained jitter. Its first seed
takes 6.0 s instead of 23.6, against 4.7 s after a stall of 1 s. Real processes took 5.5 s instead of 20.5, in one run each.

**Cost.** In a stall, the brake leaves up to eight times as much for uploads. The requesters' own rates still limit all but the
heights and objects that finality needs.
