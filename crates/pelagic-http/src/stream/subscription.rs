//! What a client subscribes to, and which heights that makes due. It does no I/O and reads no clock.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::ApiError;
use crate::chain_view::Progress;
use crate::request::find_query_integer;

const MIN_INTERVAL_RANGE_MS: RangeInclusive<u64> = 0..=3_600_000;
const HEARTBEAT_RANGE_MS: RangeInclusive<u64> = 250..=60_000;
/// Below the 60 s after which common proxies close an idle connection.
const MAX_DEFAULT_HEARTBEAT_MS: u64 = 30_000;
const UNGROUPED_COUNT: usize = 1024;
/// The writes of a group take under 1 ms.
const GROUP_SIZE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Subscription {
    pub(super) selection: Selection,
    pub(super) heartbeat_ms: u64,
}

/// The heights that a subscriber has yet to get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Selection {
    /// Every height. `None` becomes the latest once the host is ready.
    Gapless {
        from: Option<u64>,
    },
    /// The latest height at each `due_ms`. That is 0 until the first delivery, and always if `interval_ms` is.
    Newest {
        min_height: u64,
        interval_ms: u64,
        due_ms: u64,
    },
    Standby,
}

/// The end of the chain, as a broadcast thread serves it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Head {
    pub(super) final_height: Option<u64>,
    pub(super) is_ready: bool,
}

impl Head {
    fn get_latest_height(self) -> Option<u64> {
        self.final_height.filter(|_| self.is_ready)
    }
}

impl From<Progress> for Head {
    fn from(progress: Progress) -> Self {
        Self { final_height: progress.final_height, is_ready: progress.is_ready }
    }
}

impl Subscription {
    /// Parses `query`. `resume_height` replaces its `from` or `min_height`.
    pub(super) fn parse(
        query: &str,
        resume_height: Option<u64>,
        heartbeat_interval: Duration,
    ) -> Result<Self, ApiError> {
        let find_bounded = |name: &str, range: RangeInclusive<u64>| match find_query_integer(query, name)? {
            Some(value) if !range.contains(&value) => Err(ApiError::invalid_parameter(format!(
                "{name} must be from {} to {}, not {value}",
                range.start(),
                range.end()
            ))),
            value => Ok(value),
        };
        let (from, min_height) =
            (find_query_integer(query, "from")?, find_query_integer(query, "min_height")?);
        let is_standby = find_bounded("standby", 0..=1)? == Some(1);
        let refuse_query = |message: &str| Err(ApiError::invalid_parameter(message.into()));
        let idle_ms = heartbeat_interval.as_millis() as u64;
        let (selection, default_heartbeat_ms) =
            match (is_standby, from, find_bounded("min_interval_ms", MIN_INTERVAL_RANGE_MS)?, min_height) {
                (false, from, None, None) => (Selection::Gapless { from: resume_height.or(from) }, idle_ms),
                (false, None, Some(interval_ms), min_height) => {
                    let min_height = resume_height.or(min_height).unwrap_or(0);
                    let heartbeat_ms = (interval_ms + idle_ms).min(MAX_DEFAULT_HEARTBEAT_MS);
                    (Selection::Newest { min_height, interval_ms, due_ms: 0 }, heartbeat_ms)
                }
                (true, None, None, None) => (Selection::Standby, MAX_DEFAULT_HEARTBEAT_MS),
                (true, ..) => return refuse_query("standby excludes from, min_interval_ms and min_height"),
                (false, _, Some(_), _) => {
                    return refuse_query("min_interval_ms excludes from; use min_height");
                }
                (false, _, None, _) => return refuse_query("min_height requires min_interval_ms; use from"),
            };
        let heartbeat_ms = find_bounded("heartbeat_ms", HEARTBEAT_RANGE_MS)?.unwrap_or(default_heartbeat_ms);
        Ok(Self { selection, heartbeat_ms })
    }
}

impl Selection {
    /// Makes a new subscription to the latest height begin no earlier than `head`.
    pub(super) fn exclude_old_heights(&mut self, head: Head) {
        match self {
            Self::Gapless { from } => *from = from.or(head.get_latest_height()),
            Self::Newest { min_height, .. } => *min_height = head.final_height.unwrap_or(0).max(*min_height),
            Self::Standby => {}
        }
    }

    /// Returns the heights to send at `now_ms`. A newest-only subscription that has nothing new waits for its next turn.
    pub(super) fn select_heights(&mut self, head: Head, now_ms: u64) -> Option<RangeInclusive<u64>> {
        let latest_height = head.get_latest_height();
        match self {
            Self::Gapless { from } => {
                *from = from.or(latest_height);
                Some((*from)?..=head.final_height?).filter(|heights| !heights.is_empty())
            }
            Self::Newest { min_height, interval_ms, due_ms } if *due_ms <= now_ms => {
                let height = latest_height.filter(|height| height >= min_height);
                if height.is_none() && *due_ms > 0 {
                    *due_ms = advance_due_time(*due_ms, *interval_ms, now_ms);
                }
                height.map(|height| height..=height)
            }
            Self::Newest { .. } | Self::Standby => None,
        }
    }

