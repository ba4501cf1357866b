# A relay's `latest` decreased after a restart

**Found by** a model testing the clients and the relay.

**How it showed.** A relay served height 40. After a flipped bit in its last record, it restarted with only a lagging
upstream in reach, served 39, and called 40 not final. A deleted data directory had the same effect.

**Cause.** The height that an upstream had to reach was that of the highest *valid* record, and one stale upstream was
enough.

**Fix.** That height is now the highest ever synced, which the history keeps apart from the records. For a deleted or
restored directory, the relay needs either a report from every upstream, since its former height came from one of them, or an
upstream that has followed the chain since the start. An upstream's first report no longer counts as evidence of that.

**Tests.** `withholds_latest_after_the_loss_of_its_highest_records` and
`empty_relay_withholds_the_latest_height_of_a_stale_upstream_while_another_is_down`.

**Cost.** With one upstream down and the others stale, a restarted relay answers 503 for `latest`. `upstream_age_ms` is
`null` until there is evidence.

| option for a deleted directory | verdict |
| --- | --- |
| wait for every upstream | exact, but one dead upstream would keep the relay out of service |
| **every upstream, or a live one** | chosen. If the fastest upstream is down, a live one can trail it by a few seconds of heights |

The first test also passes without the synced height, because the history now restores its last records from copies.

## A live upstream that trails

An empty relay now needs an upstream that is live 10 s after the start, unless all have answered. That is longer than a validator
can trail before it reports `behind` or a partition, so the upstream has by then passed every height of the earlier process. The
test is `empty_relay_waits_until_a_trailing_upstream_has_passed_the_start`. It costs a new relay with an unreachable upstream 10 s
of 503 for `latest`, once.

No wait is exact. If the only reachable upstream trails by more than 10 s and still delivers heights, the relay sees exactly what
a new one with a dead upstream sees, and that one must become ready.

A model testing this restarted the relay within those 10 s, and its history was then no longer empty. A marker file now lasts until
the first catch-up. A directory that is restored from a backup still gets no wait, which would otherwise delay every restart.

## An upstream that trails by more than 10 s, and restored directories

A model took up both remaining cases.

**Cause.** A new height counted as evidence that its upstream follows the chain, even while that upstream reported `behind`, and
relays passed that evidence on. And a restored directory passed for the original.

**Fix.** Only a status confirms a relay: that of an active validator, neither behind nor cut off, whose final height the relay holds.
Relays pass its time on in `confirmation_age_ms`, so a trailing relay no longer vouches for itself. The oldest unconfirmed status is
kept, or a relay that always lags by one poll would never be confirmed. The node's `origin-v1.json` has replaced the marker: a relay
renews it every second once it has caught up, and any start without an original one gets the 10 s wait.

**Tests.** `deliveries_of_a_trailing_validator_release_latest_in_no_tier` and `relay_on_a_restored_copy_waits_as_long_as_an_empty_one`.

**Cost.** With an unreachable upstream, `latest` needs another one that serves `/v1/status`. It then also waits 10 s after a copy, a
power loss, or the upgrade from an earlier release. One small file is replaced per second, without a sync.

**A bug of the fix.** A model testing the storage paused the reachable validator for 25 s. Its first status afterwards was `active`, and
`latest` fell from 32 to 6. A validator notices its lag within 10 s of *running*, so an upstream now confirms nothing for 10 s after a
failed status request. The test is `validator_that_resumes_after_a_pause_confirms_nothing_until_it_can_have_noticed_its_lag`.

The same model found that a relay of 0.1, whose status has no age, never confirmed a lower one. Its new heights count again, as those
of other earlier releases do through `upstream_age_ms`. A [later rule](../design/relay-confirmation.md) has undone that for 0.1.

**No complete fix exists.** Take a relay whose directory is lost or rolled back, with upstream A down, and B stale but claiming to be
current. Its disk and its inputs equal those of a relay that never served more, on a stalled chain, with a correct B. RL1 requires the
second to serve `latest`, and AP2 forbids it to the first. A certificate's round does not separate them: in a stall it is old in both.
`restored_directory_does_not_lower_the_latest_height` is that case, and stays expected to fail.

With a truthful B, one case remains: a volume snapshot, and a start while B has trailed for under 10 s, or just as it resumes. The wait at every start would
close it, but one dead upstream would then cost each ordinary restart 10 s of `latest`, against RL1.
