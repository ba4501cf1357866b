# 150: A loss was repaired one height at a time, and a catch-up one page at a time

- **Found by** a model that tested the pipeline of 0.4.0 on processes.
- **Symptom.** After one second of loss at 20 ms rounds, later heights took up to 15 s. A returning member that the quorum needed stalled finality for 28 to 52 s, to fetch 1.4 MB.
- **Causes.** A collector asked a silent member only for its next height, within a budget of 12 per second. A catch-up had one page in flight, which jitter shrank to 16 heights, and jitter braked its source to 62 kB/s.
- **Also found.** After the loss, an answer that TCP had retransmitted counted as a queue of 0.35 to 0.48 s, which saturated the members. Before that was fixed, the most distant member's losses still cost 2.7 and 3.3 s in one run.
- **Fix.** A request also repeats the highest signature, which shows the collector every hole. A collector offers its outcomes, and the member lists those that it lacks. The first repetition of each needs no budget.
  A catch-up has up to eight pages in flight, and in a stall its sources upload at least 512 kB/s. A slow answer on the stream is no sample while datagrams work.
- **Cost.** Two new messages, which a run of under four heights does not use. A dishonest peer can have each signature or outcome repeated once, and take 512 kB/s of a stalled member's link until its queue exceeds `max_round_trip`.
  A catch-up holds up to about 8,700 certificates in memory. [The design](../design/repair-by-runs.md) has the figures.
- **Tests.** `loss_of_a_second_delays_no_later_height_in_three_regions` and `member_that_the_quorum_needs_fetches_2000_heights_within_14_seconds_under_jitter` failed with the changes switched off.
  `catch_up_of_5000_heights_takes_seven_round_trips`, the tests of `forward_pages.rs` and `answer_that_the_stream_has_retransmitted_is_no_sample_of_a_queue` ran only with them.
