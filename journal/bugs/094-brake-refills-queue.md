# The brake recovered on an idle link, and the next downloads refilled the queue

**Found by.** Full-size runs and the seed search; a model testing the transport reproduced it on one machine.

**Symptom.** With 22 members on links of 1.3 Mbit/s and epochs of 40 heights, p99 was 2.6 s, and the epochs still
carried over.

**Cause.** The limit rose by a quarter every 500 ms without a queue, also while nothing used it. The next ceremony then
requested seconds of data at once. So does the first one, before the brake has any sample.

**Fix.** After a ceremony has congested the link, the limit rises by only 1% per update until downloads use it again,
from 16 kB/s up. The table has the late heights of 240 on those links in the simulator, as means of five or ten seeds.

| option | late | highest latency | p99 of real processes |
| --- | --- | --- | --- |
| before | 34.9 | 5.0 s | 2,643 ms |
| **the slow idle increase** | 8.8 | 4.7 s | 2,234 ms |
| a window of bytes in flight that starts at 32 KiB and grows with each response | 19.1 | 3.1 s | 1,996 ms |
| that from 16 KiB, which also limits uploads | 10.4 | 2.9 s | |
| that, with no idle increase at all | 0 | 1.8 s | |
| a window from 16 KiB for downloads, with the slow idle increase | 1.4 | 2.0 s | 1,395 to 1,671 ms |

The window was rejected in this form. With it, `late_responses_do_not_delay_a_handoff` failed by 1 ms, and 20 s of
downloads with long batching took 27 s. Its growth should depend less on responses, and it needs a run with 400 members.

With four members per link of 1.47 Mbit/s, as in overload seed 122, the late heights of 500 fell from 5.0 to 0 in ten
seeds. `small-handoff` takes 33.9 s instead of 35.0. Overload seeds 0 to 299 have the same mean of late heights and
handoffs as before.

**Test.** `limit_that_a_ceremony_has_lowered_recovers_quickly_only_in_use`.

## The first ceremony

That left the first ceremony on such links, and one after several idle minutes. Downloads of a handoff or refresh now start
with a window of a sixteenth of the completions. A response within `max_round_trip / 2` adds its size, and a window that
has been full for a second without a queue doubles. So a local network loses almost nothing, slow sources cannot hold the
window, and its size grows with the square of the committee's.

These are ten simulated seeds of the 60 rounds around the first handoff.

| the window grows | seeds above 1% | late | highest latency |
| --- | --- | --- | --- |
| with quick responses, and every 500 ms below 50 ms of queueing | 7 | 3.6% | 3.4 s |
| every 500 ms below 12.5 ms | 1 | 0.7% | 3.2 s |
| **every second below 12.5 ms** | 1 | 0.4% | 2.5 s |

Growth with every response failed 10 of 10 seeds of 240 rounds, as did no window: it grew several times before the signal
showed the queue. Pacing each response at any rate failed all ten seeds too, since many sources send at once.

**Test.** `handoffs_that_the_links_cannot_carry_keep_finality_within_its_limit` and
`window_of_a_ceremony_grows_with_quick_responses_and_with_time`.
Three runs of real processes had a p99 of 1,039, 1,100 and 1,309 ms.

**Cost.** `small-handoff` takes 34.2 s both before and after, as a mean of three seeds. Overload seeds 0 to 199, with the fix of bug 95,
have 402 handoffs and 13 carry-overs, instead of 401 and 9 in the 199 that passed before.

## The first uploads

With less spare capacity, the first handoff still delayed heights. A trace showed that the windows held, with one completion of 26 kB per member.
But four members asked one dealer at once, which filled its uplink of 800 kbit/s for a second, and the quorum needed it.

While a handoff or refresh runs, a member now uploads at most its window per two round trips of its quorum, or 32 kB/s (B6). The table has 22 members and the model arithmetic.

| uploads | seeds above 1% | highest latency |
| --- | --- | --- |
| before | 9 of 10 | 3.7 s |
| two windows per second, while the own downloads last | 5 of 20 | 3.8 s |
| that, until the ceremony ends; it would slow a local network too | 0 of 20 | 1.5 s |
| **that, scaled by the round trip** | 0 of 10 | 2.1 s |

**Test.** `first_handoff_on_links_with_little_spare_capacity_keeps_finality_within_its_limit`, which was expected to fail.

**Cost.** In distant regions, a small committee serves a ceremony more slowly. `small-handoff` is unchanged. Overload seeds 0 to 599 have 2.01 handoffs and 0.08 carry-overs each,
as before. The limit was not measured with 400 members, where it is about 5 MB/s by calculation.
