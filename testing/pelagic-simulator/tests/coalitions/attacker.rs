//! A coalition that attacks the views of a fork. It reads only its own messages, and drops none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_crypto::bls::sign_message;
use pelagic_dishonest::create_leader_claim;
use pelagic_protocol::types::identifiers::{Height, InstanceId, View};
use pelagic_protocol::types::message::{AgreementMessage, Announcement, Message, Outcome, Subject};
use pelagic_protocol::types::report::Step;
use pelagic_protocol::types::statement::{Claim, QuorumCertificate, Statement, Ticket, Value, Vote};
use pelagic_protocol::{Block, Bytes, rank_members};

use crate::coalition::{Coalition, Signatures};

/// Shorter than the longest lease that a member accepts (C11).
const LEASE_INTERVAL: Duration = Duration::from_secs(23);

/// How long before a deadline the coalition acts.
pub const MARGIN: Duration = Duration::from_millis(10);
/// Maximizes the expected number of failed views among the 2,400 forks of one hour.
const MAX_LOSS_PROBABILITY: f64 = 0.046;

/// What the coalition does when a view ends.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum ViewChangeAttack {
    None,
    /// Shows the vote quorum to one member just before it leaves the view.
    LateLock,
    /// The same, after another member has got the timeout quorum as early as possible.
    EarlyEntry,
    /// Shows the vote quorum to one member just before its timeout, and the timeout quorum to another member just
    /// before the vote quorum reaches it.
    LateTimeoutQuorum,
    /// Shows the vote quorum to half of the members after the first correct proposal.
    LateVoteQuorum,
    /// Shows everyone a timeout quorum, for the sibling if possible, just before a correct collector does.
    SiblingTimeouts,
}

/// What the coalition does as a proposer.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum ProposerAttack {
    None,
    /// Makes the view fail, and keeps a vote quorum for the value that is not locked.
    Failing,
    /// Like `Failing`, but proposes each value to half of the members.
    Equivocating,
    /// Wins an election, and as the incumbent releases the vote quorum just before the first timeout.
    Slow,
    /// The same, but releases it to one member only, which so never replaces the incumbent.
    SlowForOneMember,
    /// Like `Slow`, but makes a view fail if the coalition will probably win the next election.
    Selective,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Attack(pub ViewChangeAttack, pub ProposerAttack);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    ClaimLead(usize),
    RevealVotes,
    RevealTimeouts,
    Propose,
    Release,
}

#[derive(Default)]
struct Observations {
    first_vote_at: Option<Duration>,
    last_timeout_at: Option<Duration>,
    has_correct_proposal: bool,
    completed_actions: BTreeSet<Action>,
}

struct Fork {
    /// The sibling, and the block that the chain extends.
    values: [Value; 2],
    revealed_value: Option<Value>,
    /// When each correct member first had a quorum.
    first_quorum_times: BTreeMap<usize, Duration>,
}

pub struct Attacker {
    attack: Attack,
    /// When a sibling reaches every correct member, if ever.
    spread_delay: Option<Duration>,
    forks: BTreeMap<InstanceId, Fork>,
    signatures: BTreeMap<Statement, Signatures>,
    views: BTreeMap<(InstanceId, View), Observations>,
    /// The coalition's best member in the newest election, with that election.
    incumbent: Option<(usize, (InstanceId, View))>,
    /// The first view in which a correct member sent a prepare.
    first_election: Option<(InstanceId, View)>,
    next_lease_at: Duration,
}

impl Attack {
    pub const SILENT: Self = Self(ViewChangeAttack::None, ProposerAttack::None);
    pub const LATE_LOCKS: Self = Self(ViewChangeAttack::LateLock, ProposerAttack::Failing);

    pub fn list_all() -> Vec<Self> {
        use {ProposerAttack as Proposer, ViewChangeAttack as Change};
        let changes = [
            Change::None,
            Change::LateLock,
            Change::EarlyEntry,
            Change::LateTimeoutQuorum,
            Change::LateVoteQuorum,
            Change::SiblingTimeouts,
        ];
        let proposers = [
            Proposer::None,
            Proposer::Failing,
            Proposer::Equivocating,
            Proposer::Slow,
            Proposer::SlowForOneMember,
            Proposer::Selective,
        ];
        proposers.into_iter().flat_map(|proposer| changes.map(|change| Self(change, proposer))).collect()
    }
}

/// Returns two correct members in the regions with the longest round trip. They get no private sibling.
fn choose_victims(coalition: &Coalition) -> [usize; 2] {
    [2, 1].map(|region| *coalition.correct.iter().rfind(|index| *index % 3 == region).unwrap())
}

