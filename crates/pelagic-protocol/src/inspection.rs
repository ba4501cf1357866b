//! Reads epochs and ceremonies from a store, without a running validator.

use std::io;
use std::sync::Arc;

use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{Ceremony, CeremonyError, Complaint, ComplaintError, Dealing, DealingError, PublicSharing};
use pelagic_types::aggregate::Aggregate;
use pelagic_types::bytes::{Bytes, Hash, encode_value};
use pelagic_types::committee::Committee;
use pelagic_types::completion::{CeremonyParameters, Completion};
use pelagic_types::derived_sharing::{DerivedSharing, compute_bundle_digests};
use pelagic_types::entry::{
    Activation, CompleteDealing, Entry, LegacyEntry, Open, OpenHeader, ReceiverKey, compute_ceremony_hash,
};
use pelagic_types::genesis::Schedule;
use pelagic_types::identifiers::{CeremonyId, ControlLogId};
use pelagic_types::log_file::LogFile;
use pelagic_types::object::{EncodedObject, ObjectId, ObjectKind, Origin};
use pelagic_types::report::{CeremonyKind, CeremonyReport, EpochReport};
use pelagic_types::sharing::{Sharing, VersionedTranscript};
use pelagic_types::sharing_with_open::SharingWithOpen;
use pelagic_types::store::{Store, read_stored_certificate, tolerate_error};

use crate::ceremony::dkg::{read_archive, read_complaints};
use crate::ceremony::reconfiguration::lacks_seal;
use crate::monitoring::Reports;

/// Why a transcript does not verify.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TranscriptError {
    #[error("the transcript is not readable from this data directory: {0}")]
    Storage(#[from] io::Error),
    #[error(
        "this data directory does not retain the dealings of transcript_root {root}; use member 0, or set retain_transcripts"
    )]
    NotRetained { root: Hash },
    #[error("the entries of transcript_root {root} do not form a completed ceremony")]
    Incomplete { root: Hash },
    #[error("dealing number {index} of the transcript is invalid: {cause}")]
    InvalidDealing { index: usize, cause: DealingError },
    #[error("the dealing of dealer {dealer} is missing or differs from the one in the Close entry")]
    MissingDealing { dealer: u16 },
    #[error("the acknowledgements and encryptions of dealer {dealer} do not cover every receiver")]
    InvalidCompletion { dealer: u16 },
    #[error("the complaint against dealer {dealer} is invalid: {cause}")]
    InvalidComplaint { dealer: u16, cause: ComplaintError },
    #[error(transparent)]
    Ceremony(#[from] CeremonyError),
    #[error("the dealings do not yield the sharing of transcript_root {root}")]
    RootMismatch { root: Hash },
}

/// What a roster builder needs to know about a sealed epoch. It is the same on every validator.
pub struct SealedIdentities {
    /// The members.
    pub committee: Arc<Committee>,
    /// The members that registered no key in the committee's handoff or genesis, ascending.
    pub absent_indices: Vec<u16>,
}

/// The data directory may be another validator's, so all points are checked.
fn read_object<T: ObjectKind>(store: &dyn Store, hash: Hash) -> io::Result<Arc<T>> {
    T::read_from(store, hash, Origin::Foreign)
}

fn read_log_entries(store: &dyn Store, file: &LogFile) -> io::Result<Vec<Arc<Entry>>> {
    let decisions = file.decisions.iter().filter_map(|decision| decision.get_decision());
    decisions.map(|(_, hash)| read_object(store, hash)).collect()
}

/// Returns the entries of the ceremony of the sharing `root`. Its Activate is rebuilt, without the complaints.
fn read_sharing_entries(store: &dyn Store, root: Hash, sharing: &Sharing) -> io::Result<Vec<Arc<Entry>>> {
    let activation =
        Activation { transcript_root: root, group_key: Bytes(sharing.public.get_group_key().to_bytes()) };
    let (hashes, activate) = match &sharing.transcript {
        VersionedTranscript::V1(hashes) => (hashes.clone(), Entry::Legacy(LegacyEntry::Activate(activation))),
        VersionedTranscript::V2(transcript) => {
            let dealers = transcript.dealings.iter().map(|named| named.dealer).collect();
            (vec![transcript.open_hash], Entry::Activate { activation, dealers, complaints: Vec::new() })
        }
    };
    hashes.into_iter().map(|hash| read_object(store, hash)).chain([Ok(Arc::new(activate))]).collect()
}

/// Returns the ceremonies of `entries`, with every complaint that this validator has verified.
fn build_reports(store: &dyn Store, entries: &[Arc<Entry>]) -> io::Result<Vec<CeremonyReport>> {
    build_reports_with(entries, |ceremony| read_complaints(store, ceremony))
}

