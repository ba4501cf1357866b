//! Each behavior shows a symptom that an honest validator does not, and the others certify through a handoff.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use pelagic_certificate::compute_receipt_digest;
use pelagic_crypto::bls::{HashedMessage, PublicKey, Signature, sign_message};
use pelagic_dishonest::MessageClass::{
    Acknowledgements, All, Collector, Completions, Dealings, Endorsements, Partials, Votes,
};
use pelagic_dishonest::{Behavior, MessageClass, list_behaviors};
use pelagic_protocol::PeerId;
use pelagic_protocol::types::completion::Completion;
use pelagic_protocol::types::entry::{Draft, ReceiverKey};
use pelagic_protocol::types::identifiers::{InstanceId, LogPosition};
use pelagic_protocol::types::message::{
    AgreementMessage, CeremonyMessage, Contribution, MemberSignature, Message, Outcome, Request,
    SegmentMessage, Subject,
};
use pelagic_protocol::types::statement::Statement;
use pelagic_simulator::{Parameters, Role, Simulation};

/// The index of the validator under test.
const SUBJECT: usize = 1;
const COMMITTEE_SIZE: usize = 4;
const LAST_HEIGHT: u64 = 14;
/// Some symptoms need a seal, or the subject as a collector.
const LONG_LAST_HEIGHT: u64 = 62;
const TIMEOUT: Duration = Duration::from_secs(600);

struct Transmission {
    sent_at: Duration,
    sender: usize,
    recipient: usize,
    /// `None` if the payload does not decode.
    message: Option<Message>,
}

struct Run {
    simulation: Simulation,
    transmissions: Vec<Transmission>,
}

impl Run {
    /// Every vote before view 2 of the first log entry is lost, so that ranked proposers take part.
    /// A subject that hides its quorums still receives those votes. The first endorsements are lost too, so that
    /// endorsers consider the drafts of every rank.
    fn execute(role: Role) -> Self {
        Self::execute_until(role, LAST_HEIGHT)
    }

    fn execute_until(role: Role, last_height: u64) -> Self {
        let mut simulation =
            Simulation::new(Parameters { phase_window_ms: 100, ..Parameters::new_fault_free(2) });
        let hides_quorums = matches!(role, Role::Dishonest(Behavior::LateLocks));
        simulation.nodes[SUBJECT].role = role;
        let (sender, receiver) = mpsc::channel();
        let mut lost_endorsements = 0..24;
        simulation.set_message_filter(move |envelope| {
            let message = Message::decode(&envelope.payload).ok();
            if matches!(message, Some(Message::Ceremony(CeremonyMessage::Endorsement { .. })))
                && lost_endorsements.next().is_some()
            {
                return false;
            }
            let is_lost = matches!(message.as_ref().and_then(get_signature), Some((Subject::Statement(Statement::Vote(vote)), _))
                if vote.view.0 < 2 && vote.instance == InstanceId::Entry(LogPosition::default()))
 && !(hides_quorums && envelope.recipient == SUBJECT);
            sender.send((envelope.sender, envelope.recipient, message)).is_ok() && !is_lost
        });
        let mut transmissions = Vec::new();
        let has_finished = simulation.run_until(TIMEOUT, |simulation| {
            let sent_at = simulation.now;
            transmissions.extend(receiver.try_iter().map(|(sender, recipient, message)| Transmission {
                sent_at,
                sender,
                recipient,
                message,
            }));
            (0..COMMITTEE_SIZE).all(|index| {
                index == SUBJECT || simulation.nodes[index].get_published_height() >= Some(last_height)
            })
        });
        assert!(has_finished, "{:?} stalls the honest validators", simulation.nodes[SUBJECT].role);
        Self { simulation, transmissions }
    }

    fn iterate_sent(&self) -> impl Iterator<Item = &Transmission> {
        self.transmissions.iter().filter(|transmission| transmission.sender == SUBJECT)
    }

    /// Returns the well-formed messages of the subject, once per recipient.
    fn iterate_messages(&self) -> impl Iterator<Item = &Message> {
        self.iterate_sent().filter_map(|transmission| transmission.message.as_ref())
    }

