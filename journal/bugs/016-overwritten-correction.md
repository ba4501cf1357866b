# The adapter overwrote a corrected roster

- **Found by** a model testing the connectors.
- **Symptom.** The operators submitted a roster without an unreachable joiner. The joiner then answered a probe that had begun before, and
  the adapters replaced the correction.
- **Cause.** The adapter read the held roster, probed for up to 10 s, and then wrote unconditionally.
- **Fix.** It sends `If-None-Match: *`, and the validator answers 412 if it holds a roster. The adapter also reads after the probe, which
  alone would only narrow the race. The loss of the validator's disk undid a correction too, so a running adapter now submits the
  correction that it last saw. If both are lost at once, the operator submits it again.
- **Tests.** "keeps a correction that arrives during ..." and "restores a correction ...", in `ethereum/test/roster-submitter.test.ts`.
- **Cost.** One more request per second while a joiner is critical.
