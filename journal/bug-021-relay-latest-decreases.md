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