/// Returns the ceremonies of `entries`, with the further complaints that `list_complaints` returns for each.
fn build_reports_with(
    entries: &[Arc<Entry>],
    list_complaints: impl Fn(CeremonyId) -> io::Result<Vec<Complaint>>,
) -> io::Result<Vec<CeremonyReport>> {
    let mut reports = Reports::default();
    entries.iter().for_each(|entry| drop(reports.apply_entry(entry, None)));
    for header in entries.iter().filter_map(|entry| entry.get_open_header()) {
        reports.add_complaints(header.ceremony, &list_complaints(header.ceremony)?);
    }
    Ok(reports.iterate_reports().map(|(_, report)| report.clone()).collect())
}

fn read_source(store: &dyn Store, header: &OpenHeader) -> io::Result<Option<Arc<PublicSharing>>> {
    let read_public = || Ok(read_object::<Sharing>(store, header.source)?.public.clone());
    (header.kind != CeremonyKind::Genesis).then(read_public).transpose()
}

fn read_parameters(
    store: &dyn Store,
    genesis_hash: Hash,
    open: &Open,
) -> Result<CeremonyParameters, TranscriptError> {
    let (dealers, receivers) =
        (read_object(store, open.header.dealers)?, read_object(store, open.header.receivers)?);
    Ok(CeremonyParameters::new(
        genesis_hash,
        open.clone(),
        dealers,
        receivers,
        read_source(store, &open.header)?,
    )?)
}

/// Returns the parameters of `ceremony`, if its Open is in the stored log.
pub fn load_ceremony(
    store: &dyn Store,
    genesis_hash: Hash,
    ceremony: CeremonyId,
) -> Result<Option<CeremonyParameters>, TranscriptError> {
    let file = LogFile::read_from(store, ceremony.log)?;
    let decision = file.and_then(|file| file.decisions.get(ceremony.index as usize)?.get_decision());
    match decision.map(|(_, hash)| read_object::<Entry>(store, hash)).transpose()?.as_deref() {
        Some(Entry::Open(open)) => read_parameters(store, genesis_hash, open).map(Some),
        _ => Ok(None),
    }
}

/// Follows the refreshes of `log` from the sharing `root`, which a jump may have taken from any certificate, back to the
/// epoch's first sharing or to a missing one.
fn find_first_sharing(store: &dyn Store, log: ControlLogId, mut root: Hash) -> io::Result<Hash> {
    while let Some(sharing) =
        tolerate_error(Sharing::read_from(store, root, Origin::OwnStore), io::ErrorKind::NotFound)?
        && sharing.ceremony.log == log
    {
        root = sharing.previous_root;
    }
    Ok(root)
}

/// Returns the committee and ceremonies of `epoch`, if this validator followed that epoch, its blobs are intact, and its log
/// has every ceremony up to `final_height`.
pub fn read_epoch_report(
    store: &dyn Store,
    schedule: &Schedule,
    epoch: u64,
    final_height: Option<u64>,
) -> io::Result<Option<EpochReport>> {
    let read_ceremonies = |file: &LogFile| {
        let entries = tolerate_error(read_log_entries(store, file), io::ErrorKind::NotFound)?;
        entries.map(|entries| build_reports(store, &entries)).transpose()
    };
    let log = ControlLogId::from_epoch(epoch);
    let Some(file) = LogFile::read_from(store, log)? else { return Ok(None) };
    let members = EncodedObject::read_from(store, ObjectId::Committee(file.committee))?;
    let Some((members, mut ceremonies)) = members.zip(read_ceremonies(&file)?) else { return Ok(None) };
    // The epoch's first sharing usually comes from the preceding log, and from an earlier one after a carry-over.
    let first_root = find_first_sharing(store, log, file.sharing)?;
    let preceding = LogFile::read_from(store, log - 1)?.map(|file| read_ceremonies(&file)).transpose()?;
    let mut origin =
        preceding.flatten().into_iter().flatten().find(|report| report.transcript_root == Some(first_root));
    if origin.is_none() {
        let entries = Sharing::read_from(store, first_root, Origin::OwnStore)
            .and_then(|sharing| read_sharing_entries(store, first_root, &sharing));
        let Some(entries) = tolerate_error(entries, io::ErrorKind::NotFound)? else { return Ok(None) };
        origin = build_reports(store, &entries)?.pop();
    }
    ceremonies.splice(..0, origin);
    // A jump leaves one log without its end, and starts another without its refreshes.
    let is_complete = match final_height {
        Some(height) if height > schedule.compute_handoff_height(epoch) => !lacks_seal(store, &file)?,
        Some(height) if height >= schedule.compute_first_height(epoch) => {
            let root = read_stored_certificate(store, height)?.map(|last| Bytes(last.body.transcript_root));
            root.is_none() || ceremonies.iter().any(|ceremony| ceremony.transcript_root == root)
        }
        _ => true,
    };
    if !is_complete {
        return Ok(None);
    }
    Ok(Some(EpochReport {
        epoch,
        first_height: schedule.compute_first_height(epoch),
        handoff_height: schedule.compute_handoff_height(epoch),
        committee_root: file.committee,
        members: borsh::from_slice(&members.into_bytes())?,
        ceremonies,
    }))
}

