# An absent member's report of an epoch lacked its handoff

**Found by** a model testing absences; another found the cause by reading.

**Symptom.** A member that was down from the middle of an epoch answered `/v1/epochs/{epoch}` with fewer ceremonies than its peers,
for good.

**Cause.** It jumped to the new epoch, so its intact log of the old one ended before the seal. The scrub repaired only damaged files.

**Fix.** The scrub fetches a past log without a seal like a deleted one. Until that pass, the report stays short.

**Test.** `member_completes_the_log_whose_handoff_it_has_missed`.

**Cost.** Each pass decodes the entries of its four past logs.
