//! The catalog of behaviors.

use std::time::Duration;

use pelagic_protocol::PeerId;
use serde::{Deserialize, Serialize};

use crate::aggregates::ForgedAggregates;
use crate::candidates::RivalProposer;
use crate::collectors::EquivocatingCollector;
use crate::complaints::FalseComplaints;
use crate::dealings::{DealingFault, DishonestDealer};
use crate::delivery::{DeliveryFault, MessageClass, PacedCollector};
use crate::noise::{Flood, MalformedFrames, Replays};
use crate::registrations::{ConflictingRegistrations, RefreshRequests};
use crate::repairs::ForgedSummands;
use crate::replies::{FalseStatus, UselessReplies};
use crate::segments::ForgedSegments;
use crate::signatures::{BadSignatures, DoubleVotes, FalseAcknowledgements, OldShares};
use crate::stalling::StallingCollector;
use crate::strategy::Strategy;
use crate::tallies::FalseTallies;
use crate::views::{DeadlockTarget, FalseDeadlocks, ForkingProposer, LateLocks, ObstructingProposer};

/// How a [`crate::DishonestValidator`] deviates from the protocol. A `percent` above 100 counts as 100.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants' documentation names the fields")]
pub enum Behavior {
    /// Deals invalid sub-shares to `percent` of the receivers, rounded up.
    BadSubShares { percent: u8 },
    /// Gives `f` receivers another valid dealing than the one that it completes.
    EquivocatingDealings,
    /// Like [`Self::EquivocatingDealings`], and repeats to each receiver the dealing that it has not announced to it.
    AlternatingDealings,
    /// Deals a secret other than its share; at genesis, one that its public key does not match.
    WrongSecretDealings,
    /// Completes its dealing with valid encryptions whose chunks have up to `magnitude_bits` bits.
    OversizedChunks { magnitude_bits: u8 },
    /// Completes its dealing with a corrupted encryption, or with none.
    InvalidCompletions,
    /// The same, and proposes a draft that names that completion.
    InvalidDrafts,
    /// Names a false dealing in its excerpts and its aggregate, and sends the sum of the acknowledgements to `percent` of
    /// its peers.
    ForgedAggregates { percent: u8 },
    /// Sends each peer another registration.
    ConflictingRegistrations,
    /// Asks for a refresh at every position of the log.
    RefreshRequests,
    /// Acknowledges no sub-share.
    WithheldAcknowledgements,
    /// Endorses no draft.
    WithheldEndorsements,
    /// Sends valid curve points that are not its acknowledgements and endorsements.
    BadCeremonySignatures,
    /// Answers every request with nothing, or with other data, and acts like [`Self::ForgedSummands`].
    UselessReplies,
    /// Sends wrong summands to a member that repairs its share, and false commitments that explain them.
    ForgedSummands,
    /// Answers polls without certificates or vote quorums, and with a false head of the log.
    FalseStatus,
    /// Proposes manifests with an invalid certificate, signs none validly, and serves corrupted seals and chunks.
    ForgedSegments,
    /// Signs inverted tallies, and proposes participation reports from no, too few, forged or the worst tallies.
    FalseTallies,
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
    /// Votes for every value that it has seen, and signs every vote quorum.
    DoubleVotes,
    /// Signs the receipt of each certificate on arrival, and stores none.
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
    /// Sends its messages as a collector or leader to `percent` of its peers, rounded up.
    SelectiveCollector { percent: u8 },
    /// Releases the outcomes of one height per `interval_ms`.
    PacedCollector { interval_ms: u64 },
    /// Holds every lease, and serves the ranked collectors. The others get false notices, and each outcome after `delay_ms`.
    StallingCollector { delay_ms: u64 },
    /// Sends the messages of `class` to `percent` of its peers, after `delay_ms`.
    Delivery { class: MessageClass, percent: u8, delay_ms: u64 },
    /// Sends vote quorums with different bitmaps, and acts like [`Self::DoubleVotes`] and [`Self::ForkingProposer`].
    EquivocatingCollector,
    /// Sends vote quorums with different bitmaps `delay_ms` after it can, and no other outcome, vote or partial.
    LateEquivocatingCollector { delay_ms: u64 },
    /// Withholds its votes and partials, shows vote quorums to half of the members at most, and signs timeouts.
    HiddenLocks,
    /// Proposes different values to different members as soon as a view starts.
    ForkingProposer,
    /// Withholds its signatures from correct members, and shows one of them each vote quorum as its view ends.
    LateLocks,
    /// Sends its proposals after `delay_ms`, to all but `omitted_count` members.
    ObstructingProposer { omitted_count: usize, delay_ms: u64 },
    /// Like [`Self::EquivocatingCollector`], and also proposes conflicting log entries.
    EquivocatingLeader,
    /// Answers each draft with its own, which has only `q` fresh keys or no complaints.
    CensoringLeader,
    /// Signs the timeouts of views 0 to `max_view` of each `target` instance.
    FalseDeadlocks { target: DeadlockTarget, max_view: u32 },
    /// Resends old messages of any sender.
    Replays,
    /// Follows messages with corrupted copies.
    MalformedFrames,
    /// Sends up to `messages_per_second` useless well-formed messages to admitted peers.
    Flood { messages_per_second: u16 },
    /// All of these. Each alters what the preceding ones send.
    Combined(Vec<Behavior>),
    /// One of the other behaviors of [`list_behaviors`], seeded by the validator's identity.
    Mixed,
}

