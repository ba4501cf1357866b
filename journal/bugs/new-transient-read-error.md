# A transient read error on every validator stalled finality

**Found by** a model testing the storage fixes.

**Symptom.** Shortly after a restart, the history's reads failed for 1 s on all four validators. Intact heights were then missing
everywhere, and nothing became final until a restart.

**Cause.** Since bug 44, an unreadable record counts as corrupt, and only a start read a discarded one again. No validator signs
a receipt while the preceding epoch has a hole (S7), and no peer could fill it.

**Fix.** Every second, nodes and relays read up to 4,096 of the missing heights that lie outside the file's holes, and store the
valid ones again. The ledger learns of them as of any other height, from a peer, so the protocol is unchanged.

**Tests.** `rereads_the_heights_that_a_read_error_has_hidden` and `transient_read_error_on_every_validator_loses_no_height`.

**Cost.** One `stat` per second, and a seek and a small read per gap.