/// Returns the identities of `epoch`, if this validator holds them intact.
pub fn read_sealed_identities(store: &dyn Store, epoch: u64) -> io::Result<Option<SealedIdentities>> {
    let Some(file) = LogFile::read_from(store, ControlLogId::from_epoch(epoch))? else { return Ok(None) };
    let mut read_result = Ok(());
    let mut load_object = |id| match EncodedObject::read_from(store, id) {
        Ok(encoded) => encoded?.decode(Origin::OwnStore),
        Err(error) => {
            read_result = Err(error);
            None
        }
    };
    let mut load_identities = || {
        let committee = Committee::extract(&load_object(ObjectId::Committee(file.committee))?)?;
        let mut sharing = SharingWithOpen::load_from(file.sharing, &mut load_object)?;
        while let Some(source) = sharing.find_refresh_source() {
            sharing = SharingWithOpen::load_from(source, &mut load_object)?;
        }
        let keys = (0..).zip(sharing.get_open().into_iter().flat_map(|open| &open.keys));
        let unregistered = keys.filter(|(_, key)| matches!(key, ReceiverKey::Unregistered(_)));
        Some(SealedIdentities { committee, absent_indices: unregistered.map(|(index, _)| index).collect() })
    };
    let identities = load_identities();
    read_result.map(|()| identities)
}

/// Verifies again the dealings, completions and complaints behind `root`, and derives the sharing from them.
/// Returns the ceremony's report, the group key, and how many completions of a divided ceremony the archive lacks (K12).
pub fn verify_transcript(
    store: &dyn Store,
    genesis_hash: Hash,
    root: Hash,
) -> Result<(CeremonyReport, PublicKey, usize), TranscriptError> {
    let sharing = read_object::<Sharing>(store, root)?;
    let entries = read_sharing_entries(store, root, &sharing)?;
    let (complaints, missing_count) = match &*entries[0] {
        Entry::Open(open) => {
            verify_archive(store, root, &sharing, &read_parameters(store, genesis_hash, open)?)?
        }
        // The complaints of version 0.1 are in `entries`, to which `root` commits.
        _ => verify_archive_v1(store, root, &sharing, &entries).map(|()| (Vec::new(), 0))?,
    };
    let report = build_reports_with(&entries, |_| Ok(complaints.clone()))?
        .pop()
        .ok_or(TranscriptError::Incomplete { root })?;
    Ok((report, sharing.public.get_group_key(), missing_count))
}

fn verify_dealings<'a>(
    ceremony: &Ceremony,
    encodings: impl Iterator<Item = &'a Vec<u8>>,
    rng: &mut RandomGenerator,
) -> Result<Vec<Dealing>, TranscriptError> {
    let verdicts =
        ceremony.verify_dealings(&encodings.map(Vec::as_slice).collect::<Vec<_>>(), rng).into_iter();
    verdicts
        .enumerate()
        .map(|(index, verdict)| verdict.map_err(|cause| TranscriptError::InvalidDealing { index, cause }))
        .collect()
}

fn verify_complaint(
    ceremony: &Ceremony,
    complaint: &Complaint,
    dealing: &Dealing,
) -> Result<(), TranscriptError> {
    let dealer = complaint.dealer;
    ceremony
        .verify_complaint(complaint, dealing)
        .map_err(|cause| TranscriptError::InvalidComplaint { dealer, cause })
}

