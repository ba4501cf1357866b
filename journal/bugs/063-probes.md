# Probes reported wrong or late results

**Found by.** Models testing key management and the transport.

**Symptom.** `POST /v1/probes` called the node's own key reachable at a closed port, and 40 concurrent requests took up
to 30 s. `/v1/members` counted an answer after 2 s as reachable.

**Cause.** The request shared the function that checks rosters, which skips the own key and waits for a permit outside
its timeout. The protocol accepted an answer to its last probe at any time.

**Fix.** A requested probe has its own 16 permits and one deadline of 10 s, and dials any key. One that gets no permit
within 5 s is answered with 503, since too little time would remain to call the address unreachable. An answer after
`PROBE_TIMEOUT` is no round trip.

**Test.** `requested_probe_of_the_own_key_tests_the_address`, `concurrent_requested_probes_end_within_their_timeout` and
`late_probe_answer_is_no_round_trip`.

**Cost.** Up to 16 more open sockets, within the reserved descriptors.
