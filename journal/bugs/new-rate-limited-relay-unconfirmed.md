# A rate-limited relay stayed unconfirmed

- **Found by** a model testing the relay, as a lead.
- **Symptom.** A new relay shared its address with a busy client, so its upstream refused a third of the requests. It had no `latest` after 60 s.
- **Cause.** Each 429 counted as a failed status request, after which an upstream [confirms nothing for 10 s](021-relay-latest-decreases.md).
  About 20 requests in a row had to pass.
- **Fix.** A refusal by a limit is no result. Over 4 s without a result still count as a failure, as they do after a pause of the relay.
  The same run then had `latest` after 15.8 s.
- **Rejected.** Taking a refusal as proof that the upstream runs. A proxy refuses requests also while its validator is paused.
- **Tests.** `upstream_that_rate_limits_some_status_requests_confirms_a_new_relay`, and for the rule that must stay,
  `upstream_confirms_nothing_right_after_a_long_series_of_refusals`.
- **Cost.** None. An upstream that refuses nearly everything still confirms nothing, like one that is down.
