# The checker blamed a member for passing on a dishonest collector's quorum

**Found by** seed 191 of `disk-losses` at 7f9aa520, with the model's curve: "S5: node 5 sent, before its state was durable".

**Trace.** Node 5 voted, and its disk was then rolled back. The dishonest node 3 combined a quorum with that vote, and node 5 passed it on. It signed nothing.

**Cause.** The checker takes the first sender of a quorum for its collector, and saw only the messages of correct nodes.

**Fix.** It also notes the quorums that faulty nodes send. Each vote in them was checked when it left its signer.
