//! Decides when recovery has ended (S8).
//!
//! It ends in each open epoch, oldest first, once `q` members of that epoch's committee have answered a fresh nonce. That
//! shows that the committee is still there, and any `q` include a correct member that knows of each final height,
//! decision and lock of the epoch.
//!
//! Only holders of a share count. A former member may have deleted its data (S12), and then knows nothing of its epoch.

use std::collections::BTreeMap;

use pelagic_crypto::random::RandomGenerator;
use pelagic_types::bytes::Bytes;
use pelagic_types::identifiers::{CeremonyId, ControlLogId, LogPosition, PeerId};
use pelagic_types::message::PeerStatus;
use pelagic_types::statement::QuorumCertificate;

use crate::finality::{Epoch, Epochs, Ledger};

/// Covers the pipeline and the head of the control log.
pub const MAX_REPORTED_QUORUMS: usize = 18;

struct Reply {
    log_position: LogPosition,
    has_intact_journal: bool,
    has_share: bool,
    floor: Option<CeremonyId>,
    quorums: Vec<QuorumCertificate>,
    /// Whether the peer's next answer replaces it.
    is_replaceable: bool,
}

impl Reply {
    /// Returns whether a validator at `head` has caught up with this reply in the epoch of `log`. The only correct member
    /// that knows of a height may be one that reports a longer log. No entry of the newest log affects a sealed epoch.
    fn is_covered(&self, log: ControlLogId, head: LogPosition) -> bool {
        self.log_position <= head || (log < head.log && self.log_position.log == head.log)
    }
}

/// The answers to one nonce.
pub struct RecoveryPoll {
    nonce: Bytes<16>,
    replies: BTreeMap<PeerId, Reply>,
}

/// What the signer's durable state requires of a recovery.
pub struct RecoveryRequirements {
    pub(super) decided_head: LogPosition,
    /// The first log in whose epoch the signer has not recovered.
    pub(super) unrecovered_log: ControlLogId,
    pub(super) has_intact_journal: bool,
    pub(super) has_share: bool,
}

/// Shows that enough members of the oldest open epochs have answered.
pub struct RecoveryProof {
    /// The unverified vote quorums that each peer has reported.
    pub(super) quorums: Vec<(PeerId, Vec<QuorumCertificate>)>,
    /// The log of the first open epoch whose committee has not answered, if there is one.
    pub(super) unanswered_log: Option<ControlLogId>,
}

impl RecoveryProof {
    pub fn get_unanswered_log(&self) -> Option<ControlLogId> {
        self.unanswered_log
    }
}

impl RecoveryPoll {
    pub fn new(rng: &mut RandomGenerator) -> Self {
        Self { nonce: Bytes(rng.generate_array()), replies: BTreeMap::new() }
    }

    pub fn get_nonce(&self) -> Bytes<16> {
        self.nonce
    }

    /// Returns whether `peer` has yet to answer from an intact journal, with a share and a log that can be fetched.
    pub fn awaits_peer(&self, peer: &PeerId) -> bool {
        self.replies.get(peer).is_none_or(|reply| reply.is_replaceable)
    }

    /// Awaits another answer from each peer that has reported a log beyond `head`. A power loss and a corrupt log file
    /// can remove a decision from its only holder, and deciding it again may need this validator.
    pub fn await_peers_beyond(&mut self, head: LogPosition) {
        self.replies.values_mut().for_each(|reply| reply.is_replaceable |= reply.log_position > head);
    }

    /// Returns whether `status` is an awaited answer of `peer` to this poll.
    pub fn is_expected(&self, peer: &PeerId, status: &PeerStatus) -> bool {
        status.nonce == self.nonce && self.awaits_peer(peer)
    }

    /// Records the `status` of `peer` if it is expected. The ledger must have been given its certificates.
    pub fn record_reply(&mut self, peer: PeerId, status: PeerStatus) {
        if !self.is_expected(&peer, &status) {
            return;
        }
        let PeerStatus {
            log_position,
            has_intact_journal,
            mut quorums,
            certificate,
            final_certificate,
            inventory,
            floor,
            ..
        } = status;
        quorums.truncate(MAX_REPORTED_QUORUMS);
        // A peer that is still replaying its log has certificates beyond it.
        let log_position = certificate
            .into_iter()
            .chain(final_certificate)
            .map(|certificate| LogPosition {
                log: ControlLogId::from_epoch(certificate.0.body.epoch),
                index: 0,
            })
            .fold(log_position, LogPosition::max);
        let has_share = !inventory.sharings.is_empty();
        let is_replaceable = !has_intact_journal || !has_share;
        self.replies.insert(
            peer,
            Reply { log_position, has_intact_journal, has_share, floor, quorums, is_replaceable },
        );
    }

