//! A collector that delays outcomes where no other member can replace it, and says that it lacks signatures.

use std::time::Duration;

use pelagic_protocol::types::identifiers::{Height, Position};
use pelagic_protocol::types::message::{AgreementMessage, Announcement, Message, Wait};
use pelagic_protocol::types::ranking::list_best_ranks;
use pelagic_protocol::types::report::Step;
use pelagic_protocol::{Block, Config};

use crate::context::Context;
use crate::strategy::{Outgoing, Strategy, get_agreement};

/// Shorter than the time for which a notice postpones a timeout.
const NOTICE_INTERVAL: Duration = Duration::from_millis(150);
/// Shorter than the time for which a new lease keeps a witness from taking one.
const LEASE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct StallingCollector {
    delay: Duration,
    next_lease_at: Duration,
}

impl StallingCollector {
    pub fn new(delay: Duration) -> Self {
        Self { delay, next_lease_at: Duration::ZERO }
    }
}

impl Strategy for StallingCollector {
    fn inspect_block(&mut self, context: &mut Context, _: &Block) {
        let starts_lease = context.now >= self.next_lease_at;
        if starts_lease {
            self.next_lease_at = context.now + LEASE_INTERVAL;
        }
        let interval_count = context.genesis.schedule.round_interval.div_duration_f64(NOTICE_INTERVAL).ceil();
        for step in Step::VALUES {
            for lease_ms in [0, u32::MAX].into_iter().filter(|_| starts_lease) {
                let message = Message::Announcement(Announcement { step, lease_ms, lead: None });
                let delay = NOTICE_INTERVAL / 10 * lease_ms.min(1);
                context.forward_message(Outgoing { delay, ..Outgoing::new(context.peers.clone(), message) });
            }
            // A notice covers every higher height.
            for delay in (0..interval_count as u32).map(|index| NOTICE_INTERVAL * index) {
                let message = Message::Wait(Wait { height: Height(0), step, is_request: false });
                context.forward_message(Outgoing { delay, ..Outgoing::new(context.peers.clone(), message) });
            }
        }
    }

    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if matches!(outgoing.message, Message::Announcement(Announcement { lease_ms: 0, .. })) {
            return;
        }
        if let Some(AgreementMessage::Outcome { outcome, .. }) = get_agreement(&outgoing.message)
            && let position @ Position::Height(_) = outcome.get_position()
            && let Some(committee) = context.load_committee(position)
        {
            // In a small committee, the ranked collectors would be everyone.
            let count = Config::default().collector_count.min(committee.get_weak_quorum());
            let ranks = list_best_ranks(&committee.get_root(), position, committee.get_size(), count);
            let mut served = Vec::from_iter(ranks.into_iter().map(|index| committee.get_peer(index)));
            served.extend(context.coalition.keys.keys());
            outgoing.recipients.retain(|peer| !served.contains(peer));
            context.forward_message(Outgoing { recipients: served, ..outgoing.clone() });
            outgoing.delay += self.delay;
        }
        context.forward_message(outgoing);
    }
}