pub fn create_ticket(coalition: &Coalition, index: usize, (instance, view): (InstanceId, View)) -> Ticket {
    let (genesis, key) = (&coalition.simulation.genesis, &coalition.simulation.nodes[index].keys.vote_key);
    let claim = Claim::Proposer {
        committee_root: genesis.committee.get_root(),
        position: instance.get_position(),
        view,
    };
    Ticket(Bytes(sign_message(key, &claim.hash_to_curve(&genesis.hash)).to_bytes()))
}

pub fn find_best_ticket(coalition: &Coalition, key: (InstanceId, View)) -> (usize, Ticket) {
    let tickets = coalition.dishonest.iter().map(|&index| (index, create_ticket(coalition, index, key)));
    tickets.min_by_key(|(_, ticket)| ticket.compute_priority()).unwrap()
}

/// Returns an upper bound on the probability that a correct member wins the election of the view `key`.
fn compute_loss_probability(coalition: &Coalition, key: (InstanceId, View)) -> f64 {
    find_best_ticket(coalition, key).1.compute_priority() as f64 / u64::MAX as f64
        * coalition.correct.len() as f64
}

/// Sends `holder` its own vote `quorum` as that of the coalition's best collector, which then leads (C6).
pub fn send_leader_claim(coalition: &mut Coalition, holder: usize, quorum: QuorumCertificate) {
    let committee = &coalition.simulation.genesis.committee;
    let ranking = rank_members(
        &committee.get_root(),
        quorum.statement.get_instance().get_position(),
        committee.get_size(),
    );
    let collector = ranking.into_iter().map(usize::from).find(|index| coalition.dishonest.contains(index));
    coalition.send_message(collector.unwrap(), holder, create_leader_claim());
    coalition.send_message(collector.unwrap(), holder, Outcome::Quorum(quorum));
}

impl Attacker {
    pub fn new(attack: Attack, spread_delay: Option<Duration>) -> Self {
        Self {
            attack,
            spread_delay,
            forks: BTreeMap::new(),
            signatures: BTreeMap::new(),
            views: BTreeMap::new(),
            incumbent: None,
            first_election: None,
            next_lease_at: Duration::ZERO,
        }
    }

    pub fn record_fork(&mut self, blocks: [Block; 2]) {
        let instance = InstanceId::Block { height: Height(blocks[0].height), parent: blocks[0].parent_hash };
        let values = blocks.each_ref().map(Value::from_block);
        self.forks
            .insert(instance, Fork { values, revealed_value: None, first_quorum_times: BTreeMap::new() });
    }

    /// Returns the round of the fork that had the first election.
    pub fn find_election_round(&self) -> Option<u64> {
        self.first_election.map(|(instance, _)| self.forks[&instance].values[1].round)
    }

    /// Returns in how many consecutive views, from the first election, the coalition has the lowest ticket.
    pub fn count_winning_tickets(&self, coalition: &Coalition) -> usize {
        let Some((instance, first_view)) = self.first_election else { return 0 };
        let has_lowest_ticket = |key: &(InstanceId, View)| {
            let priority = find_best_ticket(coalition, *key).1.compute_priority();
            coalition
                .correct
                .iter()
                .all(|index| priority < create_ticket(coalition, *index, *key).compute_priority())
        };
        (0..).map(|offset| (instance, first_view + offset)).take_while(has_lowest_ticket).count()
    }

    /// Acts on the `messages` that correct members have sent to the coalition.
    pub fn handle_messages(&mut self, coalition: &mut Coalition, messages: Vec<(usize, Message)>) {
        if self.attack == Attack::SILENT {
            return;
        }
        // Only a target gets the signatures of a fork (C1).
        if coalition.simulation.now >= self.next_lease_at {
            self.next_lease_at = coalition.simulation.now + LEASE_INTERVAL;
            let announcement = Announcement { step: Step::Vote, lease_ms: u32::MAX, lead: None };
            coalition.broadcast_message(coalition.dishonest[0], Message::Announcement(announcement));
        }
        for (sender, message) in messages {
            if let Message::Agreement(message) = message {
                self.observe_message(coalition, sender, *message);
            }
        }
        let final_height = coalition.simulation.get_final_height().unwrap_or(0);
        let is_open =
            |instance| matches!(instance, InstanceId::Block { height, .. } if height.0 > final_height);
        self.views.retain(|(instance, _), _| is_open(*instance));
        self.signatures.retain(|statement, _| is_open(statement.get_instance()));
        let keys = self.views.keys().copied().filter(|(instance, _)| self.forks.contains_key(instance));
        for key in keys.collect::<Vec<_>>() {
            self.attack_view_change(coalition, key);
            self.release_quorum(coalition, key);
        }
    }

