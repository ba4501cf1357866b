# Absent joiners caused a false `no_quorum`

- **Found by** a model reading [an earlier fix](new-ready-without-streams.md), as a lead.
- **Symptom.** A member reported that its TCP port was closed, and was unready, while it finalized every round. With four members, one of them down, absent
  joiners and epochs of 400 s, 52 of 4,626 statuses said so, and none of 4,614 after the fix. Epochs of 60 s showed nothing.
- **Cause.** Each heartbeat goes to a random admitted peer, and the limit on unanswered ones assumes that at most a third are down. That holds for a
  committee, but not for the joiners and leavers beside it.
- **Fix.** Only heartbeats to the certifying committee, and their answers, count. No message changes.
- **Test.** `joiners_and_leavers_do_not_decide_whether_streams_are_silent`.
- **Cost.** A closed port is reported later by the share of the other peers: by 10% with 40 joiners at 400 members.
