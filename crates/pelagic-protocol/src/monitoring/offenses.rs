//! Detects double votes among those that this validator collects, and stores offenses.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pelagic_types::bytes::encode_value;
use pelagic_types::committee::Committee;
use pelagic_types::evidence::{DoubleVote, EvidenceId, OFFENSE_PREFIX, Offense, SiblingVote, SignedVote};
use pelagic_types::identifiers::{ControlLogId, Position};
use pelagic_types::statement::QuorumCertificate;
use pelagic_types::store::read_intact_blob;

use crate::context::Context;
use crate::job::{JobQueue, JobResult};
use crate::timer::Timer;

/// Exceeds both kinds of offense by `f` members of the largest committee.
const MAX_STORED_COUNT: usize = 1000;
/// Bounds the verifications and writes that faulty members can cause.
const WRITE_INTERVAL: Duration = Duration::from_millis(250);

/// The result of the job that stores an offense: its name, unless it was not stored.
pub(crate) struct EvidenceStored(pub Option<EvidenceId>);

impl JobResult for EvidenceStored {}

#[derive(Default)]
struct PositionVotes {
    /// Each member's last unverified vote.
    votes: BTreeMap<u16, Box<SignedVote>>,
    quorum: Option<SiblingVote>,
}

#[derive(Default)]
pub(crate) struct Offenses {
    positions: BTreeMap<Position, PositionVotes>,
    /// At most one per identifier, with the offender's committee.
    unwritten: VecDeque<(EvidenceId, Offense, Arc<Committee>)>,
    write_at: Duration,
}

fn compare_votes(index: u16, vote: &SignedVote, sibling: &SiblingVote) -> Option<Offense> {
    let create_offense =
        || Offense::DoubleVote(Box::new(DoubleVote { index, vote: *vote, sibling: sibling.clone() }));
    sibling.excludes_vote(index, &vote.0).then(create_offense)
}

impl Offenses {
    /// Compares `vote` with the preceding one of member `index` of `committee`, and with the position's quorum.
    pub fn record_vote(
        &mut self,
        context: &Context,
        committee: &Arc<Committee>,
        index: u16,
        vote: SignedVote,
    ) {
        let position = vote.0.instance.get_position();
        let PositionVotes { votes, quorum } = self.positions.entry(position).or_default();
        let previous = votes.insert(index, Box::new(vote)).map(|previous| SiblingVote::Single(*previous));
        if let Some(offense) =
            previous.iter().chain(&*quorum).find_map(|sibling| compare_votes(index, &vote, sibling))
        {
            self.queue_offense(context.genesis.schedule.compute_log(position), committee, offense);
        }
    }

    /// Compares the verified vote `quorum` of `committee` with the votes at its position.
    pub fn record_quorum(
        &mut self,
        context: &Context,
        committee: &Arc<Committee>,
        quorum: &QuorumCertificate,
    ) {
        let position = quorum.statement.get_instance().get_position();
        let state = self.positions.entry(position).or_default();
        let sibling = state.quorum.insert(SiblingVote::Quorum(quorum.clone()));
        let offenses = state.votes.iter().filter_map(|(index, vote)| compare_votes(*index, vote, sibling));
        for offense in Vec::from_iter(offenses) {
            self.queue_offense(context.genesis.schedule.compute_log(position), committee, offense);
        }
    }

    pub fn retain_positions(&mut self, is_recent: impl Fn(Position) -> bool) {
        self.positions.retain(|position, _| is_recent(*position));
    }

    /// Queues an `offense` by a member of `committee`, which keeps `log`.
    pub fn queue_offense(&mut self, log: ControlLogId, committee: &Arc<Committee>, offense: Offense) {
        let id = offense.get_id(log.get_epoch().unwrap_or(0));
        if self.unwritten.len() < MAX_STORED_COUNT && self.unwritten.iter().all(|(other, ..)| *other != id) {
            self.unwritten.push_back((id, offense, committee.clone()));
        }
    }

