# The checker blamed a member for passing on another collector's quorum

**Found by** two seeds of `disk-losses`, with the model's curve: "S5: node sent, before its state was durable".

**Seed 191 at 7f9aa520.** Node 5 voted, and its disk was then rolled back. The dishonest node 3 combined a quorum with that vote, and node 5 passed it on. It signed nothing.

**Seed 337 at c1089bf5.** Node 3's vote for height 1020 left at 63.01 s, and passed the check of S5 then. It lost its journal at 68.18 s. The correct node 4 combined the votes of nodes 0 to 3.
At 69.5354 s it sent that quorum only as the subject of its partial signature. Node 3 passed it on as an outcome 5 ms later.

**Cause.** The checker takes the first sender of a quorum for its collector. It saw only the messages of correct nodes, and only the quorums in an `Outcome` message.

**Fix.** It notes each quorum in any agreement message or status, of any node. The first fix had added only the outcomes of faulty nodes, and so left the second case.
The check is now stricter too: a collector's own signature must be durable in whichever of those messages its quorum first leaves.
`member_passes_on_a_quorum_with_its_lost_vote` fails with the former checker, and seed 337 passes on c1089bf5's protocol with the new one.