    /// Returns whether enough members of the newest epoch, with this validator, have answered to apply the decisions of
    /// its log. Once its handoff height is final, the members that stay in any quorum of the next committee suffice.
    pub fn allows_decisions(&self, ledger: &Ledger, epochs: &Epochs) -> bool {
        epochs.iterate_epochs().last().is_some_and(|(log, epoch)| {
            let has_ended = log != ControlLogId::GENESIS && ledger.compute_next_log() > log;
            let leaver_count = if has_ended { usize::from(epoch.committee.get_churn_limit()) } else { 0 };
            self.count_answers(epoch, true, |_| true) + leaver_count >= epoch.committee.get_quorum()
        })
    }

    /// Returns whether a member of `epoch` has reported a log beyond `head`.
    pub fn is_log_behind(&self, epoch: &Epoch, head: LogPosition) -> bool {
        self.iterate_replies(epoch).any(|reply| reply.log_position > head)
    }

    /// Returns whether the authentication key may derive a share of `ceremony` for the epoch of `log` (M4).
    ///
    /// This validator's floor may be an old copy, so `q` members, with this one, must have answered that the epoch is still
    /// open. A member counts if it has a share, or a floor that lets it derive one: several may be waiting for each other.
    pub fn allows_derivation(&self, epochs: &Epochs, log: ControlLogId, ceremony: CeremonyId) -> bool {
        epochs.find_epoch(log).is_some_and(|epoch| {
            let answer_count = self.count_answers(epoch, true, |reply| {
                (reply.has_share || reply.floor.is_some_and(|floor| floor <= ceremony))
                    && reply.is_covered(log, epochs.get_head())
            });
            answer_count >= epoch.committee.get_quorum()
        })
    }

    /// Returns a proof once the replies suffice for another epoch, and this validator's log has caught up with them.
    pub fn build_proof(
        &self,
        requirements: RecoveryRequirements,
        ledger: &Ledger,
        epochs: &Epochs,
        is_head_undecided: bool,
    ) -> Option<RecoveryProof> {
        let head = epochs.get_head();
        let first_log = ledger.compute_next_log().min(head.log);
        let mut open_epochs = epochs.iterate_epochs().filter(|(log, _)| *log >= first_log).peekable();
        let &(certifying_log, certifying) = open_epochs.peek()?;
        let is_genesis = head.log == ControlLogId::GENESIS;
        let has_answered = |log: ControlLogId, epoch: &Epoch| {
            let is_sealed = log < head.log;
            let holder_count = self.count_answers(epoch, is_genesis || requirements.has_share, |reply| {
                (is_genesis || reply.has_share) && reply.is_covered(log, head)
            });
            (is_sealed || is_head_undecided) && holder_count >= epoch.committee.get_quorum()
        };
        let unanswered_log = open_epochs.find(|(log, epoch)| !has_answered(*log, epoch)).map(|(log, _)| log);
        // Members that have all lost their journals would vouch for each other, and sign a final height again.
        let needs_witnesses =
            !requirements.has_intact_journal && (ledger.get_anchor().is_some() || requirements.has_share);
        let witness_count = self.iterate_replies(certifying).filter(|reply| reply.has_intact_journal).count();
        let has_advanced = head >= requirements.decided_head
            && unanswered_log.is_none_or(|log| log > certifying_log.max(requirements.unrecovered_log))
            && (!needs_witnesses || witness_count >= certifying.committee.get_weak_quorum());
        has_advanced.then(|| RecoveryProof {
            quorums: self.replies.iter().map(|(peer, reply)| (*peer, reply.quorums.clone())).collect(),
            unanswered_log,
        })
    }

    fn count_answers(&self, epoch: &Epoch, counts_self: bool, predicate: impl Fn(&&Reply) -> bool) -> usize {
        self.iterate_replies(epoch).filter(predicate).count()
            + usize::from(counts_self && epoch.own_index.is_some())
    }

