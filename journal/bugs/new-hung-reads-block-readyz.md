# Hung reads kept a relay from answering `/readyz`

- **Found by** a model testing the relay.
- **Symptom.** While `pread` hung and clients sent requests, `/readyz` gave no answer instead of 503 `disk_stalled`.
- **Cause.** Request threads read the history themselves, and one of them accepted the connections.
- **Fix.** A separate thread accepts them. Once an access has stalled, it skips each request thread that does not run an empty task. With none left, it answers
  `/healthz`, `/metrics` and `/v1/status` itself, and refuses the rest with `disk_stalled`. Validators have the same server.
- **Failed attempt.** A heartbeat of each thread would wake an idle server every second.
- **Rejected.** A pool for reads would add two thread switches to every request.
- **Test.** `relay_stops_while_the_read_of_a_request_hangs`.
- **Cost.** One idle thread. A connection that a hung thread already holds gets no answer.