    /// Starts the job that stores the next offense, if it is new and valid, and deletes those of the oldest epochs.
    pub fn write_offenses(&mut self, context: &mut Context) {
        let is_due = |_: &mut _| context.poll_interval(Timer::Control, &mut self.write_at, WRITE_INTERVAL);
        let Some((id, offense, committee)) = self.unwritten.pop_front_if(is_due) else { return };
        let genesis_hash = context.genesis.hash;
        context.spawn_job(JobQueue::Serving, move |store| {
            let is_valid = || match &offense {
                Offense::DoubleVote(votes) => votes.verify_signatures(&genesis_hash, &committee),
                Offense::InvalidDealing { .. } => true,
            };
            if read_intact_blob(store, &id.to_string())?.is_some() || !is_valid() {
                return Ok(EvidenceStored(None));
            }
            store.write_blob(&id.to_string(), &encode_value(&offense))?;
            let mut names = store.list_blobs(OFFENSE_PREFIX)?;
            names.sort_unstable();
            names.iter().rev().skip(MAX_STORED_COUNT).try_for_each(|name| store.delete_blob(name))?;
            Ok(EvidenceStored(Some(id)))
        });
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::statement::Statement;
    use pelagic_types::store::Store;

    use super::*;
    use crate::monitoring::list_evidence;
    use crate::test_support::{Fixture, MemoryStore, run_jobs};

    /// Delivers votes as `(sender, signer, branch, view)` at height 101, and writes the offenses to `store`.
    fn deliver_votes(store: &MemoryStore, votes: &[(u16, usize, u8, u32)]) {
        let (fixture, mut offenses) = (Fixture::new(4), Offenses::default());
        let mut context = fixture.create_context(0);
        for &(sender, signer, branch, view) in votes {
            let vote = fixture.create_vote(&fixture.create_block(101, branch, 0), view);
            let signature = fixture.sign_statement(signer, &Statement::Vote(vote)).point;
            offenses.record_vote(&context, &fixture.genesis.committee, sender, (vote, signature));
            offenses.write_offenses(&mut context);
            run_jobs::<()>(&mut context, store);
            context.now += WRITE_INTERVAL;
        }
    }

    #[test]
    fn stores_only_two_valid_votes_for_different_values_in_one_view() {
        let store = MemoryStore::default();
        deliver_votes(&store, &[(1, 1, 0, 0), (1, 1, 0, 0), (1, 1, 1, 1), (2, 2, 0, 0), (2, 3, 1, 0)]);
        assert_eq!(list_evidence(&store).unwrap(), []);
        deliver_votes(&store, &[(2, 2, 0, 0), (2, 2, 1, 0)]);
        assert_eq!(list_evidence(&store).unwrap(), [EvidenceId::DoubleVote { epoch: 1, index: 2 }]);
    }

    #[test]
    fn finds_votes_that_contradict_the_quorum_of_another_collector() {
        let (fixture, mut offenses, store) = (Fixture::new(4), Offenses::default(), MemoryStore::default());
        let (mut context, committee) = (fixture.create_context(0), &fixture.genesis.committee);
        let votes = [0, 1].map(|branch| fixture.create_vote(&fixture.create_block(1, branch, 0), 0));
        for (index, vote) in [(0, votes[0]), (1, votes[1]), (2, votes[1])] {
            if index == 2 {
                offenses.record_quorum(
                    &context,
                    committee,
                    &fixture.create_quorum(Statement::Vote(votes[0])),
                );
            }
            let signature = fixture.sign_statement(index.into(), &Statement::Vote(vote)).point;
            offenses.record_vote(&context, committee, index, (vote, signature));
        }
        for _ in 0..3 {
            offenses.write_offenses(&mut context);
            context.now += WRITE_INTERVAL;
        }
        run_jobs::<()>(&mut context, &store);
        assert_eq!(
            list_evidence(&store).unwrap(),
            [2, 1].map(|index| EvidenceId::DoubleVote { epoch: 0, index })
        );
    }

    #[test]
    fn full_store_drops_an_offense_of_the_oldest_epoch() {
        let store = MemoryStore::default();
        for index in 0..MAX_STORED_COUNT as u16 {
            store.write_blob(&EvidenceId::DoubleVote { epoch: 0, index }.to_string(), &[]).unwrap();
        }
        deliver_votes(&store, &[(2, 2, 0, 0), (2, 2, 1, 0)]);
        let ids = list_evidence(&store).unwrap();
        assert_eq!((ids.len(), ids[0]), (MAX_STORED_COUNT, EvidenceId::DoubleVote { epoch: 1, index: 2 }));
    }
}
