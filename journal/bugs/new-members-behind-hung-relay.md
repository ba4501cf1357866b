# `pelagic members` timed out behind a hung relay

- **Found by** a model testing the clients.
- **Symptom.** With one of two relays suspended behind the shipped nginx file, every second call failed.
- **Cause.** nginx waits 4 s for that route, and the next relay needs 1 s for the probe. The command waited 5 s, and the status page 4 s.
- **Fix.** Both wait 10 s. A shorter timeout in nginx would cut off a healthy relay that waits 2 s for a silent upstream.
- **Tests.** `members_waits_while_a_proxy_leaves_a_hung_relay`, and "waits for the members while a proxy leaves a hung relay".
- **Cost.** `status`, `members` and `evidence` report a silent server after 10 s.
