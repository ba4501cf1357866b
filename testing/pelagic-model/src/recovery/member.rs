//! What one member knows, and when its poll lets it apply the seal, sign and serve `latest`.

use crate::committee::{CHURN_LIMIT, JOINER, LEAVER, MemberId, QUORUM, build_committee};
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

pub(super) type Height = u8;
pub(super) type Epoch = u8;

/// The last height of epoch 0.
pub(super) const HANDOFF_HEIGHT: Height = 2;
/// The only height of epoch 1.
pub(super) const LAST_HEIGHT: Height = 3;
pub(super) const EPOCH_COUNT: u8 = 2;

pub(super) fn compute_epoch(height: Height) -> Epoch {
    (height > HANDOFF_HEIGHT).into()
}

pub(super) fn get_committee(epoch: Epoch) -> BitSet {
    build_committee(if epoch == 0 { LEAVER } else { JOINER })
}

/// What a member stores, and reports to a poll.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    /// The highest height with a certificate.
    pub height: Height,
    /// Whether the seal of epoch 0's log is applied.
    pub has_seal: bool,
    pub has_share: bool,
}

/// The members that have answered one nonce.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Poll {
    answers: BitSet,
    /// Those that hold a share.
    holders: BitSet,
    /// Those that have reported a seal which the poller has not applied.
    longer_logs: BitSet,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Member {
    pub disk: Disk,
    /// The highest final height that this process holds.
    pub final_height: Height,
    /// The highest height that was final anywhere when this process started. No rule reads it.
    pub start_height: Height,
    pub poll: Option<Poll>,
    /// It signs in the epochs below this one.
    pub recovered_epoch_count: u8,
    /// It serves `latest` from this final height on, and not at all without one.
    pub required_height: Option<Height>,
}

impl Member {
    /// Returns a member that has recovered before the first height.
    pub fn new(id: MemberId) -> Self {
        let disk = Disk { has_share: id != JOINER, ..Disk::default() };
        Self {
            poll: None,
            recovered_epoch_count: EPOCH_COUNT,
            required_height: Some(0),
            ..Self::start_process(disk, 0)
        }
    }

    pub fn start_process(disk: Disk, start_height: Height) -> Self {
        Self {
            disk,
            // The history is not synced for each height, so the highest receipt is fetched again.
            final_height: disk.height.saturating_sub(1),
            start_height,
            poll: Some(Poll::default()),
            recovered_epoch_count: 0,
            required_height: None,
        }
    }

    pub fn can_sign(&self, epoch: Epoch) -> bool {
        self.disk.has_share && epoch < self.recovered_epoch_count && epoch <= self.get_newest_epoch()
    }

    /// Applies S20. A member without a share has a floor once it may serve `latest`, in the epoch of its final height (M4).
    pub fn can_request_share(&self, id: MemberId) -> bool {
        let mut epochs =
            compute_epoch(self.final_height)..self.recovered_epoch_count.min(self.get_newest_epoch() + 1);
        self.required_height.is_some_and(|height| height <= self.final_height)
            && epochs.any(|epoch| get_committee(epoch).contains(id))
    }

    /// Takes in the final certificate of `height`. One of epoch 1 causes a jump, and a new poll.
    pub fn record_final(&mut self, id: MemberId, height: Height) {
        self.final_height = self.final_height.max(height);
        self.disk.height = self.disk.height.max(height);
        if compute_epoch(height) > self.get_newest_epoch() {
            self.store_seal(id);
            (self.poll, self.recovered_epoch_count) = (Some(Poll::default()), 0);
        }
        // S10
        self.disk.has_share &= id != LEAVER || height <= HANDOFF_HEIGHT;
    }

    /// Takes in the `answer` of `peer`, unless that has answered with a share.
    pub fn record_answer(&mut self, rules: Rules, peer: MemberId, answer: Disk) {
        let Some(poll) = self.poll.as_mut().filter(|poll| !poll.holders.contains(peer)) else { return };
        self.disk.height = self.disk.height.max(answer.height);
        poll.answers.insert(peer);
        if answer.has_share || !rules.is_enabled(Rule::HolderAnswers) {
            poll.holders.insert(peer);
        }
        if answer.has_seal && !self.disk.has_seal {
            poll.longer_logs.insert(peer);
        }
    }

    /// Applies the decided seal, if enough members of epoch 0 have answered.
    pub fn apply_seal(&mut self, rules: Rules, id: MemberId) {
        let has_ended = self.final_height >= HANDOFF_HEIGHT && rules.is_enabled(Rule::EndedEpochAnswers);
        let required_count = if has_ended { QUORUM - CHURN_LIMIT } else { QUORUM };
        let count_answers = |poll: Poll| ((poll.answers | BitSet::from_iter([id])) & get_committee(0)).len();
        if self.disk.has_seal || self.poll.is_some_and(|poll| count_answers(poll) < required_count) {
            return;
        }
        self.store_seal(id);
        if self.poll.is_none() && self.required_height.is_none() {
            (self.poll, self.recovered_epoch_count) = (Some(Poll::default()), 1);
        }
    }

    /// Ends the recovery of each open epoch whose committee has answered, oldest first.
    pub fn advance_recovery(&mut self, rules: Rules, id: MemberId) {
        let Some(poll) = self.poll else { return };
        let mut holders = poll.holders - poll.longer_logs;
        if self.disk.has_share {
            holders.insert(id);
        }
        let quorum = QUORUM - u32::from(!rules.is_enabled(Rule::PollQuorum));
        let newest_epoch = self.get_newest_epoch();
        let open_epochs = compute_epoch(self.final_height + 1).min(newest_epoch)..=newest_epoch;
        let answered = open_epochs.take_while(|epoch| (holders & get_committee(*epoch)).len() >= quorum);
        let Some(epoch) = answered.last() else { return };
        if epoch < newest_epoch && !rules.is_enabled(Rule::RecoveryPerEpoch) {
            return;
        }
        self.recovered_epoch_count = epoch + 1;
        if epoch == newest_epoch || !rules.is_enabled(Rule::NextCommitteeBeforeSigning) {
            (self.poll, self.recovered_epoch_count) = (None, EPOCH_COUNT);
        }
        if compute_epoch(self.disk.height + 1) <= epoch || !rules.is_enabled(Rule::NextCommitteeBeforeLatest)
        {
            self.required_height.get_or_insert(self.disk.height);
        }
    }

    fn get_newest_epoch(&self) -> Epoch {
        self.disk.has_seal.into()
    }

    fn store_seal(&mut self, id: MemberId) {
        self.disk.has_seal = true;
        self.disk.has_share |= id == JOINER;
        self.poll.iter_mut().for_each(|poll| poll.longer_logs = BitSet::EMPTY);
    }
}
