//! This validator's part in one ceremony, from its Open until shortly after its end.

use std::collections::BTreeSet;
use std::sync::Arc;

use pelagic_dkg::Complaint;
use pelagic_safety::{DamagedCompletions, Exemption, Signer};
use pelagic_types::bytes::{Hash, encode_value};
use pelagic_types::committee::Committee;
use pelagic_types::completion::CeremonyParameters;
use pelagic_types::entry::{CompleteDealing, Draft, ReceiverKey};
use pelagic_types::evidence::Offense;
use pelagic_types::identifiers::{CeremonyId, Height, PeerId};
use pelagic_types::message::{AggregationStep, Contribution, Request};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::report::{CeremonyKind, DealingStatus, Phase};

use super::aggregation::Aggregation;
use super::board::{Board, Evidence};
use super::complaints::Complaints;
use super::composer::Composer;
use super::confirmations::Confirmations;
use super::dealer::Dealer;
use super::drafts::ActivateDrafts;
use super::item_store::Announcement;
use super::jobs::SessionResult;
use super::overdue::{MissingSenders, OverdueMessages};
use super::parts::Parts;
use super::receiver::Receiver;
use super::selection::DealerSelection;
use super::transcript::write_archive;
use super::window::Timestamp;
use crate::ceremony::reconfiguration::Preparation;
use crate::context::Context;
use crate::io::{CeremonyStep, Event};
use crate::job::JobQueue;
use crate::sync::Downloader;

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
    selection: DealerSelection,
    confirmations: Confirmations,
    composer: Composer,
    complaints: Complaints,
    dealer: Option<Dealer>,
    receiver: Option<Receiver>,
    /// `None` unless the ceremony aggregates and has not fallen back (K11).
    aggregation: Option<Aggregation>,
    /// The result of that, which outlasts a fallback.
    aggregate_draft: Option<Draft>,
    /// Whether this validator keeps the dealings for `verify-transcript`.
    has_archive: bool,
    /// The receivers that did not register and have sent nothing since. The Open has already waited for them.
    absent: BTreeSet<PeerId>,
    /// Those that have left `absent` since the last pass, and so lack the own announcements.
    returned: Vec<PeerId>,
    overdue: OverdueMessages,
    own_complaints: Vec<Complaint>,
    offenses: Vec<Offense>,
}

/// Returns the `dealers` that keep an archive even without `retain_transcripts`.
fn list_archives(context: &Context, dealers: &Committee) -> Vec<u16> {
    (0..dealers.get_size())
        .step_by(dealers.get_size().div_ceil(context.config.archive_count).into())
        .collect()
}

impl Session {
    pub fn new(
        context: &Context,
        parameters: Arc<CeremonyParameters>,
        exemption: Exemption,
        retain_transcripts: bool,
        due_at: Option<Timestamp>,
    ) -> Self {
        let own_keys = &context.own_keys;
        let CeremonyParameters { dealers, receivers, .. } = &*parameters;
        let unregistered = receivers
            .iterate_peers()
            .zip(&parameters.open.keys)
            .filter(|(_, key)| matches!(key, ReceiverKey::Unregistered(_)));
        let has_archive = retain_transcripts
            || dealers
                .find_member(own_keys)
                .is_some_and(|index| list_archives(context, dealers).contains(&index));
        let parts = (dealers.get_size() >= context.config.min_divided_committee_size)
            .then(|| Parts::new(&parameters, exemption.clone(), retain_transcripts));
        Self {
            absent: unregistered.map(|(peer, _)| peer).collect(),
            board: Board::new(parameters.clone(), exemption, parts),
            selection: DealerSelection::default(),
            confirmations: Confirmations::default(),
            composer: Composer::default(),
            complaints: Complaints::new(parameters.clone()),
            dealer: dealers.find_member(own_keys).map(|index| Dealer::new(parameters.clone(), index)),
            receiver: receivers.find_member(own_keys).map(|index| Receiver::new(parameters.clone(), index)),
            aggregation: Aggregation::new(context, parameters.clone(), has_archive, due_at),
            aggregate_draft: None,
            has_archive,
            returned: Vec::new(),
            overdue: OverdueMessages::default(),
            own_complaints: Vec::new(),
            offenses: Vec::new(),
            parameters,
        }
    }

    pub fn get_id(&self) -> CeremonyId {
        self.parameters.get_id()
    }

    pub fn is_aggregated_refresh(&self) -> bool {
        self.aggregation.is_some() && self.parameters.open.header.kind == CeremonyKind::Refresh
    }

    pub fn has_archive(&self) -> bool {
        self.has_archive
    }

