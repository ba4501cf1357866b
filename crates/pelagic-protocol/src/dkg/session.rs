//! This validator's part in one ceremony, from its Open until shortly after its end.

use std::sync::Arc;

use pelagic_dkg::{Complaint, Dealing};

use super::board::Board;
use super::complaints::Complaints;
use super::dealer::Dealer;
use super::receiver::Receiver;
use super::transcript::write_archive;
use crate::context::Context;
use crate::job::{JobQueue, SessionResult};
use crate::reconfiguration::Preparation;
use crate::safety::{CheckedCompletion, CheckedEntry, Exemption, Signer};
use crate::sync::Downloader;
use crate::types::bytes::Bytes;
use crate::types::committee::Committee;
use crate::types::completion::CeremonyParameters;
use crate::types::entry::{CompleteDealing, Draft};
use crate::types::evidence::Offense;
use crate::types::identifiers::{CeremonyId, PeerId};
use crate::types::identity::PublicKeys;
use crate::types::message::{Contribution, Request};
use crate::types::misbehavior::Misbehavior;
use crate::types::report::{DealingStatus, Phase};

/// The complete dealings and the accused dealings that a draft names.
type Evidence = (Vec<CheckedCompletion>, Vec<(Arc<Dealing>, Complaint)>);

/// What a session has seen of its dealers.
pub(crate) struct DealerObservations {
    pub ceremony: CeremonyId,
    pub dealers: Arc<Committee>,
    pub phase: Phase,
    pub complaints: Vec<Complaint>,
    pub statuses: Vec<DealingStatus>,
    /// Those since the last observations.
    pub offenses: Vec<Offense>,
}

pub(super) struct Session {
    parameters: Arc<CeremonyParameters>,
    board: Board,
    complaints: Complaints,
    dealer: Option<Dealer>,
    receiver: Option<Receiver>,
    own_complaints: Vec<Complaint>,
    /// `q` complete dealings of qualified dealers, once a dealer has them.
    complete: Option<Vec<CompleteDealing>>,
    /// Whether this validator's turn to propose has come.
    is_proposer: bool,
    /// Whether a handoff is about to replace this ceremony.
    is_superseded: bool,
    phase: Phase,
    offenses: Vec<Offense>,
}

impl Session {
    pub fn new(parameters: Arc<CeremonyParameters>, own_keys: &PublicKeys, exemption: Exemption) -> Self {
        Self {
            board: Board::new(parameters.clone(), exemption),
            complaints: Complaints::new(parameters.clone()),
            dealer: parameters
                .dealers
                .find_member(own_keys)
                .map(|index| Dealer::new(parameters.clone(), index)),
            receiver: parameters
                .receivers
                .find_member(own_keys)
                .map(|index| Receiver::new(parameters.clone(), index)),
            own_complaints: Vec::new(),
            complete: None,
            is_proposer: false,
            is_superseded: false,
            phase: Phase::Deal,
            offenses: Vec::new(),
            parameters,
        }
    }

    pub fn get_id(&self) -> CeremonyId {
        self.parameters.get_id()
    }

    pub fn set_superseded(&mut self, is_superseded: bool) {
        self.is_superseded = is_superseded;
        if is_superseded {
            self.complete = None;
        }
    }

    pub fn list_valid_complaints(&self) -> Vec<Complaint> {
        self.complaints.get_valid().values().cloned().collect()
    }

    pub fn take_observations(&mut self) -> DealerObservations {
        let find_status = |dealer| match self.board.find_announced_dealing(dealer) {
            _ if self.complaints.get_valid().contains_key(&dealer) => DealingStatus::Disqualified,
            Some(_) if self.board.has_announced_completion(dealer) => DealingStatus::Complete,
            Some(_) => DealingStatus::Dealt,
            None => DealingStatus::Missing,
        };
        let dealers = self.parameters.dealers.clone();
        let statuses = (0..dealers.get_size()).map(find_status).collect();
        DealerObservations {
            ceremony: self.get_id(),
            dealers,
            phase: self.phase,
            complaints: self.list_valid_complaints(),
            statuses,
            offenses: std::mem::take(&mut self.offenses),
        }
    }