    fn observe_message(&mut self, coalition: &mut Coalition, sender: usize, message: AgreementMessage) {
        let now = coalition.simulation.now;
        match message {
            AgreementMessage::Signature { subject: Subject::Statement(statement), signature, .. } => {
                let signatures = self.signatures.entry(statement).or_default();
                signatures.insert(sender as u16, signature.point);
                match statement {
                    Statement::Vote(Vote { instance, view, .. }) => {
                        self.views.entry((instance, view)).or_default().first_vote_at.get_or_insert(now);
                    }
                    Statement::Timeout { instance, view, .. }
                        if signatures.len() == coalition.correct.len() =>
                    {
                        self.views.entry((instance, view)).or_default().last_timeout_at.get_or_insert(now);
                    }
                    _ => {}
                }
            }
            AgreementMessage::Signature { subject: Subject::Certificate { quorum, .. }, .. } => {
                self.record_quorum_holder(quorum.statement.get_instance(), sender, now);
                self.claim_lead(coalition, sender, quorum);
            }
            AgreementMessage::ViewEntry { instance, view, .. } if self.forks.contains_key(&instance) => {
                self.record_quorum_holder(instance, sender, now);
                self.send_proposals(coalition, (instance, view));
            }
            AgreementMessage::Outcome {
                outcome:
                    Outcome::Quorum(QuorumCertificate {
                        statement: Statement::Timeout { instance, view, .. },
                        ..
                    }),
                ..
            } if self.forks.contains_key(&instance) => {
                self.record_quorum_holder(instance, sender, now);
                self.send_proposals(coalition, (instance, view + 1));
            }
            AgreementMessage::Proposal { instance, view, value, .. }
                if self.forks.contains_key(&instance) =>
            {
                self.first_election.get_or_insert((instance, view));
                self.views.entry((instance, view)).or_default().has_correct_proposal |= value.is_some();
            }
            _ => {}
        }
    }

    fn record_quorum_holder(&mut self, instance: InstanceId, index: usize, now: Duration) {
        self.forks.entry(instance).and_modify(|fork| _ = fork.first_quorum_times.entry(index).or_insert(now));
    }

    /// Returns whether `action` has not yet been taken in the view `key`.
    fn start_action(&mut self, key: (InstanceId, View), action: Action) -> bool {
        self.views.entry(key).or_default().completed_actions.insert(action)
    }

    fn claim_lead(&mut self, coalition: &mut Coalition, holder: usize, quorum: QuorumCertificate) {
        let instance = quorum.statement.get_instance();
        if self.start_action((instance, View(0)), Action::ClaimLead(holder)) {
            send_leader_claim(coalition, holder, quorum);
        }
    }

    /// Returns the quorum on `statement`, if the coalition can complete it.
    fn complete_statement(&self, coalition: &Coalition, statement: Statement) -> Option<QuorumCertificate> {
        let signatures =
            self.signatures.get(&statement).filter(|known| known.len() > coalition.dishonest.len())?;
        let message = statement.hash_to_curve(&coalition.simulation.genesis.hash);
        let (bitmap, signature) = coalition.complete_quorum(&message, signatures.clone());
        Some(QuorumCertificate { statement, bitmap, signature })
    }

    /// Sends `recipients`, once, the timeout quorum of the view `key` for `RevealTimeouts`, and else its vote quorum.
    fn reveal_quorum(
        &mut self,
        coalition: &mut Coalition,
        key @ (instance, view): (InstanceId, View),
        action: Action,
        recipients: &[usize],
    ) {
        if self.views.get(&key).is_none_or(|view| view.completed_actions.contains(&action)) {
            return;
        }
        let statements = self.forks[&instance].values.map(|value| match action {
            Action::RevealTimeouts => Statement::Timeout { instance, view, value },
            _ => Statement::Vote(Vote { instance, view, value }),
        });
        let Some(quorum) =
            statements.into_iter().find_map(|statement| self.complete_statement(coalition, statement))
        else {
            return;
        };
        self.start_action(key, action);
        let fork = self.forks.get_mut(&instance).unwrap();
        fork.revealed_value = quorum.get_vote().map(|vote| vote.value).or(fork.revealed_value);
        for &recipient in recipients {
            coalition.send_message(coalition.dishonest[0], recipient, Outcome::Quorum(quorum.clone()));
        }
    }

