//! Establishes that `q` members have stored a key for the head of the log at one moment (K1).
//!
//! From that moment on, a member that loses its key stays faulty until the head moves, because the others report it
//! (S15). Invitations alone show less: each sender could lose its key, and be restored, before the next one stores its
//! own. So a member counts only if one process of it has shown its key both before and after one round's start.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_types::bytes::Bytes;
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{LogPosition, PeerId};
use pelagic_types::message::{CeremonyMessage, KeyHolder};

use crate::context::Context;
use crate::timer::Timer;

/// One process of a member has held its key at the start of each own round in `first_round..=confirmed_round`.
struct Evidence {
    holder: KeyHolder,
    first_round: u32,
    confirmed_round: u32,
}

#[derive(Default)]
pub(super) struct KeyHolders {
    /// Exists once the own key for the head is durable.
    own: Option<KeyHolder>,
    /// That of the last own invitation. Round 0 only announces the key.
    round: Option<u32>,
    invited_at: Duration,
    /// For the head or a later position, like `invitations`.
    evidence: BTreeMap<PeerId, Evidence>,
    /// Each peer's newest unanswered invitation, with its round.
    invitations: BTreeMap<PeerId, (KeyHolder, u32)>,
}

impl KeyHolders {
    /// Continues with a new head at `position`.
    pub fn set_position(&mut self, position: LogPosition) {
        (self.own, self.round) = (None, None);
        self.invitations.retain(|_, (holder, _)| holder.position >= position);
        self.evidence.retain(|_, evidence| {
            (evidence.first_round, evidence.confirmed_round) = (1, 0);
            evidence.holder.position >= position
        });
    }

    pub fn handle_invitation(&mut self, sender: PeerId, holder: KeyHolder, round: u32) {
        self.record_holder(sender, holder);
        let earlier = self.invitations.get(&sender).filter(|(known, _)| *known == holder);
        self.invitations.insert(sender, (holder, earlier.map_or(round, |(_, known)| round.max(*known))));
    }

    pub fn handle_confirmation(
        &mut self,
        sender: PeerId,
        holder: KeyHolder,
        inviter_id: Bytes<16>,
        round: u32,
    ) {
        if self.own == Some(KeyHolder { id: inviter_id, ..holder }) && Some(round) <= self.round {
            let evidence = self.record_holder(sender, holder);
            evidence.confirmed_round = evidence.confirmed_round.max(round);
        }
    }

    fn record_holder(&mut self, sender: PeerId, holder: KeyHolder) -> &mut Evidence {
        if self.evidence.get(&sender).is_some_and(|evidence| evidence.holder != holder) {
            self.evidence.remove(&sender);
        }
        let first_round = self.round.unwrap_or(0) + 1;
        self.evidence.entry(sender).or_insert(Evidence { holder, first_round, confirmed_round: 0 })
    }

    /// Answers the invitations for `position`, whose own key must be durable. One of round 0 needs no answer while this
    /// validator `is_inviting`, since its own invitations show the key.
    pub fn confirm_key(
        &mut self,
        context: &mut Context,
        position: LogPosition,
        is_member: bool,
        is_inviting: bool,
    ) {
        let due =
            Vec::from_iter(self.invitations.extract_if(.., |_, (holder, _)| holder.position == position));
        for (peer, (inviter, round)) in due {
            if is_member && (round > 0 || !is_inviting) {
                let holder = self.get_own_holder(context, position);
                context.send_paced(
                    [peer],
                    CeremonyMessage::KeyConfirmation { holder, inviter_id: inviter.id, round },
                );
            }
        }
    }

    fn get_own_holder(&mut self, context: &mut Context, position: LogPosition) -> KeyHolder {
        *self.own.get_or_insert_with(|| KeyHolder { position, id: Bytes(context.get_rng().generate_array()) })
    }

    /// Returns the evidence of the other `members` for the head.
    fn iterate_evidence(&self, members: &Committee) -> impl Iterator<Item = (&PeerId, &Evidence)> {
        self.evidence.iter().filter(|(peer, evidence)| {
            self.own.is_some_and(|own| own.position == evidence.holder.position)
                && members.find_index(peer).is_some()
        })
    }

