# A validator ignored `SIGTERM` while its disk hung

- **Found by** a model testing the relay, as a lead. It was then shown on a real validator.
- **Symptom.** With every read of the history hung, the process still ran 180 s after the signal.
- **Cause.** The protocol thread executes the stop, and reads a block of the history before it stores a certificate there.
- **Fix.** Another thread ends the process about 12 s after the signal, with a warning. That loses nothing, like any crash.
- **Test.** `validator_stops_while_a_read_of_its_protocol_thread_hangs`.
- **Cost.** One thread, which wakes once per second.
- **A gap,** found by a model testing this fix: the signal is still blocked while `node.toml` is read. That thread now starts first, and also
  looks for a pending signal (`validator_stops_while_the_read_of_its_configuration_hangs`).
