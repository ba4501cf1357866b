# An update whose connection broke could move the head back

- **Found by** the author of [the fix of 166](166-finalized-tag.md), as a limit.
- **Symptom.** A mock node applied the heads 4, 6, 5 and 7, after the update to 5 had lost its connection, or got a 502 or Geth's timeout error.
- **Cause.** Any end of the request released the lock, although the node could still get or run it.
- **Fix.** Later updates fail until that one can no longer arrive: the node shows its effect, refuses a connection, or would refuse its token. A copy is then sent, whose answer
  shows that the original is not queued either. That needs a node that runs updates in their order of arrival, which was checked for no client.
- **Rejected, by reasoning.**

  | Option | Why not |
  | --- | --- |
  | Only send the copy | The original may still be in a proxy or a retransmission |
  | Set the head again once it has moved back | Clients have seen it by then |
  | A token with `exp`, or an earlier `iat`, for a shorter wait | The specification lets a node ignore `exp`, and an earlier `iat` uses up the tolerance of every request |

- **Cost.** If an update is lost and the node keeps accepting connections, the node gets no head for 2 minutes.
- **Open.** A new process does not know its predecessor's last update. Waiting 2 minutes at each start would stall the node at every restart, and these commands have no state directory. [A file now records it](new-update-across-restart.md).
- **Tests.** `finalizer.test.ts`: "lets no update overtake ...", "continues once ...", "continues at once ...".
