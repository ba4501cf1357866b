# A router that queued only UDP delayed finality

**Found by.** A model testing the transport.

**Symptom.** With 7 members and UDP limited to 64 kbit/s, p99 was 9 to 15 s while TCP was idle. Dropping all UDP gave 37
ms.

**Cause.** Any answer within 10 s confirmed a path, and the two media were never compared. The same round trips
stretched the retry that would have started a fallback.

**Fix.** A slow path is probed on the stream too. If that probe overtakes an earlier datagram by 100 ms, the path uses
the stream for 2 minutes, and the stream's round trip is the sample.

Comparing the two latest round trips was rejected: after a pause, a late datagram and a fresh probe on the stream would
look like a queue. Restoring the path at the next prompt answer was rejected too, since the queue drains as soon as it
is not used.

**Test.** `queue_of_only_the_datagrams_moves_messages_and_samples_to_the_stream`. With real processes, p99 is now 209
ms, and 138 ms with one limited host in an exact quorum.

A reconnection first reset the suspension, so datagrams returned to the queue until the next comparison. A model found
that by reading. The suspension now belongs to the peer (`suspension_of_a_queued_path_outlasts_its_connection`).

**Cost.** One more probe per 2 s on each slow path. A limited path is tried again every 2 minutes.
