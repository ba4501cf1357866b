//! A coalition that attacks every height as collectors and proposers. It reads only its own messages, and drops none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_protocol::types::identifiers::{Height, InstanceId, Position, View};
use pelagic_protocol::types::message::{AgreementMessage, Announcement, Message, Outcome, Subject};
use pelagic_protocol::types::report::Step;
use pelagic_protocol::types::statement::{QuorumCertificate, Statement, Value, Vote};
use pelagic_protocol::{Block, Bytes, Input, rank_collectors};

use crate::attacker::{MARGIN, create_ticket, find_best_ticket, send_leader_claim};
use crate::coalition::{Coalition, Signatures};

/// The interval between the coalition's answers to probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const FAKED_ROUND_TRIP: Duration = Duration::from_secs(2);
const QUEUE_PERIOD_MS: u128 = 10_000;

/// What the coalition does after view 0.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Proposals {
    /// Sends the prepare of its best ticket, and no proposal.
    Withheld,
    /// Decides view 1 at the end of its duration, or just under this long after the parent's lock if that is later.
    Serial(Duration),
    /// The same in an optimistic view, by showing its vote quorum to one member, which changes with each height.
    Staggered(Duration),
}

/// What the coalition does with outcomes, as the nearest sources of every member (C3).
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Outcomes {
    Withheld,
    /// Withholds them from one member, which changes with each height.
    WithheldFromVictim,
    /// Sends each just before a timeout or a retry is due.
    Paced,
}

/// The coalition always claims the lead, announces itself as collectors of each step, and withholds its partial signatures.
#[derive(Debug, Clone, Copy, Default)]
pub struct Strategy {
    /// Whether it completes and broadcasts each timeout quorum as soon as `f + 1` correct members have signed.
    pub completes_timeouts: bool,
    pub proposals: Option<Proposals>,
    pub outcomes: Option<Outcomes>,
    /// For which percentage of each 10 s its late answers are every member's newest round trip samples.
    pub faked_queue_percent: u128,
}

struct HeightState {
    instance: InstanceId,
    value: Value,
    submitted_at: Duration,
    /// When the first correct member entered view 1.
    entered_at: Option<Duration>,
    /// From when each correct member could sign a child.
    signable_times: BTreeMap<usize, Duration>,
    /// The first vote quorum, certificate and final certificate.
    outcomes: [Option<Outcome>; 3],
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    Sign(usize),
    ClaimLead(usize),
    AnnounceCollectors,
    Prepare(View),
    Propose,
    Forward(usize),
}

#[derive(Default)]
pub struct Obstructor {
    strategy: Strategy,
    heights: BTreeMap<u64, HeightState>,
    signatures: BTreeMap<Statement, Signatures>,
    completed_actions: BTreeSet<(u64, Action)>,
    next_probe_at: Duration,
    final_forwarded_at: Duration,
}

fn list_collectors(coalition: &Coalition, height: u64) -> Vec<usize> {
    let (committee, config) =
        (&coalition.simulation.genesis.committee, &coalition.simulation.parameters.config);
    let ranking = rank_collectors(&committee.get_root(), height, committee.get_size());
    ranking.into_iter().take(config.collector_count).map(usize::from).collect()
}

impl Obstructor {
    pub fn new(strategy: Strategy) -> Self {
        Self { strategy, ..Self::default() }
    }

    /// Records the `block` that the chain extends.
    pub fn record_block(&mut self, block: &Block, now: Duration) {
        let state = HeightState {
            instance: InstanceId::Block { height: Height(block.height), parent: block.parent_hash },
            value: Value::from_block(block),
            submitted_at: now,
            entered_at: None,
            signable_times: BTreeMap::new(),
            outcomes: Default::default(),
        };
        self.heights.insert(block.height, state);
    }

    /// Runs one step of `coalition`, and attacks the heights above `served_height`.
    pub fn advance_step(&mut self, coalition: &mut Coalition, served_height: u64) {
        for (sender, message) in coalition.advance_step() {
            if let Message::Agreement(message) = message
                && let Position::Height(Height(height)) = message.get_position()
            {
                self.handle_message(coalition, height, sender, *message);
            }
        }
        for height in served_height + 1..=self.heights.len() as u64 {
            self.decide_view(coalition, height);
            self.forward_outcomes(coalition, height);
        }
        self.answer_probes(coalition);
    }

    /// Returns whether `action` has not yet been taken at `height`.
    fn start_action(&mut self, height: u64, action: Action) -> bool {
        self.completed_actions.insert((height, action))
    }

