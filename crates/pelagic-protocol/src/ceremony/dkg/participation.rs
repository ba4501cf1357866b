//! The life cycle of the session: it starts when an Open is applied, and lingers after the ceremony's end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::MAX_COMMITTEE_SIZE;
use pelagic_dkg::Complaint;
use pelagic_safety::Signer;
use pelagic_types::committee::Committee;
use pelagic_types::completion::{COMPLETION_PREFIX, CeremonyParameters};
use pelagic_types::entry::OpenHeader;
use pelagic_types::identifiers::{CeremonyId, PeerId};
use pelagic_types::message::{Contribution, MAX_INLINE_COMPLETION_SIZE};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::object::{ObjectId, ObjectKind};
use pelagic_types::sharing::Sharing;

use super::complaints::read_complaints;
use super::jobs::CeremonyResult;
use super::session::Session;
use super::transcript::has_archive;
use super::window::Timestamp;
use crate::ceremony::reconfiguration::{ControlLog, RunningCeremony};
use crate::context::Context;
use crate::job::JobQueue;
use crate::sync::{Downloader, Objects};
use crate::timer::Timer;

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// A job is decoding the keys of the Open.
    Preparing(CeremonyId),
    Running(Box<Session>),
    /// Slower peers may still ask for dealings, and complaints may still arrive.
    Lingering {
        session: Box<Session>,
        until: Duration,
        needs_archive: bool,
        /// Whether an earlier process took part, so that this session only downloads the archive.
        is_resumed: bool,
        /// The complaints that such a process has verified. No peer need hold their dealings, so the archive awaits those for
        /// only half of `ceremony_linger`.
        stored_complaints: Vec<Complaint>,
    },
}

#[derive(Default)]
pub(super) struct Participation {
    retain_transcripts: bool,
    stage: Stage,
    /// Whether an earlier process may have stopped before it stored the archive that `retain_transcripts` requires.
    may_lack_archive: bool,
    /// Whether the completions that the last session or process may have moved to the store are deleted.
    is_store_clean: bool,
    /// The last Open that was due, and since when.
    due_open: Option<(OpenHeader, Timestamp)>,
    /// What each peer has sent for its newest ceremony, until that has a session.
    mailbox: BTreeMap<PeerId, Contribution>,
}

impl Participation {
    pub fn new(retain_transcripts: bool) -> Self {
        Self { retain_transcripts, may_lack_archive: retain_transcripts, ..Self::default() }
    }

    pub fn set_due_open(&mut self, due_open: Option<(OpenHeader, Timestamp)>) {
        self.due_open = due_open.or(self.due_open);
    }

    pub fn get_session(&mut self) -> Option<&mut Session> {
        match &mut self.stage {
            Stage::Running(session) | Stage::Lingering { session, .. } => Some(session),
            Stage::Idle | Stage::Preparing(_) => None,
        }
    }

    pub fn get_running_session(&mut self) -> Option<&mut Session> {
        if let Stage::Running(session) = &mut self.stage { Some(session) } else { None }
    }

    /// Returns the session, unless it has seen nothing of its ceremony.
    pub fn get_observed_session(&mut self) -> Option<&mut Session> {
        if matches!(self.stage, Stage::Lingering { is_resumed: true, .. }) {
            None
        } else {
            self.get_session()
        }
    }

