# A validator's `latest` fell after a jump

- **Found by** a model's check of a record of requests, in 1 of 92 runs, and then reproduced on processes by another.
- **Symptom.** After a restart and a partition across an epoch's end, `latest` fell from 148 to 140, and served heights were `not_final`.
- **Cause.** The ledger's jump to a handoff height clears its recent certificates. `publish_height` took "no certificate in memory" for "no height
  is final", and emitted `CaughtUp` without a height. The server then called the height on its disk at the start the latest.
- **Fix.** Only a chain without a final height catches up without one. After a jump, the first publication waits for the next height.
- **Rejected.** Publishing the handoff height itself, which P5 allows. The same step lets an empty disk store its floor (M4), from a log that has not jumped yet.
- **Cost.** One more page of history before the first `latest`, in this case only.
- **Tests.** The simulator ignored `CaughtUp`. Its checker now requires in every run that no served height is above the published one at that moment.
  `jump_to_a_handoff_height_yields_no_latest_below_the_served_heights` fails that check without the fix.
