//! Collectors that complete vote quorums with the coalition's votes, and equivocate or hide them.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_protocol::PeerId;
use pelagic_protocol::types::message::{AgreementMessage, Announcement, Lead, Message, Outcome, Subject};
use pelagic_protocol::types::report::Step;
use pelagic_protocol::types::statement::{Statement, Vote};

use crate::coalition::Signatures;
use crate::context::{Context, compute_portion, trim_map};
use crate::strategy::{Outgoing, Strategy, get_agreement};

/// The number of groups of recipients, each of which gets its own bitmap.
const VARIANT_COUNT: usize = 4;

/// Returns an announcement that takes the lead from any correct collector, for the longest lease.
pub fn create_leader_claim() -> Message {
    let lead = Lead { term: u32::MAX, distance_ms: 0, voters: None };
    Message::Announcement(Announcement { step: Step::Vote, lease_ms: u32::MAX, lead: Some(lead) })
}

/// Replaces the vote quorums of the wrapped validator. It makes one for every value that can have one.
pub(crate) struct EquivocatingCollector {
    /// The portion of the committee that gets a quorum.
    percent: u8,
    /// The time from having enough votes to sending.
    delay: Duration,
    /// The received votes, and whether their quorums have been sent.
    votes: BTreeMap<Vote, (Signatures, bool)>,
}

impl EquivocatingCollector {
    pub fn new(percent: u8, delay: Duration) -> Self {
        Self { percent, delay, votes: BTreeMap::new() }
    }

    /// Sends each group a random quorum of the available signatures on `vote`.
    fn send_variants(&mut self, context: &mut Context, vote: Vote) -> Option<()> {
        let (received, is_sent) = self.votes.get_mut(&vote).filter(|(_, is_sent)| !*is_sent)?;
        let (committee, statement) =
            (context.load_committee(vote.instance.get_position())?, Statement::Vote(vote));
        let hash_message = || statement.hash_to_curve(&context.genesis.hash);
        let available = context.coalition.complete_quorum(received, &committee, hash_message)?;
        // A single bitmap is of use only for hiding it.
        if self.percent >= 100 && available.0.len() == committee.get_quorum() {
            return None;
        }
        *is_sent = true;
        let members = context.list_other_members(&committee);
        let count = compute_portion(members.len(), self.percent);
        let (selected, _) = context.coalition.split_peers(members, count);
        context.forward_message(Outgoing {
            delay: self.delay,
            ..Outgoing::new(selected.clone(), create_leader_claim())
        });
        for group in 0..VARIANT_COUNT {
            let mut signatures: Vec<_> = available.0.clone().into_iter().collect();
            signatures.sort_by_cached_key(|_| context.rng.generate_u64());
            signatures.truncate(committee.get_quorum());
            let quorum = Signatures(signatures.into_iter().collect()).build_quorum(&committee, statement);
            let message = Message::from(Outcome::Quorum(quorum));
            let recipients = selected.iter().skip(group).step_by(VARIANT_COUNT).copied().collect();
            context.forward_message(Outgoing { delay: self.delay, ..Outgoing::new(recipients, message) });
        }
        Some(())
    }
}

impl Strategy for EquivocatingCollector {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &Message) {
        if let Some(AgreementMessage::Signature { subject, signature, .. }) = get_agreement(message)
            && let Subject::Statement(Statement::Vote(vote)) = *subject
            && !context.coalition.keys.contains_key(&peer)
            && let Some(committee) = context.load_committee(subject.get_position())
        {
            let (received, _) = self.votes.entry(vote).or_default();
            received.insert_encoded(&committee, &peer, &signature.point);
            self.send_variants(context, vote);
            trim_map(&mut self.votes);
        }
    }

    fn alter_message(&mut self, context: &mut Context, outgoing: Outgoing) {
        match get_agreement(&outgoing.message) {
            Some(AgreementMessage::Outcome { outcome: Outcome::Quorum(quorum), .. })
                if quorum.get_vote().is_some() => {}
            _ => context.forward_message(outgoing),
        }
    }
}