    pub fn take_observations(&mut self) -> DealerObservations {
        let (items, dealers) = (&self.board.items, self.parameters.dealers.clone());
        let find_status = |(dealer, announcement): (u16, &Announcement)| match items
            .find_announced_dealing(dealer)
        {
            _ if self.complaints.get_valid().contains_key(&dealer) => DealingStatus::Disqualified,
            _ if self.aggregate_draft.is_some() && announcement.dealing.is_some() => DealingStatus::Complete,
            _ if self.aggregation.is_some() && announcement.dealing.is_some() => DealingStatus::Dealt,
            Some(_) if announcement.completion.is_some() => DealingStatus::Complete,
            Some(_) => DealingStatus::Dealt,
            None => DealingStatus::Missing,
        };
        let complete =
            items.iterate_announcements().filter(|(_, announcement)| announcement.completion.is_some());
        let phase = if let Some(aggregation) = &self.aggregation {
            aggregation.get_phase()
        } else if complete.count() >= dealers.get_quorum() {
            Phase::Derive
        } else if self.dealer.as_ref().is_some_and(Dealer::has_acknowledgement) {
            Phase::Respond
        } else {
            Phase::Deal
        };
        DealerObservations {
            ceremony: self.get_id(),
            dealers,
            phase,
            complaints: self.list_valid_complaints(),
            statuses: items.iterate_announcements().map(find_status).collect(),
            offenses: std::mem::take(&mut self.offenses),
        }
    }

    pub fn count_dealers(&self) -> u16 {
        self.parameters.dealers.get_size()
    }

    pub fn handle_contribution(
        &mut self,
        context: &Context,
        sender: PeerId,
        contribution: Contribution,
    ) -> Result<(), Misbehavior> {
        let Contribution {
            dealing,
            completion,
            completion_size,
            encoded_completion,
            acknowledgement,
            complaints,
            aggregation: step,
            ..
        } = contribution;
        if let Some(aggregation) = &mut self.aggregation {
            aggregation.handle_step(context, sender, step.as_deref());
        }
        self.returned.extend(self.absent.take(&sender));
        if let Some(dealer) = self.parameters.dealers.find_index(&sender) {
            let items = &mut self.board.items;
            items.handle_announcement(dealer, Announcement { dealing, completion, completion_size });
            if let Some((hash, payload)) = items.get_announcement(dealer).completion.zip(encoded_completion) {
                items.insert_payload(Request::Completion(hash), payload)?;
            }
        }
        if let Some(receiver) = self.parameters.receivers.find_index(&sender) {
            if let Some((dealer, signature)) = self.dealer.as_mut().zip(acknowledgement) {
                dealer.handle_acknowledgement(receiver, signature);
            }
            for complaint in complaints {
                self.complaints.handle_complaint(sender, complaint);
            }
        }
        Ok(())
    }

    /// Records that `peer` takes part.
    pub fn record_presence(&mut self, peer: &PeerId) {
        self.absent.remove(peer);
    }

    /// K9: sends `peer` again all that it may have missed.
    pub fn repeat_contribution(&self, context: &mut Context, signer: &mut Signer, peer: PeerId) {
        let announcement = self.dealer.as_ref().map(Dealer::build_announcement).unwrap_or_default();
        let complaints = self.own_complaints.clone();
        let aggregation = self.aggregation.as_ref().map(|aggregation| {
            let excerpt = self.dealer.as_ref().and_then(|dealer| dealer.create_excerpt(&peer));
            Box::new(AggregationStep { excerpt, ..aggregation.repeat_step(context, signer, peer) })
        });
        context.send_message(
            [peer],
            Contribution { ceremony: self.get_id(), complaints, aggregation, ..announcement },
        );
        if let Some((receiver, dealer)) =
            self.receiver.as_ref().zip(self.parameters.dealers.find_index(&peer))
        {
            receiver.send_acknowledgement(signer, dealer);
        }
    }

    pub fn handle_response(
        &mut self,
        context: &Context,
        request: Request,
        payload: Vec<u8>,
    ) -> Result<(), Misbehavior> {
        if let (Request::Aggregate(root), Some(aggregation)) = (request, &mut self.aggregation) {
            return aggregation.handle_response(root, &payload);
        }
        if let Request::BundlePart { ceremony, part } = request
            && ceremony == self.get_id()
        {
            return self.composer.handle_response(&self.parameters, part, &payload);
        }
        let Request::CompletionList { ceremony, member } = request else {
            return self.board.items.insert_payload(request, payload);
        };
        Misbehavior::check_count(
            "completion list",
            payload.len(),
            request.estimate_response_size(self.board.items.get_parameters().dealers.get_size()),
        )?;
        if ceremony == self.get_id() {
            let list: Vec<_> = borsh::from_slice(&payload)?;
            self.confirmations.handle_list(context.now, &self.board.items, member, &list);
        }
        Ok(())
    }