    /// Returns how many validators got a message from the subject that `is_match` accepts.
    fn count_recipients(&self, is_match: impl Fn(&AgreementMessage) -> bool) -> usize {
        let matching = self
            .iterate_sent()
            .filter(|sent| sent.message.as_ref().and_then(get_agreement).is_some_and(&is_match));
        matching.map(|sent| sent.recipient).collect::<BTreeSet<_>>().len()
    }

    fn has_sent(&self, class: MessageClass) -> bool {
        self.iterate_messages().any(|message| class.contains(message))
    }

    /// Returns whether `extract` maps two messages of the subject to the same key and different values.
    fn has_conflict<'a, K: Ord, V: PartialEq + Copy>(
        &'a self,
        extract: impl Fn(&'a Message) -> Option<(K, V)>,
    ) -> bool {
        let mut values = BTreeMap::new();
        self.iterate_messages()
            .filter_map(extract)
            .any(|(key, value)| *values.entry(key).or_insert(value) != value)
    }

    /// Returns, for each vote key signature of the subject, whether it is the correct one less the generator if `is_offset`.
    fn check_votes(&self, is_offset: bool) -> Vec<bool> {
        let (node, genesis) = (&self.simulation.nodes[SUBJECT], &self.simulation.genesis);
        let check_vote = |(subject, signature): (&Subject, &MemberSignature)| {
            let Subject::Statement(statement) = subject else { return None };
            let key = if genesis.needs_launch_key(statement) {
                node.launch_key.as_ref()?
            } else {
                &node.keys.vote_key
            };
            let offset = *HashedMessage::from_generator().get_point();
            let sent = Signature::from_uncompressed(&signature.point.0).unwrap().get_point().to_projective();
            let restored = if is_offset { sent.add_point(&offset) } else { sent };
            Some(
                restored.to_affine()
                    == *sign_message(key, &statement.hash_to_curve(&genesis.hash)).get_point(),
            )
        };
        self.iterate_messages().filter_map(get_signature).filter_map(check_vote).collect()
    }

    /// Returns, for each partial receipt of the subject, whether it is valid under the share key that it names.
    fn check_receipts(&self) -> Vec<bool> {
        let check_receipt = |(subject, signature): (&Subject, &MemberSignature)| {
            let Subject::Receipt { certificate, .. } = subject else { return None };
            let digest =
                compute_receipt_digest(&certificate.0.body.compute_digest(&self.simulation.genesis.chain_id));
            let (key, point) = (
                PublicKey::from_bytes(&signature.share_key?.0).unwrap(),
                Signature::from_uncompressed(&signature.point.0).unwrap(),
            );
            Some(key.verify_signature(&HashedMessage::hash(&digest), &point))
        };
        self.iterate_messages().filter_map(get_signature).filter_map(check_receipt).collect()
    }

