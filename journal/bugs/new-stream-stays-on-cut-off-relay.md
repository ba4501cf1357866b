# Behind nginx, a stream stayed on a cut-off relay

- **Found by** the model that fixed `bug-new-cut-off-relay-behind-nginx.md`.
- **Symptom.** A plain event stream opens while every relay is cut off. If only another relay recovers, the stream has heartbeats but no heights.
- **Cause.** nginx opens it without `Pelagic-Require-Ready`, and cannot move a response that has begun. The relay does not know that another has recovered.
- **Fix.** That second pass sends `Pelagic-Prefer-Ready`. A relay that is unready 6 s after such a stream opened, or later, ends it.
- **Cost.** While every relay is cut off, plain subscribers behind nginx reconnect every 6 to 8 s. Both clients and lower relays already reopened an idle stream.
- **Test.** `stream_that_opened_while_every_relay_was_cut_off_leaves_its_relay_when_another_recovers`.

| Rejected option | Drawback |
| --- | --- |
| An unready relay ends every stream | Direct subscribers reconnect throughout an outage, and `curl` ends |
| nginx refuses a stream while no relay is ready | No stored height can be streamed, and a browser's `EventSource` stops for good after a 503 |