    fn handle_message(
        &mut self,
        coalition: &mut Coalition,
        height: u64,
        sender: usize,
        message: AgreementMessage,
    ) {
        let (now, state) = (coalition.simulation.now, self.heights.get_mut(&height).unwrap());
        let (instance, value) = (state.instance, state.value);
        match message {
            AgreementMessage::Signature {
                subject: Subject::Statement(statement),
                signature,
                sources,
                ..
            } => {
                self.add_signature(coalition, height, statement, (sender as u16, signature.point));
                for source in sources.into_iter().map(usize::from) {
                    if self.strategy.outcomes.is_some()
                        && coalition.dishonest.contains(&source)
                        && self.start_action(height, Action::Sign(source))
                    {
                        // No collector verifies a signature on a subject without a quorum.
                        let subject =
                            Subject::Statement(Statement::Timeout { instance, view: View(99), value });
                        let (outcomes, sources) = Default::default();
                        let message = AgreementMessage::Signature {
                            subject,
                            signature,
                            outcomes,
                            sources,
                            is_retry: false,
                        };
                        coalition.broadcast_message(source, message);
                    }
                }
            }
            AgreementMessage::Signature { subject: Subject::Certificate { quorum, .. }, .. } => {
                if quorum.get_vote().is_some_and(|vote| vote.view <= View(1)) {
                    state.signable_times.entry(sender).or_insert(now);
                }
                self.claim_roles(coalition, height, sender, quorum);
            }
            AgreementMessage::Outcome { outcome, .. } => {
                let step = match &outcome {
                    Outcome::Quorum(QuorumCertificate {
                        statement: Statement::Timeout { view, .. }, ..
                    }) => {
                        return self.enter_view(coalition, height, *view + 1);
                    }
                    Outcome::Quorum(_) => 0,
                    Outcome::Certificate(certificate) => {
                        state.signable_times.entry(sender).or_insert(now);
                        1 + usize::from(certificate.0.receipt.is_some())
                    }
                };
                state.outcomes[step].get_or_insert(outcome);
            }
            _ => {}
        }
    }

    /// Reveals the quorum on `statement` that `signature` lets the coalition complete, if the strategy uses it.
    fn add_signature(
        &mut self,
        coalition: &mut Coalition,
        height: u64,
        statement: Statement,
        (sender, point): (u16, Bytes<96>),
    ) {
        let signatures = self.signatures.entry(statement).or_default();
        if signatures.insert(sender, point).is_some() || signatures.len() != coalition.dishonest.len() + 1 {
            return;
        }
        let (HeightState { instance, value, .. }, correct) =
            (&self.heights[&height], coalition.correct.clone());
        let (instance, value) = (*instance, *value);
        let is_sibling = statement.get_value() != Some(value);
        let is_revealed = match statement {
            // One vote for the sibling makes the optimistic view fail.
            Statement::Timeout { view: view @ View(0), .. } if is_sibling => {
                let mut correct = correct;
                correct.rotate_left((height as usize - 1) % coalition.correct.len());
                self.reveal_quorum(coalition, height, statement, &correct[..1]);
                return self.reveal_quorum(
                    coalition,
                    height,
                    Statement::Timeout { instance, view, value },
                    &correct[1..],
                );
            }
            // A correct collector that combines a vote quorum claims the lead, and then omits nobody.
            Statement::Vote(Vote { view: View(0), .. })
                if !is_sibling && self.strategy.outcomes.is_some() =>
            {
                let mut recipients = list_collectors(coalition, height);
                recipients.retain(|index| height > 1 && correct.contains(index));
                return self.reveal_quorum(coalition, height, statement, &recipients);
            }
            Statement::Timeout { .. } => self.strategy.completes_timeouts && height > 1,
            Statement::Vote(Vote { view: View(1), .. }) => {
                self.completed_actions.contains(&(height, Action::Propose))
            }
            _ => false,
        };
        if is_revealed {
            self.reveal_quorum(coalition, height, statement, &correct);
        }
    }

    fn reveal_quorum(
        &mut self,
        coalition: &mut Coalition,
        height: u64,
        statement: Statement,
        recipients: &[usize],
    ) {
        let signatures =
            self.signatures.get(&statement).filter(|known| known.len() > coalition.dishonest.len());
        let Some(signatures) = signatures.cloned() else { return };
        let message = statement.hash_to_curve(&coalition.simulation.genesis.hash);
        let (bitmap, signature) = coalition.complete_quorum(&message, signatures);
        let outcome = Outcome::Quorum(QuorumCertificate { statement, bitmap, signature });
        for &recipient in recipients {
            coalition.send_message(coalition.dishonest[0], recipient, outcome.clone());
        }
        if let Statement::Timeout { view, .. } = statement {
            self.enter_view(coalition, height, view + 1);
        }
    }

    /// Sends `holder` its own vote `quorum` with a claim to the lead (C6), and makes its members standing collectors (C11).
    fn claim_roles(
        &mut self,
        coalition: &mut Coalition,
        height: u64,
        holder: usize,
        quorum: QuorumCertificate,
    ) {
        if self.start_action(height, Action::ClaimLead(holder)) {
            send_leader_claim(coalition, holder, quorum);
        }
        if self.start_action(height, Action::AnnounceCollectors) {
            for index in coalition.dishonest.clone() {
                for step in Step::VALUES {
                    let announcement = Announcement { step, lease_ms: u32::MAX, lead: None };
                    coalition.broadcast_message(index, Message::Announcement(announcement));
                }
            }
        }
    }

