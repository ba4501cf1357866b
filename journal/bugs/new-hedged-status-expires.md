# In a stall, a relay with a delayed status flapped to `upstreams_lost`

- **Found by** a model testing [an earlier fix](new-hung-relays-block-confirmation.md), which was incomplete.
- **Symptom.** A proxy delayed only `/v1/status`, by 3.5 s. While the chain stalled, `/readyz` was 503 for 42% of the time.
- **Cause.** The hedged answer counted only at the poll's timeout, and as of its start. Two such polls gave an age of over 5 s.
- **Fix.** It counts for liveness when it arrives.
- **Rejected.** Ending the poll with it. A full status that takes over 1.25 s on a slow link would never arrive.
- **Test.** `upstream_stays_live_in_a_stall_although_every_status_request_hangs`.
- **Cost.** None.