    /// Returns whether `q` of `members` have held a key for `position` together. Until then it sends invitations, to
    /// all of `recipients` once per `interval`. The own key must be durable.
    pub fn poll_quorum(
        &mut self,
        context: &mut Context,
        position: LogPosition,
        members: &Committee,
        recipients: impl Iterator<Item = PeerId>,
        interval: Duration,
    ) -> bool {
        let holder = self.get_own_holder(context, position);
        let required_count =
            members.get_quorum() - usize::from(members.find_member(&context.own_keys).is_some());
        let evidence = Vec::from_iter(self.iterate_evidence(members).map(|(_, evidence)| evidence));
        let count_holders = |round| {
            evidence.iter().filter(|item| (item.first_round..=item.confirmed_round).contains(&round)).count()
        };
        let first_rounds = BTreeSet::from_iter(evidence.iter().map(|item| item.first_round));
        if first_rounds.iter().any(|round| count_holders(*round) >= required_count) {
            return true;
        }
        // A holder of the last round may be faulty, so later ones get another.
        let has_new_holders = evidence.len() >= required_count && first_rounds.last().copied() > self.round;
        let delay = match self.round {
            None => Duration::ZERO,
            Some(0) if has_new_holders => Duration::ZERO,
            Some(_) if has_new_holders => {
                context.get_repeat_interval() + context.get_spaced_broadcast_duration()
            }
            Some(_) => interval,
        };
        if context.poll_deadline(Timer::Control, self.invited_at + delay) {
            let round = self.round.unwrap_or(0) + u32::from(has_new_holders);
            (self.round, self.invited_at) = (Some(round), context.now);
            let recipients = BTreeSet::from_iter(recipients.filter(|peer| *peer != context.own_peer));
            context.send_spaced(
                recipients,
                CeremonyMessage::Invitation { holder, round },
                context.pace.get_spacing(),
            );
        }
        false
    }

    /// Sends `peer` the last invitation again, if there is one.
    pub fn repeat_invitation(&self, context: &mut Context, peer: PeerId) {
        if let Some((holder, round)) = self.own.zip(self.round) {
            context.send_paced([peer], CeremonyMessage::Invitation { holder, round });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn counts_a_member_only_if_one_process_shows_its_key_before_and_after_a_round() {
        let (fixture, position) = (Fixture::new(4), LogPosition::default());
        let (mut context, mut holders) = (fixture.create_context(0), KeyHolders::default());
        let create_holder = |byte| KeyHolder { position, id: Bytes([byte; 16]) };
        let mut poll_quorum = |holders: &mut KeyHolders| {
            context.now += Duration::from_secs(60);
            holders.poll_quorum(
                &mut context,
                position,
                &fixture.genesis.committee,
                [].into_iter(),
                Duration::ZERO,
            )
        };
        (1..3).for_each(|index| holders.handle_invitation(fixture.get_peer(index), create_holder(0), 0));
        assert!(!poll_quorum(&mut holders));
        let (own_id, other_id) = (holders.own.unwrap().id, Bytes([9; 16]));
        // Member 2 restarts before it confirms round 1.
        for (index, process, inviter_id, round, expected) in [
            (1, 0, own_id, 1, false),
            (2, 1, own_id, 1, false),
            (2, 1, own_id, 2, false),
            (1, 0, other_id, 2, false),
            (1, 0, own_id, 2, true),
        ] {
            holders.handle_confirmation(fixture.get_peer(index), create_holder(process), inviter_id, round);
            assert_eq!(poll_quorum(&mut holders), expected, "member {index}, round {round}");
        }
    }

    /// Member 2 answers no round, so each new holder of member 1 could complete the quorum.
    #[test]
    fn flood_of_new_holders_keeps_one_entry_per_sender_and_starts_one_round_per_interval() {
        const MESSAGE_COUNT: u32 = 10_000;
        let (fixture, position) = (Fixture::new(4), LogPosition::default());
        let (mut context, mut holders) = (fixture.create_context(0), KeyHolders::default());
        let create_holder = |index: u32| KeyHolder { position, id: Bytes(u128::from(index).to_le_bytes()) };
        let (committee, flood_duration) = (&fixture.genesis.committee, Duration::from_secs(10));
        holders.handle_invitation(fixture.get_peer(2), create_holder(0), 0);
        for index in 0..MESSAGE_COUNT {
            context.now += flood_duration / MESSAGE_COUNT;
            holders.handle_invitation(fixture.get_peer(1), create_holder(2 * index), u32::MAX - index);
            assert!(!holders.poll_quorum(&mut context, position, committee, [].into_iter(), flood_duration));
            let (own, round) = holders.own.zip(holders.round).unwrap();
            holders.handle_confirmation(fixture.get_peer(1), create_holder(2 * index + 1), own.id, round);
            assert_eq!((holders.evidence.len(), holders.invitations.len()), (2, 2));
        }
        let round_count = holders.round.unwrap();
        assert!(round_count > 1, "the flood has started no further round");
        assert!(context.get_repeat_interval() * (round_count - 1) <= flood_duration, "{round_count} rounds");

        // Later rounds do not void the late answers of correct members.
        holders.handle_invitation(fixture.get_peer(3), create_holder(0), 0);
        for index in 0..3 {
            context.now += flood_duration;
            holders.handle_invitation(fixture.get_peer(1), create_holder(index), 0);
            assert!(!holders.poll_quorum(&mut context, position, committee, [].into_iter(), flood_duration));
        }
        for peer in [2, 3].map(|index| fixture.get_peer(index)) {
            holders.handle_confirmation(peer, create_holder(0), holders.own.unwrap().id, round_count + 1);
        }
        assert!(holders.poll_quorum(&mut context, position, committee, [].into_iter(), flood_duration));
    }
}
