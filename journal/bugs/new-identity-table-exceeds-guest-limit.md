# An identity table above 512 KiB kept a leaver from retiring

- **Found by** a model testing the core.
- **Symptom.** With a table of 538 KB, two joiners closed a leaver's connection every 3 s, and that leaver stayed `recovering`. With 40 joiners per epoch,
  a table reaches that size after about 160 epochs.
- **Cause.** A recovering member also requests objects from guests, such as leavers, but limited a guest's messages to 512 KiB. And the sender put the
  interrupted response back at the head of its queue after every closure, so nothing behind it ever left.
- **Fix.** A guest has the lane's size limit, and keeps its lower rate. An interrupted message is put back only once; the protocol repeats what it
  still needs. In the same run, no connection was closed for a frame's size, and both leavers retired.
- **Elsewhere.** There is now one limit per lane, which the sender and the simulator enforce too. Unit tests fit a full table into it, and the largest
  bundle, completion, committee and history page. Of these, only the table grows with the chain's age, up to 1 MB.
- **Tests.** `receives_the_largest_background_message_from_a_guest` and `drops_a_message_during_which_two_connections_have_ended`.
  `evicts_the_idlest_guest_past_the_guest_limit` now exceeds the new limit by one byte.
- **Cost.** The unfinished messages of 128 guests can take 160 MiB instead of 64 MiB.
- **Not changed.** A download [underestimates the size of such a table](new-identity-table-size-underestimated.md).
