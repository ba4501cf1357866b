//! Verifies the tallies of one epoch that this validator has received, from their witnesses or from reviewers (G4).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::PeerId;
use pelagic_types::tally::{Tally, TallySet};

use super::jobs::SegmentResult;
use crate::context::Context;
use crate::job::JobQueue;

/// How many tallies a reviewer forwards at once. It bounds what each can make a proposer store and download.
pub(super) const MAX_FORWARDED_COUNT: usize = 64;

/// By witness, a valid tally and the time of its arrival.
pub(crate) type ValidTallies = BTreeMap<u16, (Tally, Duration)>;

/// The unverified tallies of one message.
struct Batch {
    tallies: Vec<(u16, Tally)>,
    received_at: Duration,
}

/// The first answer of a witness.
enum Answer {
    Queued(Batch),
    Verifying,
    /// It had no tally, or that has been verified.
    Settled,
}

#[derive(Default)]
pub(super) struct Answers {
    /// By witness.
    first_answers: BTreeMap<u16, Answer>,
    /// By reviewer.
    forwarded: BTreeMap<PeerId, Batch>,
    is_job_running: bool,
    valid: ValidTallies,
}

impl Answers {
    pub fn has_answered(&self, witness: u16) -> bool {
        self.first_answers.contains_key(&witness)
    }

    /// Returns whether the answer of `witness` has arrived, and is not verified yet.
    pub fn is_verifying(&self, witness: u16) -> bool {
        matches!(self.first_answers.get(&witness), Some(Answer::Queued(_) | Answer::Verifying))
    }

    pub fn get_valid(&self) -> &ValidTallies {
        &self.valid
    }

    pub fn to_tally_set(&self) -> TallySet {
        TallySet(self.valid.iter().map(|(witness, (tally, _))| (*witness, tally.clone())).collect())
    }

    /// Records the first answer of `witness`, with its well-formed `tally` if it has one.
    pub fn record_answer(&mut self, now: Duration, witness: u16, tally: Option<Tally>) {
        let queue_tally = |tally| Answer::Queued(Batch { tallies: vec![(witness, tally)], received_at: now });
        self.first_answers.insert(witness, tally.map_or(Answer::Settled, queue_tally));
    }

    /// Replaces the queued tallies of `reviewer` by the well-formed `tallies`.
    pub fn record_forwarded(&mut self, now: Duration, reviewer: PeerId, mut tallies: Vec<(u16, Tally)>) {
        tallies.truncate(MAX_FORWARDED_COUNT);
        tallies.retain(|(witness, _)| !self.valid.contains_key(witness));
        self.forwarded.insert(reviewer, Batch { tallies, received_at: now });
    }

    /// Starts a job that verifies the queued tallies of `epoch`, unless one is running.
    pub fn start_verification(&mut self, context: &mut Context, epoch: u64, committee: &Arc<Committee>) {
        if self.is_job_running {
            return;
        }
        let mut batches = Vec::from_iter(std::mem::take(&mut self.forwarded));
        for (witness, answer) in &mut self.first_answers {
            if matches!(answer, Answer::Queued(_))
                && let Answer::Queued(batch) = std::mem::replace(answer, Answer::Verifying)
            {
                batches.push((committee.get_peer(*witness), batch));
            }
        }
        if batches.is_empty() {
            return;
        }
        self.is_job_running = true;
        let (genesis_hash, committee) = (context.genesis.hash, committee.clone());
        context.spawn_job(JobQueue::Arithmetic, move |_| {
            let (mut valid, mut invalid_senders) = (ValidTallies::new(), Vec::new());
            for (sender, Batch { tallies, received_at }) in batches {
                for (witness, tally) in tallies {
                    if valid.contains_key(&witness) {
                        continue;
                    }
                    if !tally.verify_signature(&genesis_hash, epoch, &committee, witness) {
                        invalid_senders.push(sender);
                        break;
                    }
                    valid.insert(witness, (tally, received_at));
                }
            }
            Ok(SegmentResult::AnswersVerified { epoch, valid, invalid_senders })
        });
    }

    /// Must be called for each [`SegmentResult::AnswersVerified`].
    pub fn handle_verification(&mut self, valid: ValidTallies) {
        self.is_job_running = false;
        let answers = self.first_answers.values_mut();
        answers
            .filter(|answer| matches!(answer, Answer::Verifying))
            .for_each(|answer| *answer = Answer::Settled);
        for (witness, tally) in valid {
            self.valid.entry(witness).or_insert(tally);
        }
    }
}
