# Peers with a round trip above 4 s never connected

**Found by** a model that checked a record of clients' requests.

**Symptom.** With the allowed `max_round_trip_ms = 5000` and a round trip of 4.4 s, no peer connected.

**Cause.** An attempt to connect had a fixed timeout of 4 s. The timeouts for unacknowledged data, queued messages,
replaced connections and the test of an address were fixed too.

**Fix.** Each is at least four times `max_round_trip_ms`. Up to 500 ms nothing changes.

**Test.** `attempt_to_connect_and_probe_outlast_the_longest_round_trip`. Real processes certified at a round trip of 4.4 s in three of three runs.

**Cost.** With a higher setting, a failed connection is replaced later.