    /// Returns whether the subject sent an outcome at least 90 ms after another validator had sent it.
    fn has_late_outcome(&self) -> bool {
        let get_outcome =
            |transmission: &'_ Transmission| match get_agreement(transmission.message.as_ref()?)? {
                AgreementMessage::Outcome { outcome: Outcome::Certificate(certificate), .. } => {
                    Some(certificate.0.encode())
                }
                _ => None,
            };
        let mut first_times = BTreeMap::new();
        self.transmissions.iter().filter_map(|sent| Some((get_outcome(sent)?, sent))).any(
            |(outcome, sent)| {
                sent.sent_at - *first_times.entry(outcome).or_insert(sent.sent_at)
                    >= Duration::from_millis(90)
                    && sent.sender == SUBJECT
            },
        )
    }

    fn iterate_responses(&self) -> impl Iterator<Item = (&Request, &Vec<u8>)> {
        self.iterate_messages().filter_map(|message| match message {
            Message::Response { request, payload } => Some((request, payload)),
            _ => None,
        })
    }

    fn has_served_encryption(&self) -> bool {
        let mut completions =
            self.iterate_responses().filter(|(request, _)| matches!(request, Request::Completion(_)));
        completions
            .any(|(_, payload)| !borsh::from_slice::<Completion>(payload).unwrap().encryption.is_empty())
    }

    fn has_symptom(&self, behavior: &Behavior) -> bool {
        let count = |name| self.simulation.get_counter(name);
        let are_all =
            |verdicts: Vec<bool>, expected: bool| !verdicts.is_empty() && !verdicts.contains(&!expected);
        let is_unblamed = count("invalid_messages") + count("quarantines") + count("disqualifications") == 0;
        let mut messages = self.iterate_messages();
        match behavior {
            Behavior::BadSubShares { .. } => {
                let ceremonies = self.simulation.nodes[0].get_status().unwrap().recent_ceremonies;
                ceremonies
                    .iter()
                    .flat_map(|report| &report.disqualifications)
                    .map(|cause| usize::from(cause.dealer))
                    .eq([SUBJECT; 2])
            }
            Behavior::EquivocatingDealings | Behavior::AlternatingDealings => {
                is_unblamed
                    && self.has_conflict(|message| {
                        get_contribution(message).and_then(|sent| Some((sent.ceremony, sent.dealing?)))
                    })
            }
            Behavior::WrongSecretDealings => self.has_sent(Dealings) && !self.has_sent(Completions),
            Behavior::ForgedAggregates { .. } => {
                unreachable!("`list_behaviors` omits it; the simulator's `aggregation` tests run it")
            }
            Behavior::ForgedSummands => {
                unreachable!("`list_behaviors` omits it; the simulator's `share_repairs` tests run it")
            }
            Behavior::StallingCollector { .. } => {
                unreachable!("`list_behaviors` omits it; the simulator's `repair` tests run it")
            }
            Behavior::OversizedChunks { .. } => is_unblamed && self.has_served_encryption(),
            Behavior::InvalidCompletions | Behavior::InvalidDrafts => {
                let mut drafts =
                    self.transmissions.iter().filter_map(|sent| match sent.message.as_ref()? {
                        Message::Response { request: Request::Draft(_), payload } => Some(payload),
                        _ => None,
                    });
                self.iterate_responses().any(|(request, payload)| {
                    let Request::Completion(hash) = request else { return false };
                    borsh::from_slice::<Completion>(payload).unwrap().bitmap != [0b1111]
                        && drafts.any(|draft| draft.windows(32).any(|bytes| bytes == hash.0))
                            == (*behavior == Behavior::InvalidDrafts)
                })
            }
            Behavior::ConflictingRegistrations => {
                is_unblamed
                    && self.has_conflict(|message| match message {
                        Message::Ceremony(CeremonyMessage::Registration { position, registration }) => {
                            Some((*position, registration))
                        }
                        _ => None,
                    })
            }
            Behavior::RefreshRequests => count("refreshes") > 0,
            Behavior::WithheldAcknowledgements => !self.has_sent(Acknowledgements) && self.has_sent(Dealings),
            Behavior::WithheldEndorsements => !self.has_sent(Endorsements) && self.has_sent(Votes),
            Behavior::BadCeremonySignatures => messages.any(|message| match *message {
                Message::Ceremony(CeremonyMessage::Endorsement { position, entry, signature }) => {
                    let hashed = Statement::Endorsement { position, entry }
                        .hash_to_curve(&self.simulation.genesis.hash);
                    sign_message(&self.simulation.nodes[SUBJECT].keys.vote_key, &hashed).to_uncompressed()
                        != signature.0
                }
                _ => false,
            }),
            Behavior::UselessReplies => self.iterate_responses().any(|(_, payload)| payload.is_empty()),
            Behavior::FalseStatus => are_all(
                messages
                    .filter_map(|message| match message {
                        Message::Status(status) => Some(status.final_certificate.is_none()),
                        _ => None,
                    })
                    .collect(),
                true,
            ),
            Behavior::ForgedSegments | Behavior::FalseTallies => {
                let mut claims = self.iterate_sent().filter(|sent| matches!(&sent.message, Some(Message::Segment(message)) if matches!(**message, SegmentMessage::Sealed { .. })));
                claims.next().is_some() && count("invalid_messages") > 0 || count("forged_chunks") > 0
            }
            Behavior::FalseComplaints => {
                count("disqualifications") == 0
                    && messages.filter_map(get_contribution).any(|sent| sent.complaints.len() >= 2)
            }
            Behavior::BadPartials => {
                are_all(self.check_receipts(), false) && are_all(self.check_votes(false), true)
            }
            Behavior::CancellingPartials => {
                are_all(self.check_receipts(), false) && are_all(self.check_votes(true), true)
            }
            Behavior::BadVotes => {
                are_all(self.check_receipts(), true) && are_all(self.check_votes(false), false)
            }
            Behavior::WithheldPartials => !self.has_sent(Partials) && self.has_sent(Votes),
            Behavior::WithheldVotes => self.has_sent(Partials) && !self.has_sent(Votes),
            Behavior::DoubleVotes => {
                is_unblamed
                    && self.has_conflict(|message| match get_signature(message)?.0 {
                        Subject::Statement(Statement::Vote(vote)) => {
                            Some(((vote.instance, vote.view), vote.value))
                        }
                        _ => None,
                    })
            }
            Behavior::FalseAcknowledgements => {
                are_all(self.check_receipts(), true)
                    && !self.simulation.nodes[SUBJECT].has_durable_certificate(1)
            }
            Behavior::OldShares => {
                count("handoffs") == 1
                    && !self.has_conflict(|message| Some(((), get_signature(message)?.1.share_key?)))
            }
            Behavior::Silent => !self.has_sent(All),
            Behavior::SilentCollector => !self.has_sent(Collector) && self.has_sent(Votes),
            Behavior::Slow { .. } | Behavior::SlowCollector { .. } | Behavior::PacedCollector { .. } => {
                self.has_late_outcome()
            }
            Behavior::SelectiveCollector { .. } => {
                let is_served = |index| {
                    self.iterate_sent().any(|sent| {
                        sent.recipient == index && Collector.contains(sent.message.as_ref().unwrap())
                    })
                };
                (0..COMMITTEE_SIZE).filter(|index| is_served(*index)).count() == 2
            }
            Behavior::EquivocatingCollector | Behavior::LateEquivocatingCollector { .. } => {
                is_unblamed
                    && self.has_conflict(|message| match get_agreement(message)? {
                        AgreementMessage::Outcome { outcome: Outcome::Quorum(quorum), .. } => {
                            Some((quorum.get_vote()?, &quorum.bitmap))
                        }
                        _ => None,
                    })
            }
            Behavior::HiddenLocks | Behavior::FalseDeadlocks { .. } => {
                let is_timeout = |sent: &&Transmission| {
                    matches!(
                        sent.message.as_ref().and_then(get_agreement),
                        Some(AgreementMessage::Signature {
                            subject: Subject::Statement(Statement::Timeout {
                                instance: InstanceId::Block { .. },
                                ..
                            }),
                            ..
                        })
                    )
                };
                is_unblamed
                    && self.transmissions.iter().find(is_timeout).is_some_and(|first| first.sender == SUBJECT)
            }
            Behavior::ForkingProposer => {
                let is_proposal = |sent: &&Transmission| {
                    matches!(
                        sent.message.as_ref().and_then(get_agreement),
                        Some(AgreementMessage::Proposal { value: Some(_), .. })
                    )
                };
                is_unblamed
                    && self.count_recipients(|message| {
                        matches!(message, AgreementMessage::Proposal { value: None, .. })
                    }) == 0
                    && self
                        .transmissions
                        .iter()
                        .find(is_proposal)
                        .is_some_and(|first| first.sender == SUBJECT)
            }
            Behavior::LateLocks => {
                let recipient_count = self.count_recipients(|message| {
                    matches!(message, AgreementMessage::Outcome { outcome: Outcome::Quorum(_), .. })
                });
                is_unblamed && recipient_count == 1 && !self.has_sent(Votes)
            }
            Behavior::ObstructingProposer { .. } => {
                self.count_recipients(|message| {
                    matches!(message, AgreementMessage::Proposal { value: Some(_), .. })
                }) == 2
            }
            Behavior::EquivocatingLeader | Behavior::CensoringLeader => {
                is_unblamed && self.iterate_responses().any(|(request, payload)| {
                    matches!((request, borsh::from_slice(payload)), (Request::Draft(_), Ok(Draft::Open(open)))
                    if open.keys.iter().any(|key| matches!(key, ReceiverKey::Unregistered(_))))
                })
            }
            Behavior::Replays => self.check_votes(false).contains(&false),
            Behavior::MalformedFrames => self.iterate_sent().any(|sent| sent.message.is_none()),
            Behavior::Flood { messages_per_second } => {
                // One flooding message in seven asks for the whole history.
                let count = messages
                    .filter(|message| {
                        matches!(message, Message::Request(Request::History { limit: u16::MAX, .. }))
                    })
                    .count();
                (0.5..1.3).contains(
                    &(7.0 * count as f64 / (LAST_HEIGHT as f64 * 0.5) / f64::from(*messages_per_second)),
                )
            }
            Behavior::Delivery { .. } | Behavior::Combined(_) | Behavior::Mixed => {
                unreachable!("{behavior:?} is not listed")
            }
        }
    }
}