    pub fn encode_item(&mut self, request: &Request) -> Option<Vec<u8>> {
        match request {
            Request::Aggregate(root) => self.aggregation.as_ref()?.encode_aggregate(root),
            Request::BundlePart { ceremony, part } if *ceremony == self.get_id() => {
                let selected = self.borrow_drafts().find_selected()?;
                Some(encode_value(&self.board.find_part(&selected, (*part).into())?.describe_part()))
            }
            _ => self.board.items.encode_item(request),
        }
    }

    pub fn handle_job_result(&mut self, context: &mut Context, signer: &mut Signer, result: SessionResult) {
        match (result, &mut self.dealer, &mut self.receiver) {
            (SessionResult::Dealt(dealing, completion), Some(dealer), _) => {
                // Only a dealer that had fallen back has stored a completion.
                self.aggregation.take_if(|_| completion.is_some());
                let aggregator = self.aggregation.as_ref().map(Aggregation::get_aggregator);
                dealer.handle_dealt(
                    context,
                    &mut self.board.items,
                    &self.absent,
                    dealing,
                    completion,
                    aggregator,
                )
            }
            (SessionResult::Aggregated(result), ..) => {
                if let Some(aggregation) = &mut self.aggregation {
                    aggregation.handle_result(context, signer, result);
                    self.aggregate_draft = aggregation.build_draft();
                }
            }
            (SessionResult::Completed(result), Some(dealer), _) => {
                dealer.handle_completed(context, &mut self.board.items, &self.absent, result);
            }
            (SessionResult::SubSharesChecked(acknowledgements, complaints), _, Some(receiver)) => {
                receiver.handle_checked(signer, acknowledgements);
                self.send_complaints(context, complaints);
            }
            (SessionResult::DealingsVerified(verdicts), ..) => {
                self.board.handle_verified_dealings(context.now, verdicts)
            }
            (SessionResult::CompletionsVerified(verdicts), ..) => {
                self.board.handle_verified_completions(context.now, verdicts)
            }
            (SessionResult::PartsChecked(results), ..) => self.board.handle_checked_parts(results),
            (SessionResult::ComplaintsVerified { valid, false_accusers }, ..) => {
                self.offenses.extend(valid.iter().filter_map(|complaint| {
                    Some(Offense::InvalidDealing {
                        open_hash: self.parameters.open_hash,
                        dealing: self.board.items.find_announced_dealing(complaint.dealer)?.encode(),
                        complaint: Box::new(complaint.clone()),
                    })
                }));
                self.complaints.handle_verified(context, valid, false_accusers);
            }
            _ => unreachable!("a role that started a job exists"),
        }
    }

    pub fn remove_damaged(&mut self, damaged: &DamagedCompletions) {
        self.board.remove_damaged(damaged);
    }

    /// Deals, responds and completes (K2 to K4), while the ceremony is to be activated.
    pub fn advance_roles(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        downloader: &mut Downloader,
        next_height: Height,
    ) {
        for peer in std::mem::take(&mut self.returned) {
            self.repeat_contribution(context, signer, peer);
        }
        if let Some(aggregation) = &mut self.aggregation
            && !aggregation.advance_steps(context, signer, downloader, &self.board.items, next_height)
        {
            self.fall_back(context);
        }
        if let Some(dealer) = &mut self.dealer {
            dealer.advance_phase(context, signer, next_height, &self.absent);
        }
        if let Some(receiver) = self.receiver.as_mut().filter(|_| self.aggregation.is_none()) {
            receiver.check_dealings(context, signer, &self.board.items);
        }
        // The peers are downloading too, and have not acknowledged what they lack.
        if self.board.is_downloading_dealings() && self.aggregation.is_none() {
            self.overdue = OverdueMessages::default();
            return;
        }
        let (request, missing) = (Request::Contribution(self.get_id()), self.list_missing_senders(context));
        let interval = context.get_repeat_interval() + context.get_spaced_broadcast_duration();
        self.overdue.require_messages(context, downloader, request, missing, interval);
    }

