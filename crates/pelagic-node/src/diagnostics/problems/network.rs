//! Problems of reaching the committee, and of keeping up with it.

use pelagic_protocol::{State, StatusReport};

use super::Observations;

impl Observations {
    pub(super) fn describe_reachability(&self, criterion: &str) -> String {
        let Self { quorum, other_version_count, status: StatusReport { committee_size, .. }, .. } = self;
        let reachable_count = self.reachable_count.min((*committee_size).into());
        let counts = format!(
            "{reachable_count} of {committee_size} members are {criterion}, and the quorum is {quorum}"
        );
        match other_version_count {
            0 => counts,
            _ => format!("{counts}; {other_version_count} have another wire version"),
        }
    }

    pub(super) fn check_quorum(&self) -> Option<String> {
        let quorum = self.quorum;
        let surplus = self.status.diagnostics.holder_surplus;
        // A joiner or leaver that follows the chain needs no connections to a quorum yet.
        let needs_quorum = self.is_certifying()
            || (matches!(self.status.state, State::Joining | State::Active)
                && self.final_age >= self.timing.timeout);
        if needs_quorum && self.reachable_count < quorum {
            let advice = match self.status.diagnostics.has_silent_streams {
                true => "; if the others run, check that the peer port is open for TCP",
                false => "",
            };
            return Some(self.describe_reachability("reachable") + advice);
        }
        if self.status.diagnostics.has_silent_streams
            && matches!(self.status.state, State::Joining | State::Active)
        {
            return Some(
                "few members have answered the last heartbeats over TCP, so this node can take part in no ceremony; check \
                 that its peer port is open for TCP"
                    .into(),
            );
        }
        ((self.is_stalled() || (needs_quorum && !self.is_certifying())) && surplus < 0).then(|| {
            let holder_count = quorum as i32 + surplus;
            format!(
                "{holder_count} members report a share, and the quorum is {quorum}; delete no data directory"
            )
        })
    }

    pub(super) fn check_lag(&self) -> Option<String> {
        let height_count = self.status.diagnostics.lag_height_count;
        (height_count > self.timing.max_lag_height_count)
            .then(|| format!("this node is {height_count} heights behind the committee"))
    }
}
