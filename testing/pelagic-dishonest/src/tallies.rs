//! Attacks on the participation reports.

use pelagic_crypto::bls::sign_message;
use pelagic_protocol::Bytes;
use pelagic_protocol::types::identifiers::{Height, Position};
use pelagic_protocol::types::message::{Message, SegmentMessage};
use pelagic_protocol::types::statement::Ticket;
use pelagic_protocol::types::tally::{Tally, TallySet};

use crate::context::Context;
use crate::strategy::{Outgoing, Strategy};

/// Signs the inverse of its scores. It proposes, at random, no tallies, too few, forged ones, or only the `2f + 1` that
/// differ most from the medians.
pub(crate) struct FalseTallies;

fn invert_scores(scores: &[u8]) -> Vec<u8> {
    scores.iter().map(|score| 100 - score).collect()
}

fn sign_inverse(context: &Context, epoch: u64, scores: &[u8]) -> Tally {
    let scores = invert_scores(scores);
    let claim = Tally::build_claim(epoch, &scores).hash_to_curve(&context.genesis.hash);
    Tally { scores, signature: Ticket(Bytes(sign_message(&context.keys.vote_key, &claim).to_bytes())) }
}

/// Returns the tallies to propose for `segment` instead of the `encoded` ones.
fn select_tallies(context: &mut Context, segment: u64, encoded: &[u8]) -> Option<Vec<u8>> {
    let height = *context.genesis.schedule.get_segment_layout().compute_heights(segment)?.end();
    let committee = context.load_committee(Position::Height(Height(height)))?;
    let mut tallies = TallySet::decode(encoded, committee.get_size())?;
    let medians = tallies.build_report(0, &committee, [0; 32])?.scores;
    // No strategy alters a message to this validator itself, so its own tally is still true.
    if let Some(own_index) = committee.find_index(&context.own_peer) {
        let epoch = context.genesis.schedule.compute_epoch(height);
        tallies.0.insert(own_index, sign_inverse(context, epoch, &medians));
    }
    let mut tallies = Vec::from_iter(tallies.0);
    tallies.sort_by_key(|(_, tally)| {
        let differences = tally.scores.iter().zip(&medians).map(|(score, median)| score.abs_diff(*median));
        std::cmp::Reverse(differences.map(u32::from).sum::<u32>())
    });
    tallies.truncate(2 * committee.get_weak_quorum() - 1);
    match context.draw_index(4) {
        0 => return None,
        1 => drop(tallies.pop()),
        2 => tallies.iter_mut().for_each(|(_, tally)| tally.scores = invert_scores(&medians)),
        _ => {}
    }
    Some(TallySet(tallies.into_iter().collect()).encode())
}

impl Strategy for FalseTallies {
    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Message::Segment(message) = &mut outgoing.message {
            match &mut **message {
                SegmentMessage::Tally { epoch, tally: Some(tally) }
                | SegmentMessage::LeaverTally { epoch, tally } => {
                    *tally = sign_inverse(context, *epoch, &tally.scores);
                }
                SegmentMessage::Proposal { segment, tallies, .. } => {
                    *tallies = tallies.take().and_then(|encoded| select_tallies(context, *segment, &encoded))
                }
                _ => {}
            }
        }
        context.forward_message(outgoing);
    }
}
