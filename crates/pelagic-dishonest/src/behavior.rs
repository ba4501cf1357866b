//! The catalog of behaviors.

use std::time::Duration;

use pelagic_protocol::PeerId;
use serde::{Deserialize, Serialize};

use crate::collectors::{CensoringLeader, EquivocatingCollector};
use crate::complaints::FalseComplaints;
use crate::deadlocks::{DeadlockTarget, FalseDeadlocks};
use crate::dealings::{DealingFault, DishonestDealer};
use crate::delivery::{DeliveryFault, MessageClass};
use crate::noise::{Flood, MalformedFrames, Replays};
use crate::signatures::{BadSignatures, DoubleVotes, FalseAcknowledgements, OldShares};
use crate::strategy::Strategy;

/// How a [`crate::DishonestValidator`] deviates from the protocol. A `percent` above 100 counts as 100.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants' documentation names the fields")]
pub enum Behavior {
    /// Deals invalid sub-shares to `percent` of the receivers, rounded up.
    BadSubShares { percent: u8 },
    /// Gives different valid dealings to two halves of the receivers.
    EquivocatingDealings,
    /// Deals a secret other than its share; at genesis, one that its public key does not match.
    WrongSecretDealings,
    /// Complains about every dealer.
    FalseComplaints,
    /// Sends valid curve points that are not its partial signatures.
    BadPartials,
    /// Offsets partials and votes by a point whose sign is the parity of its member index.
    CancellingPartials,
    /// Sends no partial signatures.
    WithheldPartials,
    /// Sends valid curve points that are not its vote key signatures.
    BadVotes,
    /// Sends no vote key signatures.
    WithheldVotes,
    /// Votes for every value that it has seen, and answers every sign request.
    DoubleVotes,
    /// Acknowledges certificates on arrival, and stores none.
    FalseAcknowledgements,
    /// Retains its erased shares, and signs with the previous one.
    OldShares,
    /// Sends nothing.
    Silent,
    /// Delays every message by `delay_ms`.
    Slow { delay_ms: u64 },
    /// Sends nothing as a collector or leader.
    SilentCollector,
    /// Delays its messages as a collector or leader by `delay_ms`.
    SlowCollector { delay_ms: u64 },
    /// Sends its messages as a collector or leader to `percent` of the recipients, rounded up.
    SelectiveCollector { percent: u8 },
    /// Sends conflicting sign requests and proposals for blocks, and votes like [`Self::DoubleVotes`].
    EquivocatingCollector,
    /// Like [`Self::EquivocatingCollector`], and also proposes conflicting log entries.
    EquivocatingLeader,
    /// Omits registrations, dealings and complaints from the log entries that it proposes.
    CensoringLeader,
    /// Announces a deadlock of views 0 to `max_view` of each `target` slot, and otherwise follows the protocol.
    FalseDeadlocks { target: DeadlockTarget, max_view: u32 },
    /// Resends old messages of any sender.
    Replays,
    /// Follows messages with corrupted copies.
    MalformedFrames,
    /// Sends up to `messages_per_second` useless well-formed messages to admitted peers.
    Flood { messages_per_second: u16 },
    /// One of the other behaviors of [`list_behaviors`], seeded by the validator's identity.
    Mixed,
}

/// Returns the behaviors that simulator seeds and [`Behavior::Mixed`] draw from, with [`Behavior::Mixed`] last.
///
/// It omits [`Behavior::FalseDeadlocks`], because any change to this list changes what every seed draws.
pub fn list_behaviors() -> Vec<Behavior> {
    vec![
        Behavior::BadSubShares { percent: 30 },
        Behavior::EquivocatingDealings,
        Behavior::WrongSecretDealings,
        Behavior::FalseComplaints,
        Behavior::BadPartials,
        Behavior::CancellingPartials,
        Behavior::WithheldPartials,
        Behavior::BadVotes,
        Behavior::WithheldVotes,
        Behavior::DoubleVotes,
        Behavior::FalseAcknowledgements,
        Behavior::OldShares,
        Behavior::Silent,
        Behavior::Slow { delay_ms: 300 },
        Behavior::SilentCollector,
        Behavior::SlowCollector { delay_ms: 100 },
        Behavior::SelectiveCollector { percent: 70 },
        Behavior::EquivocatingCollector,
        Behavior::EquivocatingLeader,
        Behavior::CensoringLeader,
        Behavior::Replays,
        Behavior::MalformedFrames,
        Behavior::Flood { messages_per_second: 100 },
        Behavior::Mixed,
    ]
}

impl Behavior {
    /// Returns the behavior that the validator `peer` runs: this one, unless it is [`Self::Mixed`].
    pub fn resolve_mixed(self, peer: &PeerId) -> Self {
        if self != Self::Mixed {
            return self;
        }
        let mut behaviors = list_behaviors();
        behaviors.swap_remove(usize::from(u16::from_be_bytes([peer.0[0], peer.0[1]])) % (behaviors.len() - 1))
    }

    pub(crate) fn create_strategy(self, peer: &PeerId) -> Box<dyn Strategy> {
        use MessageClass::{All, Collector, Partials, Votes};
        let deliver = |class, percent, delay_ms| {
            Box::new(DeliveryFault { class, percent, delay: Duration::from_millis(delay_ms) })
        };
        match self {
            Self::BadSubShares { percent } => {
                Box::new(DishonestDealer::new(DealingFault::BadSubShares { percent }))
            }
            Self::EquivocatingDealings => Box::new(DishonestDealer::new(DealingFault::Equivocation)),
            Self::WrongSecretDealings => Box::new(DishonestDealer::new(DealingFault::WrongSecret)),
            Self::FalseComplaints => Box::<FalseComplaints>::default(),
            Self::BadPartials => Box::new(BadSignatures::Random(Partials)),
            Self::CancellingPartials => Box::new(BadSignatures::Cancelling),
            Self::WithheldPartials => deliver(Partials, 0, 0),
            Self::BadVotes => Box::new(BadSignatures::Random(Votes)),
            Self::WithheldVotes => deliver(Votes, 0, 0),
            Self::DoubleVotes => Box::<DoubleVotes>::default(),
            Self::FalseAcknowledgements => Box::new(FalseAcknowledgements),
            Self::OldShares => Box::new(OldShares),
            Self::Silent => deliver(All, 0, 0),
            Self::Slow { delay_ms } => deliver(All, 100, delay_ms),
            Self::SilentCollector => deliver(Collector, 0, 0),
            Self::SlowCollector { delay_ms } => deliver(Collector, 100, delay_ms),
            Self::SelectiveCollector { percent } => deliver(Collector, percent, 0),
            Self::EquivocatingCollector => Box::new(EquivocatingCollector::new(false)),
            Self::EquivocatingLeader => Box::new(EquivocatingCollector::new(true)),
            Self::CensoringLeader => Box::new(CensoringLeader),
            Self::FalseDeadlocks { target, max_view } => Box::new(FalseDeadlocks::new(target, max_view)),
            Self::Replays => Box::<Replays>::default(),
            Self::MalformedFrames => Box::new(MalformedFrames),
            Self::Flood { messages_per_second } => Box::new(Flood::new(messages_per_second)),
            Self::Mixed => self.resolve_mixed(peer).create_strategy(peer),
        }
    }
}