    fn attack_view_change(&mut self, coalition: &mut Coalition, key: (InstanceId, View)) {
        let (now, parameters) = (coalition.simulation.now, &coalition.simulation.parameters);
        // The least time in which a correct collector relays a signature to a victim.
        let relay_delay = match parameters.regional_loss_probability {
            Some(_) => Duration::from_millis(110),
            None => 2 * parameters.max_latency,
        };
        let Observations { first_vote_at, last_timeout_at, has_correct_proposal, .. } = self.views[&key];
        let is_due =
            |start: Option<Duration>, delay| start.is_some_and(|start| now + MARGIN >= start + delay);
        let ([first_victim, second_victim], vote_timeout) = (
            choose_victims(coalition),
            parameters.config.vote_timeout.min(self.spread_delay.unwrap_or(Duration::MAX)),
        );
        let (reveals_votes, reveals_timeouts) = match self.attack.0 {
            ViewChangeAttack::None => (false, false),
            ViewChangeAttack::LateTimeoutQuorum if key.1 == View(0) => (
                is_due(first_vote_at, vote_timeout),
                is_due(first_vote_at, vote_timeout + relay_delay - MARGIN),
            ),
            ViewChangeAttack::LateVoteQuorum => (has_correct_proposal, false),
            ViewChangeAttack::SiblingTimeouts => (false, last_timeout_at.is_some()),
            attack => (is_due(last_timeout_at, relay_delay), attack == ViewChangeAttack::EarlyEntry),
        };
        if reveals_votes && self.attack.0 == ViewChangeAttack::LateVoteQuorum {
            let recipients: Vec<usize> = coalition.correct.iter().copied().step_by(2).collect();
            self.reveal_quorum(coalition, (key.0, key.1 - 1), Action::RevealVotes, &recipients);
        } else if reveals_votes {
            self.reveal_quorum(coalition, key, Action::RevealVotes, &[first_victim]);
        }
        if reveals_timeouts && self.attack.0 == ViewChangeAttack::SiblingTimeouts {
            self.reveal_quorum(coalition, key, Action::RevealTimeouts, &coalition.correct.clone());
        } else if reveals_timeouts {
            self.reveal_quorum(coalition, key, Action::RevealTimeouts, &[second_victim]);
        }
    }

    /// Proposes with the coalition's best ticket, and as its member that may be the incumbent.
    fn send_proposals(&mut self, coalition: &mut Coalition, key @ (instance, view): (InstanceId, View)) {
        if self.attack.1 == ProposerAttack::None || !self.start_action(key, Action::Propose) {
            return;
        }
        let best = find_best_ticket(coalition, key);
        self.incumbent.take_if(|_| view > View(1));
        let (incumbent, election) = *self.incumbent.get_or_insert((best.0, key));
        let proposers = BTreeMap::from([best, (incumbent, create_ticket(coalition, incumbent, key))]);
        let (Fork { values, revealed_value, .. }, [victim, _]) =
            (&self.forks[&instance], choose_victims(coalition));
        let count_votes = |value: Value| {
            let statement = Statement::Vote(Vote { instance, view: View(0), value });
            self.signatures.get(&statement).map_or(0, Signatures::len)
        };
        let is_sibling_viable =
            self.spread_delay.is_some() || count_votes(values[0]) > coalition.dishonest.len();
        let is_failing = match self.attack.1 {
            ProposerAttack::Selective => {
                compute_loss_probability(coalition, (instance, view + 1)) < MAX_LOSS_PROBABILITY
            }
            attack => matches!(attack, ProposerAttack::Failing | ProposerAttack::Equivocating),
        };
        let value = match *revealed_value {
            _ if !is_sibling_viable => values[1],
            Some(revealed) if is_failing => values[usize::from(revealed == values[0])],
            Some(revealed) if election == key || self.attack.0 == ViewChangeAttack::LateTimeoutQuorum => {
                revealed
            }
            _ => values[0],
        };
        let values = (self.attack.1 == ProposerAttack::Equivocating).then_some(*values);
        if is_failing {
            self.start_action(key, Action::Release);
        }
        for (proposer, ticket) in proposers {
            for recipient in coalition.correct.clone() {
                let value = (recipient != victim || election == key && !is_failing).then_some(value);
                let value = values.map(|values| values[recipient % 2]).or(value);
                let proposal =
                    AgreementMessage::Proposal { instance, view, ticket, value, outcomes: Vec::new() };
                coalition.send_message(proposer, recipient, proposal);
            }
        }
    }

    fn release_quorum(&mut self, coalition: &mut Coalition, key: (InstanceId, View)) {
        let recipients = match self.attack.1 {
            ProposerAttack::Slow | ProposerAttack::Selective if key.1 == View(1) => coalition.correct.clone(),
            ProposerAttack::SlowForOneMember if key.1 == View(1) => vec![choose_victims(coalition)[0]],
            _ => return,
        };
        let times = recipients.iter().filter_map(|index| self.forks[&key.0].first_quorum_times.get(index));
        let timeout = coalition.simulation.parameters.config.proposal_delay * 3;
        if times.min().is_some_and(|start| coalition.simulation.now + MARGIN >= *start + timeout) {
            self.reveal_quorum(coalition, key, Action::Release, &recipients);
        }
    }
}
