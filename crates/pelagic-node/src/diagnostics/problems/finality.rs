//! Finality that has stopped or trails the chain.

use super::Observations;

impl Observations {
    pub(super) fn check_finality(&self) -> Option<String> {
        (self.is_stalled() && self.check_quorum().is_none()).then(|| {
            format!(
                "the next block has awaited finality for {} s although a quorum is reachable; \
                 check that {} chain nodes have submitted it",
                self.wait_duration.as_secs(),
                self.quorum
            )
        })
    }

    /// Only the wait behind lower heights counts, which a stall does not cause. A batch has until the next one.
    pub(super) fn check_finality_lag(&self) -> Option<String> {
        let is_slow =
            self.finality_lag >= self.wait_duration + self.timing.max_block_interval + self.timing.timeout;
        (is_slow && self.is_certifying() && self.check_lag().is_none()).then(|| {
            format!(
                "finality is {} s behind the chain node; look for overloaded members, slow links and packet loss",
                self.finality_lag.as_secs()
            )
        })
    }
}