    pub fn handle_contribution(
        &mut self,
        context: &Context,
        sender: PeerId,
        mut contribution: Contribution,
    ) -> Result<(), Misbehavior> {
        let session = self.get_session().filter(|session| session.get_id() == contribution.ceremony);
        // A message can precede the Open that names its dealers.
        let max_complaint_count =
            session.as_ref().map_or(MAX_COMMITTEE_SIZE, |session| session.count_dealers()).into();
        Misbehavior::check_count("complaints", contribution.complaints.len(), max_complaint_count)?;
        let inline_size = contribution.encoded_completion.as_ref().map_or(0, Vec::len);
        Misbehavior::check_count("encoded_completion", inline_size, MAX_INLINE_COMPLETION_SIZE)?;
        if let Some(session) = session {
            return session.handle_contribution(context, sender, contribution);
        }
        if let Some(earlier) =
            self.mailbox.remove(&sender).filter(|earlier| earlier.ceremony == contribution.ceremony)
        {
            contribution.dealing = contribution.dealing.or(earlier.dealing);
            if contribution.completion.is_none() {
                contribution.completion = earlier.completion;
                contribution.completion_size = earlier.completion_size;
                contribution.encoded_completion = earlier.encoded_completion;
            }
            contribution.acknowledgement = contribution.acknowledgement.or(earlier.acknowledgement);
            contribution.aggregation =
                contribution.aggregation.zip(earlier.aggregation).map(|(mut step, earlier)| {
                    step.merge_earlier(&earlier);
                    step
                });
            contribution.complaints.extend(earlier.complaints);
            contribution.complaints.truncate(max_complaint_count);
        }
        self.mailbox.insert(sender, contribution);
        Ok(())
    }

    pub fn handle_prepared(
        &mut self,
        context: &mut Context,
        signer: &Signer,
        parameters: Arc<CeremonyParameters>,
    ) {
        if let Stage::Preparing(ceremony) = self.stage
            && ceremony == parameters.get_id()
        {
            let dealer_count = parameters.dealers.get_size().into();
            let due_open = self.due_open.filter(|(header, _)| *header == parameters.open.header);
            self.stage = Stage::Running(Box::new(Session::new(
                context,
                parameters,
                signer.create_exemption(),
                self.retain_transcripts,
                due_open.map(|(_, time)| time),
            )));
            for (sender, mut contribution) in std::mem::take(&mut self.mailbox) {
                if contribution.ceremony == ceremony {
                    contribution.complaints.truncate(dealer_count);
                }
                if context.admitted_peers.binary_search(&sender).is_ok()
                    && let Err(misbehavior) = self.handle_contribution(context, sender, contribution)
                {
                    context.report_misbehavior(sender, misbehavior);
                }
            }
        }
    }

    /// Lets a session of the ended ceremony with these `parameters` download its archive, while the peers' sessions linger.
    pub fn handle_missing_archive(
        &mut self,
        context: &Context,
        signer: &Signer,
        parameters: Arc<CeremonyParameters>,
        stored_complaints: Vec<Complaint>,
    ) {
        if let Stage::Idle = self.stage {
            self.stage = Stage::Lingering {
                session: Box::new(Session::new(context, parameters, signer.create_exemption(), true, None)),
                until: context.now + context.config.ceremony_linger,
                needs_archive: true,
                is_resumed: true,
                stored_complaints,
            };
        }
    }

    pub fn advance_stage(&mut self, context: &mut Context, log: &ControlLog, objects: &mut Objects) {
        let running = log.get_running();
        let is_running = |ceremony| running.is_some_and(|running| running.open.header.ceremony == ceremony);
        let had_session = self.get_session().is_some();
        self.stage = match (std::mem::take(&mut self.stage), running) {
            (Stage::Preparing(ceremony), _) if is_running(ceremony) => Stage::Preparing(ceremony),
            (Stage::Running(session), _) if is_running(session.get_id()) => Stage::Running(session),
            (_, Some(running)) => {
                prepare_session(context, log, objects, running).map_or(Stage::Idle, Stage::Preparing)
            }
            (Stage::Running(session), None) => Stage::Lingering {
                needs_archive: session.has_archive(),
                session,
                until: context.now + context.config.ceremony_linger,
                is_resumed: false,
                stored_complaints: Vec::new(),
            },
            (Stage::Lingering { until, .. }, None) if context.now >= until => Stage::Idle,
            (Stage::Preparing(_), None) => Stage::Idle,
            (stage, None) => stage,
        };
        self.may_lack_archive =
            self.may_lack_archive && !had_session && check_archive(context, log, objects).is_none();
        self.is_store_clean &= !had_session;
        // The job follows those of the last session, and precedes those of the next.
        if context.get_certifying_committee().get_size() >= context.config.min_divided_committee_size
            && self.get_session().is_none()
            && !std::mem::replace(&mut self.is_store_clean, true)
        {
            context.spawn_job(JobQueue::Arithmetic, |store| {
                store.list_blobs(COMPLETION_PREFIX)?.iter().try_for_each(|name| store.delete_blob(name))
            });
        }
    }