/// Returns the verified complaints of the archive, and how many completions it lacks.
fn verify_archive(
    store: &dyn Store,
    root: Hash,
    sharing: &Sharing,
    parameters: &CeremonyParameters,
) -> Result<(Vec<Complaint>, usize), TranscriptError> {
    let transcript = sharing.get_transcript().ok_or(TranscriptError::RootMismatch { root })?;
    let is_divided = transcript.bundle_digests.len() > 1;
    let archive = read_archive(store, parameters.get_id())?.ok_or(TranscriptError::NotRetained { root })?;
    // Batch weights must be unpredictable to whoever wrote the archive.
    let rng = &mut RandomGenerator::from_seed(Hash::compute_tagged("PELAGIC-ARCHIVE-WEIGHTS-V1", &archive).0);
    let (ceremony, (complete, accused)) = (&parameters.ceremony, archive);
    let accused_dealings = verify_dealings(ceremony, accused.iter().map(|(dealing, _)| dealing), rng)?;
    for (dealing, (_, complaint)) in accused_dealings.iter().zip(&accused) {
        verify_complaint(ceremony, complaint, dealing)?;
    }
    let dealings = verify_dealings(ceremony, complete.iter().map(|(dealing, _)| dealing), rng)?;
    if !is_divided && complete.iter().all(|(_, completion)| *completion == Completion::EMPTY) {
        let aggregate = Aggregate::from_dealings(parameters, &Vec::from_iter(&dealings))?;
        let is_match = aggregate.compute_root(parameters) == Some(root);
        return is_match.then(Default::default).ok_or(TranscriptError::RootMismatch { root });
    }
    let (mut names, mut missing_count) = (Vec::new(), 0);
    let mut parts = vec![Some(Vec::new()); transcript.bundle_digests.len()];
    for ((dealing, (_, completion)), named) in dealings.iter().zip(&complete).zip(&transcript.dealings) {
        let dealer = dealing.get_dealer();
        let part = &mut parts[if is_divided { parameters.find_part(dealer) } else { 0 }];
        let completion_hash = if is_divided && *completion == Completion::EMPTY {
            (*part, missing_count) = (None, missing_count + 1);
            named.completion_hash
        } else if parameters.verify_completion(completion, dealing, rng) {
            part.iter_mut().for_each(|completions| completions.push((dealer, completion)));
            Completion::compute_hash(&encode_value(completion))
        } else {
            return Err(TranscriptError::InvalidCompletion { dealer });
        };
        names.push(CompleteDealing { dealer, dealing_hash: Bytes(dealing.get_hash()), completion_hash });
    }
    let digests = parts.into_iter().zip(&transcript.bundle_digests).map(|(part, claimed)| {
        part.map_or_else(|| claimed.clone(), |completions| compute_bundle_digests(parameters, completions))
    });
    let derived = DerivedSharing::new(parameters, names, &Vec::from_iter(&dealings), digests.collect())?;
    let complaints = accused.into_iter().map(|(_, complaint)| complaint).collect();
    (derived.activation.transcript_root == root)
        .then_some((complaints, missing_count))
        .ok_or(TranscriptError::RootMismatch { root })
}

/// Version 0.1 archived the dealings of the last Close, so complaints against earlier ones are not judged again.
fn verify_archive_v1(
    store: &dyn Store,
    root: Hash,
    sharing: &Sharing,
    entries: &[Arc<Entry>],
) -> Result<(), TranscriptError> {
    let close = entries.iter().rev().find_map(|entry| {
        if let Entry::Legacy(LegacyEntry::Close(listed)) = &**entry { Some(listed) } else { None }
    });
    let (Entry::Legacy(LegacyEntry::Open { header, registrations }), Some(listed)) = (&*entries[0], close)
    else {
        return Err(TranscriptError::Incomplete { root });
    };
    let archive = store
        .read_blob(&format!("archive-{}", sharing.ceremony))?
        .ok_or(TranscriptError::NotRetained { root })?;
    let archive: Vec<(u16, Vec<u8>)> = borsh::from_slice(&archive)?;
    let keys: Vec<_> = registrations.iter().map(|key| Some(key.as_ref()?.2.proof.encryption_key)).collect();
    let dealer_keys = read_object::<Committee>(store, header.dealers)?.get_authentication_keys().to_vec();
    let ceremony_hash = compute_ceremony_hash(&entries[0].compute_hash());
    let ceremony =
        Ceremony::new(header.get_format(), ceremony_hash.0, dealer_keys, &keys, read_source(store, header)?)?;
    // Only dealings whose hashes `root` commits to are used, so batch weights derived from it are unpredictable.
    let rng = &mut RandomGenerator::from_seed(root.0);
    let dealings = verify_dealings(&ceremony, archive.iter().map(|(_, dealing)| dealing), rng)?;
    let complaints = entries.iter().flat_map(|entry| {
        if let Entry::Legacy(LegacyEntry::Qualify(complaints)) = &**entry { &complaints[..] } else { &[] }
    });
    let mut qualified = Vec::new();
    for &(dealer, hash) in listed {
        let dealing =
            dealings.iter().find(|dealing| (dealing.get_dealer(), dealing.get_hash()) == (dealer, hash.0));
        let dealing = dealing.ok_or(TranscriptError::MissingDealing { dealer })?;
        match complaints.clone().find(|complaint| complaint.dealer == dealer) {
            Some(complaint) => verify_complaint(&ceremony, complaint, dealing)?,
            None => qualified.push(dealing),
        }
    }
    if header.kind != CeremonyKind::Genesis {
        qualified.truncate(ceremony.get_threshold());
    }
    (ceremony.derive_public_sharing(&qualified)? == *sharing.public)
        .then_some(())
        .ok_or(TranscriptError::RootMismatch { root })
}
