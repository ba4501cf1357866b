# The margin counted members that could not sign, and none in a pause

**Found by** a model testing membership, on processes. The pause was a known cost of [counting voters](../design/counting-voters.md).

## Stopped members

- **Symptom.** 15 of 48 members exited on SIGTERM, and the margins counted them for up to 9 s. The maintenance runbook gates each stop on that number.
- **Cause.** T14 closes idle streams, so an exit closed no connection.
- **Fix.** A stopping validator sends all peers an inventory that no margin counts. It does not withdraw `is_ready`, which R7 would take for a lost share.
- **Remainder.** A process that is killed says nothing, and an idle session has no kernel state that could. It is found by the probes, like a silent host, and so is a lost datagram.
  The runbook's table now has a row for that. Peers with an open stream could report the exit, but 32 of them would each tell all others.
  No rule removes the delay: until a probe has timed out, a node receives the same from a dead peer as from a running one whose answer is on its way.
  It must count both or neither, and neither makes the margin `-q` between any two answers.
- **Test.** `margin_drops_a_stopping_member_after_one_message`.

## A recovering joiner

- **Symptom.** A joiner that reached two of four members counted. After the one stop that the margin allowed, the epoch carried over.
- **Cause.** Before the Open, every present joiner counted, since it could still register. One that is recovering cannot.
- **Fix.** The exception is deleted: a joiner counts once it claims readiness, as the runbook said.
- **Cost.** A joiner that starts once the receivers can register lowers the margin until its ceremony has ended.
- **Test.** `margin_counts_no_joiner_that_is_recovering`.

## A pause of the chain

- **Symptom.** Five seconds into a pause, every margin was `-q`.
- **Cause.** A member cannot tell a pause from a stopped chain node, and claimed to lack blocks in both. But its peers can: in a pause, nobody gets blocks.
- **Fix.** The inventory has a third state, `Paused`: the last final block came in time, and the next is overdue. Those members count if no member is `Timely`.
  If stopped chain nodes stall finality, the other members hold the next block and stay `Timely`, so the margin is still negative.
  [A later fix](new-margin-in-a-pause-and-before-a-handoff.md) replaced that condition.
- **Rejected.** Deciding by the own chain node: a member whose chain node is among the stopped ones would report a full margin in a stall.
- **Cost.** The margin dips while the members change state, at the start and the end of a pause. `/readyz` is still 503 in a pause.
- **Tests.** `margin_survives_a_pause_of_the_whole_chain`, and `margin_is_negative_if_stopped_chain_nodes_stall_finality` for the other side.
