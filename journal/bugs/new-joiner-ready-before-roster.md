# A joiner was ready before the members had loaded their roster

**Found by** a model that searched successive disk losses in the simulator: one seed in 20,000, and one in 4,000 after other changes.

**Symptom.** A joiner had lost the initial key that the roster named, and had signed a new identity. All nodes restarted. For a moment
the joiner was ready, so the next fault was allowed, and P7 failed.

**Cause.** A joiner without a roster relies on the members' answers. A member answers before it has loaded its stored roster.

**Wrong guess.** That only the simulator has this gap, because it stores no rosters. The node loads them in a background task.

**Fix.** At first, such a joiner awaited the answers of `q` restored members. Now [no joiner is restored](new-moved-candidate-ready.md) before its handoff.

**Test.** `joiner_with_a_new_identity_is_restored_only_by_its_handoff`.
