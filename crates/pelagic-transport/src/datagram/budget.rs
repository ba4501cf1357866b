//! Bounds the packets that a missing answer may cause, whatever the size of the committee (T17).
//! `journal/design/packet-budget.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

use crate::limits::{Rate, RateLimiter};

/// What a missing answer may cause. Each has its own rate, so that none starves another.
#[derive(Clone, Copy)]
pub(super) enum Reaction {
    /// A probe that repeats one, or is outside the sweep.
    Probe,
    /// A datagram that repeats a part of a message.
    Repetition,
    /// A probe on an open stream that only compares it with datagrams. A queue that only those have affects every path.
    Comparison,
    /// The opening of an idle stream for an agreement message. It costs about 15 packets.
    AgreementStream,
    /// The same for messages that stay unacknowledged.
    TransferStream,
    /// The same for a probe of a silent peer, which has probably stopped.
    ProbeStream,
    /// A probe of a silent peer outside its turn, while finality does not wait for its return.
    SilentProbe,
}

impl Reaction {
    /// Returns the rate, and what one reaction costs against it.
    fn get_rate(self) -> (Rate, usize) {
        let (cost_per_second, burst_seconds, cost) = match self {
            // The burst finds a silent third of 1,000 members at once.
            Self::Probe => (24, 45, 1),
            Self::Repetition => (32, 24, 1),
            Self::Comparison => (2, 4, 1),
            // The burst reaches all collectors.
            Self::AgreementStream => (8, 4, 1),
            Self::TransferStream => (4, 4, 1),
            Self::ProbeStream => (1, 64, 8),
            Self::SilentProbe => (1, 1, 1),
        };
        (Rate { cost_per_second, burst: Duration::from_secs(burst_seconds) }, cost)
    }
}

pub(super) struct Budget {
    limiters: [RateLimiter; 7],
    is_congested: bool,
}

impl Budget {
    pub(super) fn new(now: Instant) -> Self {
        Self { limiters: std::array::from_fn(|_| RateLimiter::new(now)), is_congested: false }
    }

    /// Congestion halves every rate and burst.
    pub(super) fn set_congestion(&mut self, is_congested: bool) {
        self.is_congested = is_congested;
    }

    /// Returns whether `count` of `reaction` may follow now, and if so charges them.
    pub(super) fn admit_reactions(&mut self, now: Instant, reaction: Reaction, count: usize) -> bool {
        let ((rate, cost), limiter) = (reaction.get_rate(), &mut self.limiters[reaction as usize]);
        let is_admitted = limiter.compute_delay(now, rate).is_zero();
        if is_admitted {
            limiter.charge_cost(now, rate, (count * cost) << u8::from(self.is_congested));
        }
        is_admitted
    }

    /// Allows `count` more of `reaction`, up to its burst.
    pub(super) fn refund_reactions(&mut self, now: Instant, reaction: Reaction, count: usize) {
        let (rate, cost) = reaction.get_rate();
        self.limiters[reaction as usize].refund_cost(now, rate, count * cost);
    }
}
