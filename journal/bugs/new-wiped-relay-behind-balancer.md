# A wiped relay behind a balancer lowered `latest`

- **Found by** a model testing the relays.
- **Symptom.** A relay started without its directory. Its only upstream was the shipped nginx, with one relay cut off and the other restarting.
  `latest` fell from 42 to 2.
- **Cause.** A report from every upstream sufficed, since the former height came from one of them. A balancer's report can come from another server.
- **Fix.** Without an original history, an upstream relay's report counts only with a status that follows the chain since the start, and whose height
  this relay holds.
- **Test.** `empty_relay_awaits_a_current_relay_behind_its_only_upstream`.
- **Cost.** A new relay of a lower tier waits for up to two more polls of 500 ms. With one cut-off upstream relay it waits 10 s, and with only
  such upstreams until one recovers.

## Three mistakes of the fix

A model testing it found all.

- Any failed status request counted as an upstream without that route, so `latest` still fell, on 8 of 8 relays.
- So did a maintenance page, after that correction. An upstream without a status now confirms only by a new height, 10 s after the start.
- Two relays polled in phase with nginx's round robin, and one got the cut-off relay's status for all 60 s. The interval is now random. The test is
  `status_polls_do_not_stay_in_phase_with_a_balancer`.

## Three more, and a new rule

Another model testing the last correction found these.

- A maintenance page in JSON passed for a validator's status, and `latest` fell on 15 of 16 relays.
- With a hidden status, a failover between two stale relays passed for new heights, and `latest` fell from 59 to 30.
- With a hidden status and no new blocks, a new relay served no `latest`.

[One rule](../design/relay-confirmation.md) has replaced the fix and its corrections, except for the random interval. The tests are
`stale_relays_behind_a_replaced_status_release_no_latest`, `every_tier_becomes_ready_in_a_stall_although_proxies_hide_the_status` and
`empty_relay_waits_although_its_only_upstream_claims_to_be_current`.

In 3 of 6 runs, a relay also stayed at the stale height for 40 s. Behind the tester's proxy, which drops `Pelagic-Require-Ready`, each reopened stream could
reach the stale relay again. A relay now requests `latest` each second while a status names a height that does not arrive. The test is
`fetches_the_height_of_a_status_while_the_stream_stays_on_a_stale_server`.

## Three bugs of that change

A model testing it found all. No fix has a cost.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After one status of another chain, a relay at the tip stayed unready | The oldest pending status was kept until its height arrived | A later status with no higher height replaces it | `status_with_an_unreachable_height_blocks_no_later_confirmation` |
| Beside a hidden status, the relay lost another upstream's schedule and ceremonies | It forwarded the progress document as a status | It forwards nothing of it | `upstream_with_a_hidden_status_does_not_displace_the_status_of_another` |
| For 5 s after a start, nginx gave 404 for the running epoch | `Pelagic-Require-Ready` omitted the catch-up for epochs | It checks all that `/readyz` does | `takes_epochs_and_stored_ranges_from_a_cut_off_relay_only_if_no_other_answers` |

## Two validators that trailed for over 10 s unnoticed

The same model broke the rule's premise twice.

| Symptom | Cause | Fix | Test | Cost |
| --- | --- | --- | --- | --- |
| `latest` fell from 29 to 25 through a validator that was partitioned with its chain node | A member probed only while a block waited, and its connections lasted 14 to 21 s | It probes from 2.5 s after the last final height | `member_without_a_pending_block_notices_silent_members_on_open_connections` | An idle member probes the committee every 4 s |
| It fell from 106 to 27 after a relay and its validator were paused together | The change had exempted relays from the wait after a failed poll, and the paused one saw no failure | The exemption is gone, and a relay's own pause counts as a failure | `relay_confirms_nothing_right_after_a_failed_status_request`, `relay_is_not_confirmed_right_after_its_own_pause` | An upstream whose status fails every 10 s confirms nothing. The timeout is now 3 s, which allows for two hung relays behind nginx |