    /// K6: lets the session of an ended ceremony linger anew. Returns whether there is one.
    pub fn extend_linger(&mut self, context: &Context) -> bool {
        let Stage::Lingering { until, .. } = &mut self.stage else { return false };
        *until = context.now + context.config.ceremony_linger;
        true
    }

    /// Starts the session's downloads and jobs that are due.
    pub fn finish_pass(
        &mut self,
        context: &mut Context,
        log: &ControlLog,
        objects: &Objects,
        downloader: &mut Downloader,
    ) {
        if let Stage::Lingering {
            session, needs_archive: needs_archive @ true, until, stored_complaints, ..
        } = &mut self.stage
            && let Some(sharing) =
                objects.find_object::<Sharing>(log.get_current_epoch().get_newest_sharing())
            && sharing.ceremony == session.get_id()
            && let Some(transcript) = sharing.get_transcript()
        {
            if !stored_complaints.is_empty()
                && context.poll_deadline(Timer::Control, *until - context.config.ceremony_linger / 2)
            {
                stored_complaints.clear();
            }
            *needs_archive =
                !session.archive_dealings(context, downloader, &transcript.dealings, stored_complaints);
        }
        if let Some(session) = self.get_session() {
            session.finish_pass(context, downloader);
        }
    }
}

/// Starts the job that builds the parameters of `running`, if this validator takes part and has the source sharing.
fn prepare_session(
    context: &mut Context,
    log: &ControlLog,
    objects: &mut Objects,
    running: &RunningCeremony,
) -> Option<CeremonyId> {
    let (dealers, receivers) = (log.get_current_epoch().committee.clone(), running.receivers.clone());
    dealers.find_member(&context.own_keys).or(receivers.find_member(&context.own_keys))?;
    let source = match running.open.header.get_source() {
        Some(root) => Some(objects.request_object::<Sharing>(context, root, None)?.public.clone()),
        None => None,
    };
    let (open, genesis_hash) = (running.open.clone(), context.genesis.hash);
    context.spawn_job(JobQueue::Arithmetic, move |_| {
        let parameters = CeremonyParameters::new(genesis_hash, open, dealers, receivers, source);
        Ok(CeremonyResult::Prepared(Arc::new(
            parameters.expect("the endorsers verified the keys of the Open"),
        )))
    });
    Some(running.open.header.ceremony)
}

/// Starts the job that looks for the archive of the newest sharing, once the inputs of its ceremony are loaded.
fn check_archive(context: &mut Context, log: &ControlLog, objects: &mut Objects) -> Option<()> {
    let epoch = log.get_current_epoch();
    let sharing = objects.request_sharing(context, *epoch.get_live_sharings().last()?)?;
    let (open, receivers) = (sharing.get_open()?.clone(), epoch.committee.clone());
    let mut request_input = |id| objects.request_in_background(context, id);
    let dealers = Committee::extract(&request_input(ObjectId::Committee(open.header.dealers))?)?;
    let source = match open.header.get_source() {
        Some(root) => Some(Sharing::extract(&request_input(ObjectId::Sharing(root))?)?.public.clone()),
        None => None,
    };
    let genesis_hash = context.genesis.hash;
    let has_taken_part = dealers.find_member(&context.own_keys).or(epoch.own_index).is_some();
    context.spawn_job(JobQueue::Arithmetic, move |store| {
        let is_missing = has_taken_part && !has_archive(store, open.header.ceremony)?;
        let complaints = read_complaints(store, open.header.ceremony)?;
        let build_parameters =
            || CeremonyParameters::new(genesis_hash, open, dealers, receivers, source).ok();
        let parameters = is_missing.then(build_parameters).flatten().map(Arc::new);
        Ok(CeremonyResult::ArchiveChecked(parameters.zip(Some(complaints))))
    });
    Some(())
}
