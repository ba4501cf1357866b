//! Defers a CarryOver for the refresh of an overdue sharing (R7).
//!
//! If every epoch is shorter than a ceremony, nothing else replaces a lost share or key. A deferral only omits a
//! candidate, so no safety rule depends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_types::identifiers::{ControlLogId, PeerId};
use pelagic_types::sharing::Sharing;

use crate::ceremony::reconfiguration::is_overdue;
use crate::context::Context;
use crate::replica::Replica;
use crate::sync::Peers;
use crate::timer::Timer;

/// A member that has only restarted is ready within fewer logs.
const MIN_UNREADY_LOG_COUNT: u32 = 8;
/// A refresh gets this many phase windows per log that a member has been unready, so each attempt has longer.
const WINDOWS_PER_LOG: u32 = 2;
/// An epoch that lasts longer never waits for a refresh.
const MAX_REFRESH_DURATION: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Deferral {
    /// The newest log, and when this process first saw it.
    log_start: Option<(ControlLogId, Duration)>,
    /// At the start of how many consecutive logs each member has claimed not to be ready, and never the opposite.
    unready_log_counts: BTreeMap<PeerId, u32>,
}

impl Deferral {
    /// Returns whether the CarryOver of the newest log waits.
    pub fn poll_deferral(&mut self, context: &mut Context, replica: &Replica, peers: &Peers) -> bool {
        let (log, current) = (replica.get_log().get_head().log, replica.get_log().get_current_epoch());
        self.log_start.take_if(|(known, _)| *known != log);
        let (_, started_at) = *self.log_start.get_or_insert_with(|| {
            let previous = std::mem::take(&mut self.unready_log_counts);
            let claims = peers.iterate_claims(context, &current.committee);
            self.unready_log_counts = claims
                .filter(|(_, inventory)| !inventory.is_ready)
                .map(|(peer, _)| (peer, previous.get(&peer).map_or(1, |count| count.saturating_add(1))))
                .collect();
            (log, context.now)
        });
        self.unready_log_counts
            .retain(|peer, _| peers.find_inventory(peer).is_some_and(|inventory| !inventory.is_ready));
        let log_count = self.unready_log_counts.values().copied().max().unwrap_or(0);
        let duration = context.get_phase_window().saturating_mul(log_count).saturating_mul(WINDOWS_PER_LOG);
        log_count >= MIN_UNREADY_LOG_COUNT
            && replica
                .get_objects()
                .find_object::<Sharing>(current.get_newest_sharing())
                .is_some_and(|sharing| is_overdue(sharing.ceremony, log))
            && !context.poll_deadline(Timer::Control, started_at + duration.min(MAX_REFRESH_DURATION))
    }
}
