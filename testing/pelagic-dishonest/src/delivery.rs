//! Withheld, delayed and selectively sent messages.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_protocol::types::identifiers::Position;
use pelagic_protocol::types::message::{AgreementMessage, CeremonyMessage, Message, Subject};
use serde::{Deserialize, Serialize};

use crate::context::{Context, compute_portion, trim_map};
use crate::strategy::{Outgoing, Strategy, get_agreement};

/// A set of messages that a delivery fault affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MessageClass {
    /// Every message.
    All,
    /// Votes, commits and timeouts.
    Votes,
    /// Signatures of a share.
    Partials,
    /// Outcomes, backup tickets and proposals.
    Collector,
    /// Registrations of encryption keys.
    Registrations,
    /// Announcements of dealings and completions.
    Dealings,
    /// Announcements of completions.
    Completions,
    /// Acknowledgements of sub-shares.
    Acknowledgements,
    /// Announcements of drafts.
    Candidates,
    /// Endorsements of drafts.
    Endorsements,
    /// Answers to requests and polls.
    Responses,
}

impl MessageClass {
    /// Every class.
    pub const VALUES: [Self; 11] = [
        Self::All,
        Self::Votes,
        Self::Partials,
        Self::Collector,
        Self::Registrations,
        Self::Dealings,
        Self::Completions,
        Self::Acknowledgements,
        Self::Candidates,
        Self::Endorsements,
        Self::Responses,
    ];

    /// Returns whether `message` is of this class.
    pub fn contains(self, message: &Message) -> bool {
        match message {
            _ if self == Self::All => true,
            Message::Agreement(message) => match **message {
                AgreementMessage::Signature { subject: Subject::Statement(_), .. } => self == Self::Votes,
                AgreementMessage::Signature { .. } => self == Self::Partials,
                _ => self == Self::Collector,
            },
            Message::Ceremony(CeremonyMessage::Contribution(contribution)) => match self {
                Self::Dealings => contribution.dealing.or(contribution.completion).is_some(),
                Self::Completions => contribution.completion.is_some(),
                Self::Acknowledgements => {
                    let step = contribution.aggregation.as_ref();
                    contribution.acknowledgement.or(step.and_then(|step| step.acknowledgement)).is_some()
                }
                _ => false,
            },
            Message::Ceremony(CeremonyMessage::Registration { .. }) => self == Self::Registrations,
            Message::Ceremony(CeremonyMessage::Candidate { .. }) => self == Self::Candidates,
            Message::Ceremony(CeremonyMessage::Endorsement { .. }) => self == Self::Endorsements,
            Message::Response { .. } | Message::Refusal(_) | Message::Status(_) => self == Self::Responses,
            _ => false,
        }
    }
}

/// Sends `outgoing` to its recipients in the coalition, and returns it with the other recipients.
fn forward_to_coalition(context: &mut Context, mut outgoing: Outgoing) -> Outgoing {
    let members = outgoing.recipients.extract_if(.., |peer| context.coalition.keys.contains_key(peer));
    let recipients = members.collect();
    context.forward_message(Outgoing { recipients, ..outgoing.clone() });
    outgoing
}

/// Sends the messages of `class` to the first `percent` of the admitted peers, after `delay`.
pub(crate) struct DeliveryFault {
    pub class: MessageClass,
    pub percent: u8,
    pub delay: Duration,
}

impl Strategy for DeliveryFault {
    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if self.class.contains(&outgoing.message) {
            outgoing = forward_to_coalition(context, outgoing);
            let count = compute_portion(context.peers.len(), self.percent);
            let (selected, _) = context.coalition.split_peers(context.peers.clone(), count);
            outgoing.recipients.retain(|peer| self.percent >= 100 || selected.contains(peer));
            outgoing.delay += self.delay;
        }
        context.forward_message(outgoing);
    }
}

/// Releases the outcomes of each height `interval` after those of the preceding one.
pub(crate) struct PacedCollector {
    interval: Duration,
    release_times: BTreeMap<Position, Duration>,
}

impl PacedCollector {
    pub fn new(interval: Duration) -> Self {
        Self { interval, release_times: BTreeMap::new() }
    }
}

impl Strategy for PacedCollector {
    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Some(AgreementMessage::Outcome { outcome, .. }) = get_agreement(&outgoing.message)
            && let position @ Position::Height(_) = outcome.get_position()
        {
            let previous = self.release_times.range(..position).next_back();
            let earliest = previous.map_or(context.now, |(_, time)| context.now.max(*time + self.interval));
            outgoing = forward_to_coalition(context, outgoing);
            outgoing.delay +=
                self.release_times.entry(position).or_insert(earliest).saturating_sub(context.now);
            trim_map(&mut self.release_times);
        }
        context.forward_message(outgoing);
    }
}
