//! The results of the ceremonies' background jobs.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{Complaint, Dealing, RepairQuery};
use pelagic_safety::{
    Acknowledgement, CheckedCompletion, CheckedPart, DamagedCompletions, RepairReceiver, StoredSecret,
    VerifiedRegistration,
};
use pelagic_types::bytes::Hash;
use pelagic_types::completion::CeremonyParameters;
use pelagic_types::identifiers::{CeremonyId, LogPosition, PeerId};
use pelagic_types::message::CeremonyMessage;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::store::Store;

use super::aggregation::AggregationResult;
use super::bundles::SweptBundles;
use crate::context::Context;
use crate::job::{JobQueue, JobResult};

#[allow(clippy::large_enum_variant, reason = "`JobOutput` boxes it")]
pub(crate) enum CeremonyResult {
    /// Each owner with its registration for this position, if that is valid.
    RegistrationsVerified(LogPosition, Vec<(PeerId, Option<VerifiedRegistration>)>),
    Prepared(Arc<CeremonyParameters>),
    /// The parameters of the newest sharing's ceremony and its stored complaints, if its archive is missing.
    ArchiveChecked(Option<(Arc<CeremonyParameters>, Vec<Complaint>)>),
    Session(CeremonyId, SessionResult),
    /// `secrets` is empty if the share cannot be derived.
    ShareRecovered {
        root: Hash,
        secrets: Vec<StoredSecret>,
    },
    /// The next round of the request of `receiver`.
    RepairQueries {
        receiver: Box<RepairReceiver>,
        queries: BTreeMap<u16, RepairQuery>,
    },
    /// The helpers that have spoiled the repair of `root`.
    RepairOffenders {
        root: Hash,
        offenders: Vec<u16>,
    },
    /// Each peer with the answer to its query, if that is valid.
    RepairsAnswered(Vec<(PeerId, Option<CeremonyMessage>)>),
    BundlesSwept(SweptBundles),
}

pub(crate) enum SessionResult {
    /// The dealing, and its completion if an earlier process has stored one.
    Dealt(Arc<Dealing>, Option<CheckedCompletion>),
    /// The completion, or the receivers whose acknowledgements are invalid.
    Completed(Result<CheckedCompletion, Vec<u16>>),
    SubSharesChecked(Vec<Acknowledgement>, Vec<Complaint>),
    DealingsVerified(Vec<(Hash, Option<Arc<Dealing>>)>),
    /// Each hash with the completion, if that is valid.
    CompletionsVerified(Vec<(Hash, Option<CheckedCompletion>)>),
    PartsChecked(Vec<Result<CheckedPart, DamagedCompletions>>),
    /// `None` if the aggregated check has failed.
    Aggregated(Option<AggregationResult>),
    ComplaintsVerified {
        valid: Vec<Complaint>,
        false_accusers: BTreeMap<PeerId, Misbehavior>,
    },
}

impl JobResult for CeremonyResult {}

/// Runs `task`, the arithmetic of a ceremony with these `parameters`, in the background.
pub(super) fn spawn_session_job(
    context: &mut Context,
    parameters: &Arc<CeremonyParameters>,
    task: impl FnOnce(&CeremonyParameters, &mut RandomGenerator) -> SessionResult + Send + 'static,
) {
    spawn_session_job_with_store(context, parameters, |parameters, _, rng| Ok(task(parameters, rng)));
}

/// Like [`spawn_session_job`], for a `task` that reads or writes blobs.
pub(super) fn spawn_session_job_with_store(
    context: &mut Context,
    parameters: &Arc<CeremonyParameters>,
    task: impl FnOnce(&CeremonyParameters, &dyn Store, &mut RandomGenerator) -> io::Result<SessionResult>
    + Send
    + 'static,
) {
    let (parameters, mut rng) = (parameters.clone(), context.get_rng().fork());
    context.spawn_job(JobQueue::Arithmetic, move |store| {
        Ok(CeremonyResult::Session(parameters.get_id(), task(&parameters, store, &mut rng)?))
    });
}
