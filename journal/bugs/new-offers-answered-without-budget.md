# A collector's offers were answered without a budget

- **Found by** a model that tested the fix of [150](150-repair-one-height-at-a-time.md), with a member that speaks the peer protocol itself. 0.4.0 has no offers.
- **Symptom.** In a stall at 20 ms rounds, 4,000 offers of 25 bytes in 4 s got 1,020 requests of 380 bytes on average, against C13. The stream dropped the others as copies (T6); datagrams have no such rule.
- **Cause.** `handle_offer` listed the late heights for each offer of a standing collector, which any member can become by an announcement.
- **Fix.** The answers to one collector have the limit of the retries, which cause most offers. The same run then got 189 requests, and 79 kB instead of 389.
- **Cost.** One map. A correct collector reaches the limit only with more than 193 offers at once.
- **Test.** `offers_of_one_collector_are_answered_within_its_own_budget` got 1,000 of 1,000 answers without the fix.
- **Not changed.** A request for a final height gets one certificate without a budget, as a retry does in 0.4.0.
