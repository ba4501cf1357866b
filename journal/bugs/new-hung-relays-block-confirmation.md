# Three hung relays behind nginx kept a new relay unready

- **Found by** a model testing the clients. It was a regression of [an earlier fix](new-wiped-relay-behind-balancer.md).
- **Symptom.** Three of six relays behind the shipped nginx file were paused. A new relay below them held the tip, but had no `latest` after 90 s.
- **Cause.** Every few status requests, the round robin began at the first hung relay, and the request timed out after 3 s. An upstream confirms nothing
  for 10 s after that.
- **Fix.** An unanswered poll also requests `/v1/certificates/progress` after 1.25 and 1.75 s, and an answer replaces the timeout. It must arrive before that
  timeout, so it hides no pause that the relay noticed before.
- **Rejected.** Exempting relays that detect their own pause: one whose clock stops with its virtual machine detects none. A longer timeout hides longer pauses,
  and each second allows for only one more hung relay. A second full status would slow the first on a slow link.
- **Test.** `balancer_with_some_hung_servers_confirms_a_new_relay`.
- **Cost.** Two more descriptors per upstream are reserved.