    /// Records that the heights up to `last_height` were sent (A3). `offset` is a result of [`compute_offset`].
    pub(super) fn record_delivery(&mut self, last_height: u64, now_ms: u64, offset: u16) {
        match (&mut *self, last_height.checked_add(1)) {
            (Self::Gapless { from }, Some(next_height)) => *from = Some(next_height),
            (Self::Newest { min_height, interval_ms, due_ms }, Some(next_height)) => {
                *min_height = next_height;
                *due_ms = match (*interval_ms, *due_ms) {
                    (0, _) => 0,
                    (interval_ms, 0) => {
                        let offset_ms = (interval_ms * u64::from(offset)) >> u16::BITS;
                        (now_ms + interval_ms - offset_ms).next_multiple_of(interval_ms) + offset_ms
                    }
                    (interval_ms, due_ms) => advance_due_time(due_ms, interval_ms, now_ms),
                };
            }
            _ => *self = Self::Standby,
        }
    }

    /// Returns when heights can become due although the head stays the same.
    pub(super) fn get_due_time(&self) -> Option<u64> {
        match *self {
            Self::Newest { due_ms, .. } if due_ms > 0 => Some(due_ms),
            _ => None,
        }
    }
}

/// Returns the offset, in 65,536ths of any interval, of the subscriber at `index` of its thread.
///
/// Multiples of the golden ratio spread any count of them evenly. On a busy thread, neighbors share an offset, since
/// their sockets and keys lie close together in memory (journal/design/tls-in-the-relay.md).
pub(super) fn compute_offset(index: usize) -> u16 {
    let group_index = if index < UNGROUPED_COUNT { index } else { index / GROUP_SIZE };
    (group_index as u16).wrapping_mul(40_503)
}

/// Returns the next time with the offset of `due_ms`. After a late turn, it skips one that would follow within half an interval.
fn advance_due_time(due_ms: u64, interval_ms: u64, now_ms: u64) -> u64 {
    due_ms + ((now_ms - due_ms + interval_ms / 2) / interval_ms + 1) * interval_ms
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_query(query: &str) -> Subscription {
        Subscription::parse(query, None, Duration::from_secs(2)).unwrap()
    }

    /// Returns the time and height of each delivery, if the thread runs at `times_ms`.
    fn list_deliveries(
        query: &str,
        times_ms: impl Iterator<Item = u64>,
        get_height: impl Fn(u64) -> u64,
    ) -> Vec<(u64, u64)> {
        let mut selection = parse_query(query).selection;
        Vec::from_iter(times_ms.filter_map(|now_ms| {
            let head = Head { final_height: Some(get_height(now_ms)), is_ready: true };
            let height = *selection.select_heights(head, now_ms)?.end();
            selection.record_delivery(height, now_ms, 19_661);
            Some((now_ms, height))
        }))
    }

    #[test]
    fn newest_only_delivers_at_once_and_then_at_its_offset() {
        let deliveries = list_deliveries("min_interval_ms=1000", 50..4000, |now_ms| now_ms / 100);
        assert_eq!(deliveries, [(50, 0), (1300, 13), (2300, 23), (3300, 33)]);
    }

    #[test]
    fn newest_only_keeps_its_offset_through_a_stall() {
        let deliveries = list_deliveries("min_interval_ms=1000", 0..7000, |now_ms| now_ms / 5000);
        assert_eq!(deliveries, [(0, 0), (5300, 1)]);
    }

    #[test]
    fn late_turn_is_not_followed_within_half_an_interval() {
        for (late_ms, next_ms) in [(1799, 2300), (1800, 3300)] {
            let times_ms = [0].into_iter().chain(late_ms..=next_ms);
            let deliveries = list_deliveries("min_interval_ms=1000", times_ms, |now_ms| now_ms);
            assert_eq!(deliveries, [(0, 0), (late_ms, late_ms), (next_ms, next_ms)]);
        }
    }

    #[test]
    fn offsets_spread_any_count_of_subscribers() {
        for subscriber_count in [100, 1000, 20_000, 1_000_000] {
            let mut counts = [0; 10];
            (0..subscriber_count)
                .for_each(|index| counts[usize::from(compute_offset(index)) * 10 / 65_536] += 1);
            assert!(counts.iter().all(|&count| count <= subscriber_count / 8), "{counts:?}");
        }
    }

    #[test]
    fn highest_height_is_delivered_once() {
        for query in ["", "min_interval_ms=0"] {
            assert_eq!(list_deliveries(query, 0..3, |_| u64::MAX), [(0, u64::MAX)]);
        }
    }

    #[test]
    fn default_heartbeats_cost_nothing_while_heights_arrive() {
        let queries =
            ["from=1", "min_interval_ms=5000", "min_interval_ms=3600000", "standby=1", "heartbeat_ms=250"];
        assert_eq!(queries.map(|query| parse_query(query).heartbeat_ms), [2000, 7000, 30_000, 30_000, 250]);
    }
}