    fn enter_view(&mut self, coalition: &mut Coalition, height: u64, view: View) {
        self.heights.get_mut(&height).unwrap().entered_at.get_or_insert(coalition.simulation.now);
        if self.start_action(height, Action::Prepare(view)) {
            let has_value = view > View(1) && self.strategy.proposals != Some(Proposals::Withheld);
            self.send_proposals(coalition, height, view, has_value);
        }
    }

    fn send_proposals(&self, coalition: &mut Coalition, height: u64, view: View, has_value: bool) {
        let HeightState { instance, value, .. } = self.heights[&height];
        let proposers = match self.strategy.proposals {
            None | Some(Proposals::Staggered(_)) => return,
            Some(Proposals::Withheld) => vec![find_best_ticket(coalition, (instance, view)).0],
            // Any of them may be the incumbent.
            Some(_) => coalition.dishonest.clone(),
        };
        for index in proposers {
            let (ticket, value) =
                (create_ticket(coalition, index, (instance, view)), has_value.then_some(value));
            coalition.broadcast_message(
                index,
                AgreementMessage::Proposal { instance, view, ticket, value, outcomes: Vec::new() },
            );
        }
    }

    /// Sends the proposal or the vote quorum of view 1 when it is due.
    fn decide_view(&mut self, coalition: &mut Coalition, height: u64) {
        let HeightState { instance, value, entered_at: Some(entered_at), .. } = self.heights[&height] else {
            return;
        };
        let (delay, recipient) = match self.strategy.proposals {
            _ if self.completed_actions.contains(&(height, Action::Propose)) => return,
            Some(Proposals::Serial(delay)) => (delay, None),
            Some(Proposals::Staggered(delay)) => {
                // The quorum of a member that is no collector takes a round trip to spread.
                let collectors = list_collectors(coalition, height);
                let members = coalition.correct.iter().copied().skip(height as usize % 2).step_by(2);
                (delay, members.min_by_key(|index| collectors.contains(index)))
            }
            _ => return,
        };
        let signable_at =
            self.heights.get(&(height - 1)).map_or(Some(&entered_at), |parent| match recipient {
                Some(index) => parent.signable_times.get(&index),
                None => parent.signable_times.values().min(),
            });
        let duration =
            coalition.simulation.parameters.config.proposal_delay * if recipient.is_some() { 2 } else { 3 };
        if signable_at
            .is_none_or(|time| coalition.simulation.now + MARGIN < (*time + delay).max(entered_at + duration))
        {
            return;
        }
        self.start_action(height, Action::Propose);
        let statement = Statement::Vote(Vote { instance, view: View(1), value });
        match recipient {
            Some(index) => self.reveal_quorum(coalition, height, statement, &[index]),
            None => self.send_proposals(coalition, height, View(1), true),
        }
    }

    fn forward_outcomes(&mut self, coalition: &mut Coalition, height: u64) {
        let (now, config) = (coalition.simulation.now, &coalition.simulation.parameters.config);
        let HeightState { submitted_at, outcomes, .. } = &self.heights[&height];
        let (deadlines, victim) = match self.strategy.outcomes {
            None | Some(Outcomes::Withheld) => return,
            Some(Outcomes::WithheldFromVictim) => {
                ([now; 3], Some(coalition.correct[height as usize % coalition.correct.len()]))
            }
            Some(Outcomes::Paced) => {
                let mut deadlines = [config.vote_timeout, config.retry_delay, config.retry_delay * 13 / 10]
                    .map(|delay| *submitted_at + delay);
                deadlines[2] = deadlines[2].max(self.final_forwarded_at + config.min_retry_interval);
                (deadlines, None)
            }
        };
        for (step, outcome) in outcomes.iter().enumerate() {
            if let Some(outcome) = outcome
                && now + MARGIN >= deadlines[step]
                && self.completed_actions.insert((height, Action::Forward(step)))
            {
                for recipient in coalition.correct.clone().into_iter().filter(|index| Some(*index) != victim)
                {
                    coalition.send_message(coalition.dishonest[0], recipient, outcome.clone());
                }
                if step == 2 {
                    self.final_forwarded_at = now;
                }
            }
        }
    }

    /// The coalition's processes are stopped, so the simulator takes no samples of them. Immediate answers make them
    /// every member's first sources.
    fn answer_probes(&mut self, coalition: &mut Coalition) {
        let (now, percent) = (coalition.simulation.now, self.strategy.faked_queue_percent);
        if now < self.next_probe_at {
            return;
        }
        let is_faked = !self.next_probe_at.is_zero()
            && now.as_millis() % QUEUE_PERIOD_MS * 100 < QUEUE_PERIOD_MS * percent;
        self.next_probe_at = now + PROBE_INTERVAL;
        let round_trip = FAKED_ROUND_TRIP * u32::from(is_faked);
        let peers = coalition.dishonest.iter().map(|index| coalition.simulation.nodes[*index].get_peer());
        let samples = Vec::from_iter(peers.map(|peer| (peer, round_trip)));
        for &index in &coalition.correct {
            coalition.simulation.deliver_input(index, Input::RoundTrips(samples.clone()));
        }
    }
}
