# A part of the testbed could not restart after a handoff

- **Found by** a model running the scenarios for several hosts on one machine.
- **Symptom.** `pelagic-testbed part` refused its own `handoff-count.json`.
- **Cause.** A regression: the shared JSON reader had begun to refuse a bare number, so that no error quotes a secret.
- **Fix.** The testbed parses that file as text. No other caller reads a bare value.
- **Test.** `a_scenario_runs_as_separate_parts`.
