//! The age of a certificate: the time since its round was due, by the local clock (Q5).

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pelagic_certificate::CertificateBody;

use crate::ClientError;

/// A round may be due `max_age` in the future, and at least this much, before the local clock counts as wrong.
const MIN_CLOCK_TOLERANCE: Duration = Duration::from_secs(5);

/// The chain's schedule, and the greatest acceptable age of its latest certificate.
///
/// Round `r` is due at `genesis_time_ms + r * round_interval_ms`. Pin both values with the trust anchor:
/// those in a server's status are unsigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Freshness {
    /// The due time of round 0, in Unix milliseconds.
    pub genesis_time_ms: u64,
    /// The time between two rounds.
    pub round_interval_ms: u64,
    /// Beyond this age, calls fail with [`ClientError::TooOld`]. For a round that is due more than this, and
    /// more than 5 s, in the future, they fail with [`ClientError::FutureRound`].
    pub max_age: Duration,
}

impl Freshness {
    /// Returns the time until `latest` is too old, or an error if it already is or its age is unknown.
    pub(crate) fn check_age(
        &self,
        latest: &CertificateBody,
        now: SystemTime,
    ) -> Result<Duration, ClientError> {
        let (due_time, now, max_age) = (self.compute_due_time(latest.round), to_unix_time(now), self.max_age);
        let (age, lead) = (now.saturating_sub(due_time), due_time.saturating_sub(now));
        if lead > max_age.max(MIN_CLOCK_TOLERANCE) {
            return Err(ClientError::FutureRound { height: latest.height, lead });
        }
        max_age.checked_sub(age).ok_or(ClientError::TooOld { height: latest.height, age, max_age })
    }

    /// Returns whether `round` is due, and no later one has been due for more than `tolerance`.
    pub(crate) fn is_current_round(&self, round: u64, tolerance: Duration, now: SystemTime) -> bool {
        let max_age = Duration::from_millis(self.round_interval_ms).saturating_add(tolerance);
        let age = to_unix_time(now).checked_sub(self.compute_due_time(round));
        age.is_some_and(|age| age <= max_age.min(self.max_age))
    }

    /// Returns whether a wait of `wait_duration` for any certificate exceeds `max_age`. The time before round 0 does not count.
    pub(crate) fn is_overdue(&self, wait_duration: Duration, now: SystemTime) -> bool {
        wait_duration.min(to_unix_time(now).saturating_sub(self.compute_due_time(0))) > self.max_age
    }

    fn compute_due_time(&self, round: u64) -> Duration {
        Duration::from_millis(
            round.saturating_mul(self.round_interval_ms).saturating_add(self.genesis_time_ms),
        )
    }
}

/// Returns the time since the Unix epoch, in whole milliseconds.
fn to_unix_time(time: SystemTime) -> Duration {
    Duration::from_millis(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use pelagic_test_support::TestChain;

    use super::*;

    #[test]
    fn rejects_a_round_beyond_the_clock_tolerance() {
        let mut body = TestChain::new(1, 4).build_body(4);
        for (max_age_ms, round, is_accepted) in
            [(1, 5000, true), (1, 5001, false), (9000, 9000, true), (9000, 9001, false), (1, u64::MAX, false)]
        {
            let max_age = Duration::from_millis(max_age_ms);
            body.round = round;
            let result = Freshness { genesis_time_ms: 1000, round_interval_ms: 1, max_age }
                .check_age(&body, UNIX_EPOCH + Duration::from_secs(1));
            assert_eq!(!matches!(result, Err(ClientError::FutureRound { .. })), is_accepted, "{round}");
        }
    }

    #[test]
    fn accepts_ages_up_to_the_limits() {
        let freshness =
            Freshness { genesis_time_ms: 1000, round_interval_ms: 500, max_age: Duration::from_secs(2) };
        let body = TestChain::new(1, 4).build_body(4);
        let get_time = |time_ms| UNIX_EPOCH + Duration::from_millis(time_ms);
        assert_eq!(freshness.check_age(&body, get_time(2999)).unwrap(), freshness.max_age);
        assert_eq!(freshness.check_age(&body, get_time(5000)).unwrap(), Duration::ZERO);
        assert!(matches!(
            freshness.check_age(&body, get_time(5001)),
            Err(ClientError::TooOld { height: 4, .. })
        ));
        for (time_ms, expected) in [(2999, false), (3000, true), (3600, true), (3601, false)] {
            assert_eq!(
                freshness.is_current_round(4, Duration::from_millis(100), get_time(time_ms)),
                expected
            );
        }
    }
}