fn get_agreement(message: &Message) -> Option<&AgreementMessage> {
    if let Message::Agreement(message) = message { Some(message) } else { None }
}

fn get_signature(message: &Message) -> Option<(&Subject, &MemberSignature)> {
    let AgreementMessage::Signature { subject, signature, .. } = get_agreement(message)? else { return None };
    Some((subject, signature))
}

fn get_contribution(message: &Message) -> Option<&Contribution> {
    if let Message::Ceremony(CeremonyMessage::Contribution(contribution)) = message {
        Some(contribution)
    } else {
        None
    }
}

#[test]
fn each_behavior_has_a_symptom_that_an_honest_validator_lacks() {
    let [short_run, long_run] =
        [LAST_HEIGHT, LONG_LAST_HEIGHT].map(|height| (Run::execute_until(Role::Correct, height), height));
    let behaviors = list_behaviors().into_iter().filter(|behavior| *behavior != Behavior::Mixed);
    let verdicts = behaviors.map(|behavior| {
        let is_rare = matches!(behavior, Behavior::Replays | Behavior::ForgedSegments);
        let (honest, last_height) = if is_rare { &long_run } else { &short_run };
        let dishonest = Run::execute_until(Role::Dishonest(behavior.clone()), *last_height);
        ([honest.has_symptom(&behavior), dishonest.has_symptom(&behavior)], behavior)
    });
    assert_eq!(verdicts.filter(|(verdict, _)| *verdict != [false, true]).collect::<Vec<_>>(), []);
}