    pub fn handle_contribution(&mut self, sender: PeerId, contribution: Contribution) {
        if let Some(dealer) = self.parameters.dealers.find_index(&sender) {
            self.board.handle_announcement(dealer, contribution.dealing, contribution.completion);
        }
        let Some(receiver) = self.parameters.receivers.find_index(&sender) else { return };
        if let Some((dealer, signature)) = self.dealer.as_mut().zip(contribution.acknowledgement) {
            dealer.handle_acknowledgement(receiver, signature);
            self.phase = self.phase.max(Phase::Respond);
        }
        contribution
            .complaints
            .into_iter()
            .for_each(|complaint| self.complaints.handle_complaint(sender, complaint));
    }

    /// Sends `peer` again all that it may have missed.
    pub fn repeat_contribution(&self, context: &mut Context, signer: &mut Signer, peer: PeerId) {
        let announcement = self.dealer.as_ref().map(Dealer::build_announcement).unwrap_or_default();
        let complaints = self.own_complaints.clone();
        context.send_message([peer], Contribution { ceremony: self.get_id(), complaints, ..announcement });
        if let Some((receiver, dealer)) =
            self.receiver.as_ref().zip(self.parameters.dealers.find_index(&peer))
        {
            receiver.send_acknowledgement(signer, dealer);
        }
    }

    pub fn handle_response(&mut self, request: Request, payload: Vec<u8>) -> Result<(), Misbehavior> {
        self.board.handle_response(request, payload)
    }

    pub fn encode_item(&self, request: &Request) -> Option<Vec<u8>> {
        self.board.encode_item(request)
    }

    pub fn handle_job_result(&mut self, context: &mut Context, signer: &mut Signer, result: SessionResult) {
        match (result, &mut self.dealer, &mut self.receiver) {
            (SessionResult::Dealt(dealing), Some(dealer), _) => {
                dealer.handle_dealt(context, &mut self.board, dealing)
            }
            (SessionResult::Completed(result), Some(dealer), _) => {
                dealer.handle_completed(context, &mut self.board, result);
            }
            (SessionResult::SubSharesChecked(acknowledgements, mut complaints), _, Some(receiver)) => {
                receiver.handle_checked(signer, acknowledgements);
                complaints.retain(|complaint| !self.complaints.get_valid().contains_key(&complaint.dealer));
                if !complaints.is_empty() {
                    self.own_complaints.extend_from_slice(&complaints);
                    let contribution =
                        Contribution { ceremony: self.get_id(), complaints, ..Contribution::default() };
                    context.send_paced(
                        [&context.admitted_peers[..], &[context.own_peer]].concat(),
                        contribution,
                    );
                }
            }
            (SessionResult::DealingsVerified(verdicts), ..) => self.board.handle_verified_dealings(verdicts),
            (SessionResult::CompletionsVerified(verdicts), ..) => {
                self.board.handle_verified_completions(verdicts)
            }
            (SessionResult::ComplaintsJudged { valid, false_accusers }, ..) => {
                self.offenses.extend(valid.iter().filter_map(|complaint| {
                    Some(Offense::InvalidDealing {
                        open_hash: self.parameters.open_hash,
                        dealing: self.board.find_announced_dealing(complaint.dealer)?.encode_compact(),
                        complaint: Box::new(complaint.clone()),
                    })
                }));
                self.complaints.handle_judged(context, valid, false_accusers);
            }
            _ => unreachable!("a role that started a job exists"),
        }
    }

    /// Starts the downloads and jobs that are due. After the ceremony's end, only complaints still matter.
    pub fn advance_session(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        downloader: &mut Downloader,
        is_running: bool,
    ) {
        self.board.fetch_dealings(context, downloader);
        if let Some(dealer) = self.dealer.as_mut().filter(|_| is_running && !self.is_superseded) {
            dealer.advance_phase(context, signer);
            let is_qualified = |dealer| !self.complaints.get_valid().contains_key(&dealer);
            self.complete = self.board.poll_complete_dealings(context, downloader, is_qualified);
        }
        if let Some(receiver) = self.receiver.as_mut().filter(|_| is_running) {
            receiver.check_dealings(context, signer, &self.board);
        }
        self.complaints.judge_complaints(context, &self.board);
        self.board.verify_downloads(context, is_running && !self.is_superseded && self.complete.is_none());
        self.board.evict_unused();
        if self.board.iterate_announced().count() >= context.get_quorum() {
            self.phase = Phase::Derive;
        }
    }

