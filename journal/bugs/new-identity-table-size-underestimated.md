# A large identity table is downloaded several times (open)

- **Found by** a model testing the core, in 3 runs of 16 real members.
- **Symptom.** Joiners got up to three copies of a table of 538 KB, and the handoff took 23 to 29 s instead of 9 to 10 s. By calculation, 40 joiners per epoch
  reach that size after about 160 epochs. A committee of 400 has a far higher upload rate, and was not measured.
- **Cause.** `estimate_response_size` expects 160 bytes per member, but a table grows with the turnover, up to 1 MB. The timeout follows from that estimate,
  so more peers are asked while the first is still sending.
- **Options.** No fix was built, since no time was left to test a change of pacing. The Open names the table only by its hash, so the exact size needs a
  wire change. Expecting the maximum would add about 0.5 s for each absent source to the return of a member that the quorum may await.
- **Test.** `large_identity_table_is_requested_once_from_a_source_at_the_minimum_rate` is expected to fail: two more peers are asked within the 457 ms of
  a transfer. Its control has the exact size, and asks none. A source below 2 MiB/s could cause copies even so.
