# A stall outlasted a congested link by up to 7.6 s

**Found by** a model that tested the transport.

**Symptom.** With exactly `q` members, one link had a queue of 3 to 4 s, and then recovered and lost the queued packets. In about
one such episode of nine, finality resumed only 2.4 to 7.6 s later.

**Cause.** Connections that were opened through the queue had a retransmission timeout of 8 to 12 s. Linux checks
`TCP_USER_TIMEOUT` only when that expires, and a dialer waits for its one handshake.

**Fix.** `TCP_RTO_MAX_MS` is half of the lane's limit on unacknowledged data.

**Test.** `retransmission_timeout_stays_within_half_of_the_acknowledgement_timeout`. In 28 episodes with real processes, finality
resumed within 0.76 s.

**Cost.** A waiting handshake repeats its segment every second. The option needs Linux 6.15, like the minimum timeout.
