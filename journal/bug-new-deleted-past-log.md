# A deleted log of an ended epoch is not fetched again (open)

**Found by** a model testing the scrub.

**Symptom.** The node is ready, and answers 404 for that epoch.

**Cause.** The scrub lists the existing files, and cannot tell a deleted log from one that a jump skipped. No fix was attempted.

**Test.** `missing_past_log_not_refetched.py` in `known-issues/`.