    fn iterate_replies(&self, epoch: &Epoch) -> impl Iterator<Item = &Reply> {
        epoch.committee.iterate_peers().filter_map(|peer| self.replies.get(&peer))
    }
}

#[cfg(any(test, feature = "test-support"))]
impl RecoveryProof {
    pub fn new_unchecked() -> Self {
        Self { quorums: Vec::new(), unanswered_log: None }
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::message::WireCertificate;

    use super::*;
    use crate::test_support::{Fixture, create_position, create_rng};

    /// Member 0 of four, at the start of the log of epoch 0.
    struct Harness {
        fixture: Fixture,
        poll: RecoveryPoll,
    }

    impl Harness {
        fn new() -> Self {
            Self { fixture: Fixture::new(4), poll: RecoveryPoll::new(&mut create_rng()) }
        }

        fn record_reply(&mut self, index: u16, modify_status: impl FnOnce(&mut PeerStatus)) {
            let mut status = PeerStatus::new(self.poll.get_nonce(), create_position(1, 0));
            modify_status(&mut status);
            self.poll.record_reply(self.fixture.get_peer(index), status);
        }

        fn has_ended(&self, has_intact_journal: bool, checkpoint_index: u32) -> bool {
            let decided_head = create_position(1, checkpoint_index);
            let requirements = RecoveryRequirements {
                decided_head,
                unrecovered_log: ControlLogId::GENESIS,
                has_intact_journal,
                has_share: true,
            };
            self.poll
                .build_proof(requirements, &self.fixture.create_ledger(), &self.fixture.create_epochs(), true)
                .is_some()
        }
    }

    #[test]
    fn needs_a_quorum_of_distinct_answers_to_the_nonce_and_the_checkpoint() {
        let mut harness = Harness::new();
        harness.record_reply(1, |_| {});
        harness.record_reply(1, |_| {});
        harness.record_reply(2, |status| status.nonce = Bytes([0; 16]));
        assert!(!harness.has_ended(true, 0));
        harness.record_reply(2, |_| {});
        assert_eq!([0, 1].map(|checkpoint_index| harness.has_ended(true, checkpoint_index)), [true, false]);
    }

    #[test]
    fn counts_no_answer_with_a_longer_log_or_a_certificate_of_a_later_epoch() {
        let mut harness = Harness::new();
        let later = harness.fixture.create_certificate(&harness.fixture.create_block(101, 0, 0)).into_inner();
        harness.record_reply(1, |_| {});
        harness.record_reply(2, |status| status.log_position = create_position(1, 1));
        harness.record_reply(3, |status| status.certificate = Some(WireCertificate(later)));
        assert!(!harness.has_ended(true, 0));
    }

    #[test]
    fn counts_a_member_only_once_it_reports_a_share() {
        let mut harness = Harness::new();
        harness.record_reply(1, |_| {});
        harness.record_reply(2, |status| status.inventory.sharings.clear());
        assert!(!harness.has_ended(true, 0));
        harness.record_reply(2, |_| {});
        assert!(harness.has_ended(true, 0));
    }

    #[test]
    fn derivation_counts_a_member_without_a_share_only_if_its_floor_permits_one() {
        let ceremony = create_position(0, 1);
        for (floor, head_index, expected) in [
            (None, 0, false),
            (Some(create_position(0, 2)), 0, false),
            (Some(ceremony), 1, false),
            (Some(ceremony), 0, true),
        ] {
            let mut harness = Harness::new();
            harness.record_reply(1, |_| {});
            harness.record_reply(2, |status| {
                status.inventory.sharings.clear();
                (status.floor, status.log_position) = (floor, create_position(1, head_index));
            });
            let epochs = harness.fixture.create_epochs();
            let is_allowed = harness.poll.allows_derivation(&epochs, ControlLogId(1), ceremony);
            assert_eq!(is_allowed, expected, "floor {floor:?}, head_index {head_index}");
        }
    }

    #[test]
    fn lost_journal_needs_two_witnesses_which_may_answer_again() {
        let mut harness = Harness::new();
        harness.record_reply(1, |_| {});
        harness.record_reply(2, |status| status.has_intact_journal = false);
        assert_eq!([true, false].map(|is_intact| harness.has_ended(is_intact, 0)), [true, false]);
        harness.record_reply(2, |_| {});
        assert!(harness.has_ended(false, 0));
    }
}