#[test]
fn combined_behaviors_alter_what_the_preceding_ones_send() {
    let withholding = Behavior::Delivery { class: Completions, percent: 0, delay_ms: 0 };
    let run =
        Run::execute(Role::Dishonest(Behavior::Combined(vec![Behavior::EquivocatingDealings, withholding])));
    assert!(run.has_symptom(&Behavior::EquivocatingDealings) && !run.has_sent(Completions));
}

#[test]
fn mixed_resolves_to_every_other_behavior() {
    let resolved: Vec<Behavior> =
        (0..=u8::MAX).map(|byte| Behavior::Mixed.resolve_mixed(&PeerId([byte; 32]))).collect();
    for behavior in list_behaviors() {
        assert_eq!(resolved.contains(&behavior), behavior != Behavior::Mixed, "{behavior:?}");
    }
}

#[test]
fn documentation_lists_every_serialized_name() {
    let documentation = include_str!("../../../docs/dishonest-validators.md");
    let delivery = Behavior::Delivery { class: All, percent: 1, delay_ms: 1 };
    for behavior in list_behaviors().into_iter().chain([Behavior::Combined(vec![delivery.clone()]), delivery])
    {
        let value = serde_json::to_value(&behavior).unwrap();
        let name = value.as_str().unwrap_or_else(|| value.as_object().unwrap().keys().next().unwrap());
        assert!(documentation.contains(&format!("| `{name}` |")), "{name} is undocumented");
        assert_eq!(serde_json::from_value::<Behavior>(value).unwrap(), behavior);
    }
}
