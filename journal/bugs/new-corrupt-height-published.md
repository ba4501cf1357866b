# A recovery published a height whose record it knew to be corrupt

- **Found by** the simulator, after a model that read its checkers reported that two had become weaker than at af20bb4.
- **Symptom.** With af20bb4's rule for P4, 4 of 1,500 `disk-losses` seeds failed (1000329, 1000739, 1000801 and 1001429). In each, the record of the
  final height became corrupt during a recovery, and the node then told its server to serve that height as `latest`.
- **Cause.** The publication looked only at the certificate in memory. A second path showed in the directed test: after a hole was reopened, the
  publication preceded the effect that stores the certificate again. The checker had been changed to excuse both.
- **Fix.** A node publishes a height only while its history holds it. The checker's exception is gone.
- **Test.** `recovery_publishes_a_corrupt_final_height_only_after_its_repair`, which failed without the fix, and with a first fix that ignored the order.
- **Cost.** Such a node answers 503 on `latest` until that record is repaired or the next height is final.

## The checker of S6 and S7

It excused any receipt up to the height that the whole network had certified at the corruption, so a lagging node could have signed new ones unnoticed.
It now excuses only the consecutive heights that this node had made durable, or queued for its journal, by then. Those it may have signed before the fault.
Counting only the durable ones failed in seeds 1001201 and 1001436, where the signature waited for a journal write. The rule of af20bb4, which
had no corruption under a running node, would also fail each repeat of an earlier signature.

That last claim was wrong, and [the exception is gone](new-receipt-sent-after-known-loss.md).