    /// Returns the participants from which something that this validator needs has not arrived.
    pub fn list_missing_senders(&self) -> Vec<PeerId> {
        let CeremonyParameters { dealers, receivers, .. } = &*self.parameters;
        let needs_completions = self.dealer.is_some() && self.complete.is_none();
        let silent_dealers =
            (0..dealers.get_size()).filter(|dealer| !self.board.has_heard(*dealer, needs_completions));
        let silent_receivers = self.dealer.iter().flat_map(Dealer::iterate_missing);
        let senders = silent_dealers.map(|dealer| dealers.get_peer(dealer));
        senders.chain(silent_receivers.map(|receiver| receivers.get_peer(receiver))).collect()
    }

    pub fn can_build_draft(&self) -> bool {
        self.complete.is_some()
    }

    /// Returns a draft once every encryption that it names is verified here.
    pub fn poll_draft(&mut self, context: &mut Context) -> Option<Draft> {
        let dealings = self.complete.clone()?;
        let is_proven = self.board.require_all_proofs(&dealings);
        if !std::mem::replace(&mut self.is_proposer, true) {
            context.schedule_control();
        }
        is_proven.then(|| Draft::Activate { dealings, complaints: self.list_valid_complaints() })
    }

    /// Gathers what an Activate draft names. Its check derives the sharing, and stores all that an endorser keeps.
    pub fn prepare_check(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        (names, complaints): (&[CompleteDealing], &[Complaint]),
        holder: Option<PeerId>,
    ) -> Preparation {
        let dealers: Vec<u16> = names.iter().map(|named| named.dealer).collect();
        let is_well_formed = dealers.len() == context.get_quorum()
            && dealers.is_sorted_by(|left, right| left < right)
            && complaints.is_sorted_by(|left, right| left.dealer < right.dealer)
            && complaints.iter().all(|complaint| dealers.binary_search(&complaint.dealer).is_err());
        if !is_well_formed {
            return Preparation::Ready(Box::new(|_| Ok(None)));
        }
        let Some((complete, accused)) = self.find_evidence(names, complaints) else {
            let fetch_from =
                |holder| self.fetch_evidence(context, downloader, (names, complaints), Some(holder));
            return Preparation::Waiting(holder.map_or(0, fetch_from));
        };
        let (parameters, complaints) = (self.parameters.clone(), complaints.to_vec());
        let verified_complaints = self.list_valid_complaints();
        Preparation::Ready(Box::new(move |store| {
            let are_complaints_valid = accused.iter().all(|(dealing, complaint)| {
                verified_complaints.contains(complaint)
                    || parameters.ceremony.verify_complaint(complaint, dealing).is_ok()
            });
            if !are_complaints_valid {
                return Ok(None);
            }
            CheckedEntry::check_activation(store, &parameters, &complete, complaints)
        }))
    }

    /// Starts the job that archives the dealings `names` and the accused ones. Returns whether it has them all.
    pub fn archive_dealings(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        names: &[CompleteDealing],
    ) -> bool {
        let (ceremony, complaints) = (self.get_id(), self.list_valid_complaints());
        let Some((complete, accused)) = self.find_evidence(names, &complaints) else {
            self.fetch_evidence(context, downloader, (names, &complaints), None);
            return false;
        };
        context.spawn_job(JobQueue::Arithmetic, move |store| {
            write_archive(store, ceremony, &complete, &accused)
        });
        true
    }

    fn find_evidence(&self, names: &[CompleteDealing], complaints: &[Complaint]) -> Option<Evidence> {
        let attach_dealing = |complaint: &Complaint| {
            Some((self.board.find_dealing(&Bytes(complaint.dealing_hash))?.clone(), complaint.clone()))
        };
        let complete =
            names.iter().map(|named| self.board.find_complete(named).cloned()).collect::<Option<_>>()?;
        Some((complete, complaints.iter().map(attach_dealing).collect::<Option<_>>()?))
    }

    fn fetch_evidence(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        (names, complaints): (&[CompleteDealing], &[Complaint]),
        holder: Option<PeerId>,
    ) -> u32 {
        let requests = names
            .iter()
            .flat_map(|named| {
                [Request::Dealing(named.dealing_hash), Request::Completion(named.completion_hash)]
                    .map(|request| (named.dealer, request))
            })
            .chain(
                complaints
                    .iter()
                    .map(|complaint| (complaint.dealer, Request::Dealing(Bytes(complaint.dealing_hash)))),
            );
        self.board.fetch_items(context, downloader, requests, holder)
    }
}