    pub fn borrow_drafts(&mut self) -> ActivateDrafts<'_> {
        let Self { board, selection, confirmations, composer, complaints, aggregate_draft, .. } = self;
        let aggregate_draft = aggregate_draft.as_ref();
        ActivateDrafts {
            board,
            selection,
            confirmations,
            composer,
            complaints: complaints.get_valid(),
            aggregate_draft,
        }
    }

    /// Starts the downloads and verifications that are due. Complaints count even after the ceremony's end.
    pub fn finish_pass(&mut self, context: &mut Context, downloader: &mut Downloader) {
        let dealers = self.aggregation.as_ref().map(Aggregation::list_required_dealers);
        self.board.require_dealings(context, downloader, |dealer| {
            dealers.is_none_or(|dealers| dealers.binary_search(&dealer).is_ok())
        });
        self.complaints.verify_complaints(context, &self.board.items);
        self.board.finish_pass(context, downloader);
    }

    /// Starts the job that archives the dealings `names` and the accused ones, among them those of `stored_complaints`. Returns
    /// whether it has them all.
    pub fn archive_dealings(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        names: &[CompleteDealing],
        stored_complaints: &[Complaint],
    ) -> bool {
        let (ceremony, complaints) =
            (self.get_id(), [&self.list_valid_complaints(), stored_complaints].concat());
        if names.iter().all(|named| named.completion_hash == Hash::ZERO) {
            let dealers = &self.parameters.dealers;
            let archives = list_archives(context, dealers).into_iter().map(|index| dealers.get_peer(index));
            let holders = Vec::from_iter(archives.filter(|peer| *peer != context.own_peer));
            let Some(dealings) = self.board.require_aggregated(context, downloader, names, &holders) else {
                return false;
            };
            let evidence = Evidence { dealings, complete: Vec::new(), accused: Vec::new() };
            context.spawn_job(JobQueue::Arithmetic, move |store| write_archive(store, ceremony, &evidence));
            return true;
        }
        let preparation = self.board.require_evidence(context, downloader, names, &complaints, None);
        let Preparation::Ready(evidence) = preparation else { return false };
        context.spawn_job(JobQueue::Arithmetic, move |store| write_archive(store, ceremony, &evidence));
        true
    }

    /// K11: continues with K3. A contribution without a step tells every participant to do the same.
    fn fall_back(&mut self, context: &mut Context) {
        let Some(aggregation) = self.aggregation.take() else { return };
        if aggregation.has_started() {
            context.report_event(Event::CeremonyStep(CeremonyStep::FellBack));
            let announcement = self.dealer.as_ref().map(Dealer::build_announcement).unwrap_or_default();
            context.send_paced(
                context.admitted_peers.to_vec(),
                Contribution { ceremony: self.get_id(), ..announcement },
            );
        }
    }

    /// K3: sends everyone the own `complaints` against dealers that are still qualified.
    fn send_complaints(&mut self, context: &mut Context, mut complaints: Vec<Complaint>) {
        complaints.retain(|complaint| !self.complaints.get_valid().contains_key(&complaint.dealer));
        if !complaints.is_empty() {
            self.own_complaints.extend_from_slice(&complaints);
            let contribution =
                Contribution { ceremony: self.get_id(), complaints, ..Contribution::default() };
            context.send_paced([&context.admitted_peers[..], &[context.own_peer]].concat(), contribution);
        }
    }

    fn list_valid_complaints(&self) -> Vec<Complaint> {
        self.complaints.get_valid().values().cloned().collect()
    }

    /// Returns the sender of each dealing, acknowledgement and completion that this validator awaits.
    fn list_missing_senders(&self, context: &Context) -> MissingSenders {
        if let Some(aggregation) = &self.aggregation {
            return MissingSenders { present: aggregation.list_missing_senders(context), absent: Vec::new() };
        }
        let CeremonyParameters { dealers, receivers, .. } = &*self.parameters;
        // While this dealer gathers acknowledgements, so do the others.
        let needs_completions = self.dealer.as_ref().is_some_and(|dealer| !dealer.is_gathering())
            && self.selection.count_usable() < dealers.get_quorum();
        let silent_dealers = self.board.items.iterate_announcements().filter(|(dealer, known)| {
            (known.dealing.is_none() && !self.absent.contains(&dealers.get_peer(*dealer)))
                || (needs_completions && (known.completion.is_none() || self.selection.has_failed(*dealer)))
        });
        let silent_receivers = self.dealer.iter().flat_map(Dealer::iterate_missing);
        let senders = silent_dealers.map(|(dealer, _)| dealers.get_peer(dealer));
        let senders = senders.chain(silent_receivers.map(|receiver| receivers.get_peer(receiver)));
        let (absent, present) = senders.partition(|peer| self.absent.contains(peer));
        MissingSenders { present, absent }
    }
}