/// Returns the behaviors that simulator seeds and [`Behavior::Mixed`] draw from, with [`Behavior::Mixed`] last.
pub fn list_behaviors() -> Vec<Behavior> {
    vec![
        Behavior::BadSubShares { percent: 30 },
        Behavior::EquivocatingDealings,
        Behavior::WrongSecretDealings,
        Behavior::OversizedChunks { magnitude_bits: 18 },
        Behavior::InvalidCompletions,
        Behavior::InvalidDrafts,
        Behavior::ConflictingRegistrations,
        Behavior::RefreshRequests,
        Behavior::WithheldAcknowledgements,
        Behavior::WithheldEndorsements,
        Behavior::BadCeremonySignatures,
        Behavior::UselessReplies,
        Behavior::FalseStatus,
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
        Behavior::SelectiveCollector { percent: 60 },
        Behavior::EquivocatingCollector,
        Behavior::PacedCollector { interval_ms: 520 },
        Behavior::LateEquivocatingCollector { delay_ms: 110 },
        Behavior::HiddenLocks,
        Behavior::ForkingProposer,
        Behavior::LateLocks,
        Behavior::ObstructingProposer { omitted_count: 1, delay_ms: 0 },
        Behavior::FalseDeadlocks { target: DeadlockTarget::Current, max_view: 2 },
        Behavior::EquivocatingLeader,
        Behavior::CensoringLeader,
        Behavior::Replays,
        Behavior::MalformedFrames,
        Behavior::Flood { messages_per_second: 100 },
        Behavior::ForgedSegments,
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

    pub(crate) fn create_strategies(self, peer: &PeerId) -> Vec<Box<dyn Strategy>> {
        use MessageClass::{Acknowledgements, All, Collector, Endorsements, Partials, Votes};
        macro_rules! box_all {
            ($($strategy:expr),*) => { vec![$(Box::new($strategy)),*] };
        }
        let deliver = |class, percent, delay_ms| DeliveryFault {
            class,
            percent,
            delay: Duration::from_millis(delay_ms),
        };
        let withhold = |class| deliver(class, 0, 0);
        let equivocate =
            |percent, delay_ms| EquivocatingCollector::new(percent, Duration::from_millis(delay_ms));
        let deal = DishonestDealer::new;
        match self {
            Self::BadSubShares { percent } => box_all![deal(DealingFault::BadSubShares { percent })],
            Self::EquivocatingDealings => box_all![deal(DealingFault::Equivocation { alternates: false })],
            Self::AlternatingDealings => box_all![deal(DealingFault::Equivocation { alternates: true })],
            Self::WrongSecretDealings => box_all![deal(DealingFault::WrongSecret)],
            Self::OversizedChunks { magnitude_bits } => {
                let magnitude = 2_u64.saturating_pow(magnitude_bits.into());
                box_all![deal(DealingFault::OversizedChunks { magnitude })]
            }
            Self::InvalidCompletions => {
                box_all![deal(DealingFault::InvalidCompletion { is_proposed: false })]
            }
            Self::InvalidDrafts => box_all![deal(DealingFault::InvalidCompletion { is_proposed: true })],
            Self::ForgedAggregates { percent } => box_all![ForgedAggregates::new(percent)],
            Self::ConflictingRegistrations => box_all![ConflictingRegistrations],
            Self::RefreshRequests => box_all![RefreshRequests::default()],
            Self::WithheldAcknowledgements => box_all![withhold(Acknowledgements)],
            Self::WithheldEndorsements => box_all![withhold(Endorsements)],
            Self::BadCeremonySignatures => {
                box_all![BadSignatures::Random(Acknowledgements), BadSignatures::Random(Endorsements)]
            }
            Self::UselessReplies => box_all![UselessReplies::default(), ForgedSummands::default()],
            Self::ForgedSummands => box_all![ForgedSummands::default()],
            Self::FalseStatus => box_all![FalseStatus],
            Self::ForgedSegments => box_all![FalseTallies, ForgedSegments::default()],
            Self::FalseTallies => box_all![FalseTallies],
            Self::FalseComplaints => box_all![FalseComplaints::default()],
            Self::BadPartials => box_all![BadSignatures::Random(Partials)],
            Self::CancellingPartials => box_all![BadSignatures::Cancelling],
            Self::WithheldPartials => box_all![withhold(Partials)],
            Self::BadVotes => box_all![BadSignatures::Random(Votes)],
            Self::WithheldVotes => box_all![withhold(Votes)],
            Self::DoubleVotes => box_all![DoubleVotes::default()],
            Self::FalseAcknowledgements => box_all![FalseAcknowledgements],
            Self::OldShares => box_all![OldShares],
            Self::Silent => box_all![withhold(All)],
            Self::Slow { delay_ms } => box_all![deliver(All, 100, delay_ms)],
            Self::SilentCollector => box_all![withhold(Collector)],
            Self::SlowCollector { delay_ms } => box_all![deliver(Collector, 100, delay_ms)],
            Self::SelectiveCollector { percent } => box_all![deliver(Collector, percent, 0)],
            Self::PacedCollector { interval_ms } => {
                box_all![PacedCollector::new(Duration::from_millis(interval_ms))]
            }
            Self::StallingCollector { delay_ms } => {
                box_all![
                    StallingCollector::new(Duration::from_millis(delay_ms)),
                    withhold(Votes),
                    withhold(Partials)
                ]
            }
            Self::Delivery { class, percent, delay_ms } => box_all![deliver(class, percent, delay_ms)],
            Self::EquivocatingCollector => {
                box_all![equivocate(100, 0), DoubleVotes::default(), ForkingProposer::default()]
            }
            Self::LateEquivocatingCollector { delay_ms } => {
                box_all![withhold(Collector), equivocate(100, delay_ms), withhold(Votes), withhold(Partials)]
            }
            Self::HiddenLocks => {
                let timeouts = FalseDeadlocks { target: DeadlockTarget::Current, max_view: 0 };
                box_all![equivocate(50, 0), withhold(Votes), withhold(Partials), timeouts]
            }
            Self::ForkingProposer => box_all![ForkingProposer::default()],
            Self::LateLocks => box_all![LateLocks::default()],
            Self::ObstructingProposer { omitted_count, delay_ms } => {
                box_all![ObstructingProposer { omitted_count, delay: Duration::from_millis(delay_ms) }]
            }
            Self::EquivocatingLeader => {
                let mut strategies = Self::EquivocatingCollector.create_strategies(peer);
                strategies.push(Box::new(RivalProposer::new(true)));
                strategies
            }
            Self::CensoringLeader => box_all![RivalProposer::new(false)],
            Self::FalseDeadlocks { target, max_view } => box_all![FalseDeadlocks { target, max_view }],
            Self::Replays => box_all![Replays::default()],
            Self::MalformedFrames => box_all![MalformedFrames],
            Self::Flood { messages_per_second } => box_all![Flood::new(messages_per_second)],
            Self::Combined(behaviors) => {
                behaviors.into_iter().flat_map(|behavior| behavior.create_strategies(peer)).collect()
            }
            Self::Mixed => self.resolve_mixed(peer).create_strategies(peer),
        }
    }
}
