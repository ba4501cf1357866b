# 136: A restored identity took the floor of other keys

- **Found by** a model that tested the runbook of 0.4.0 on processes.
- **Symptom.** An identity that was restored over the output of `keygen` got the floor 0, and derived a share that it had erased.
- **Cause.** `first-start.json` said that its keys were new, but not which keys those were.
- **Fix.** Version 2 of the file names the transport key. Another identity ignores it with a warning, and leaves it; `keygen` refuses to reuse its launch key. A file of version 1 gives a floor only with a launch key that the genesis file lists for this identity.
- **Cost.** A joiner whose keys 0.4.0 made, and that never started, must catch up once before its handoff. 0.4.0 refuses a file of version 2.
- **Test.** `used_identity_takes_no_floor_from_the_first_start_of_other_keys`.
