# A slow upstream delayed a relay's answer for the next epoch

- **Found by** a model testing the fixes of the clients and connectors.
- **Symptom.** With one slow upstream beside a healthy one, the 404 for the next epoch took 30 s. af20bb4 takes 0.8 s.
- **Cause.** So that a lagging upstream hides no document, no denial shortened the deadline any longer.
- **Fix.** A denial counts if its upstream is live and the epoch has not begun: such an upstream would have the document. The others then get 2 s, or
  twice the time of the last download. An upstream that lags, and a joiner that lacks a past epoch, still shorten nothing.
- **Test.** `denial_of_a_live_upstream_ends_a_slow_download_only_for_a_future_epoch`.
- **Cost.** A live upstream that lies can hide the next epoch's unverified document from a relay whose first download needs over 2 s. The relay
  cannot tell that from a truthful denial beside a slow liar, and such an upstream can forge that document anyway.
