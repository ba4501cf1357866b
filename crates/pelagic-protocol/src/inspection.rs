//! Reads epochs and ceremonies from a store, without a running validator.

use std::io;
use std::sync::Arc;

use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{Ceremony, CeremonyError, ComplaintError, Dealing, DealingError};

use crate::bytes::{Bytes, Hash};
use crate::committee::Committee;
use crate::control_log::{LogFile, parse_decision};
use crate::dealings::read_archive;
use crate::entry::{CeremonyKey, Entry};
use crate::genesis::Schedule;
use crate::identity::PublicIdentity;
use crate::object::{Object, ObjectId, ObjectKind, Sharing};
use crate::report::{CeremonyReport, EpochReport};
use crate::store::Store;
use crate::transcript::Transcript;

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
    #[error("the dealing of dealer {dealer} is invalid: {cause}")]
    InvalidDealing { dealer: u16, cause: DealingError },
    #[error("the dealing of dealer {dealer} is missing or differs from the one in the Close entry")]
    MissingDealing { dealer: u16 },
    #[error("the complaint against dealer {dealer} is invalid: {cause}")]
    InvalidComplaint { dealer: u16, cause: ComplaintError },
    #[error(transparent)]
    Ceremony(#[from] CeremonyError),
    #[error("the dealings yield transcript_root {derived}; expected {root}")]
    RootMismatch { root: Hash, derived: Hash },
}

fn read_entries(
    store: &dyn Store,
    hashes: impl Iterator<Item = Hash>,
) -> io::Result<Vec<(Hash, Arc<Entry>)>> {
    hashes.map(|hash| Ok((hash, Entry::read_required(store, hash)?))).collect()
}

/// Returns the ceremonies of a stored log, in order.
fn read_transcripts(store: &dyn Store, file: &LogFile) -> io::Result<Vec<Transcript>> {
    let mut transcripts: Vec<Transcript> = Vec::new();
    for (hash, entry) in
        read_entries(store, file.decisions.iter().filter_map(parse_decision).map(|(_, _, hash)| hash))?
    {
        if let Some(last) = transcripts.last_mut() {
            last.apply_entry(hash, &entry);
        }
        if let Entry::Open(open) = &*entry {
            transcripts.push(Transcript::new(hash, open));
        }
    }
    Ok(transcripts)
}

fn create_ceremony(store: &dyn Store, transcript: &Transcript) -> Result<Ceremony, TranscriptError> {
    let source = (transcript.source != Hash::ZERO)
        .then(|| Sharing::read_required(store, transcript.source))
        .transpose()?;
    Ok(transcript.create_ceremony(
        &*Committee::read_required(store, transcript.dealers)?,
        source.map(|source| source.public.clone()),
    )?)
}

/// Returns the arithmetic context of the ceremony `key`, if its Open entry is stored.
pub fn load_ceremony(store: &dyn Store, key: CeremonyKey) -> Result<Option<Ceremony>, TranscriptError> {
    let Some(file) = LogFile::read_from(store, key.log)? else { return Ok(None) };
    read_transcripts(store, &file)?
        .iter()
        .find(|transcript| transcript.key == key)
        .map(|transcript| create_ceremony(store, transcript))
        .transpose()
}

/// Returns the committee and ceremonies of `epoch`, if this validator followed that epoch.
pub fn read_epoch_report(
    store: &dyn Store,
    schedule: &Schedule,
    epoch: u64,
) -> io::Result<Option<EpochReport>> {
    let Some(file) = LogFile::read_from(store, epoch.saturating_add(1))? else { return Ok(None) };
    let Some(members) = store.read_blob(&ObjectId::Committee(file.committee).get_blob_name())? else {
        return Ok(None);
    };
    let members: Vec<PublicIdentity> = borsh::from_slice(&members)?;
    let mut transcripts = read_transcripts(store, &file)?;
    if transcripts.iter().all(|transcript| transcript.root != Some(file.sharing)) {
        let origin = read_origin(store, epoch, file.sharing);
        transcripts.splice(
            ..0,
            origin.or_else(
                |error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) },
            )?,
        );
    }
    Ok(Some(EpochReport {
        epoch,
        first_height: schedule.compute_first_height(epoch),
        handoff_height: schedule.compute_handoff_height(epoch),
        committee_root: file.committee,
        members,
        ceremonies: transcripts.iter().map(Transcript::build_report).collect(),
    }))
}

/// Returns the ceremony that produced `root`: usually the last of `preceding_log`, and earlier after a carry-over.
fn read_origin(store: &dyn Store, preceding_log: u64, root: Hash) -> io::Result<Option<Transcript>> {
    let preceding =
        LogFile::read_from(store, preceding_log)?.map(|file| read_transcripts(store, &file)).transpose()?;
    if let Some(transcript) = preceding.into_iter().flatten().find(|transcript| transcript.root == Some(root))
    {
        return Ok(Some(transcript));
    }
    Ok(Transcript::from_entries(
        root,
        &read_entries(store, Sharing::read_required(store, root)?.record.entries.iter().copied())?,
    ))
}

/// Re-verifies the dealings and complaints behind `root`, and derives the sharing from them again.
///
/// Returns the ceremony's report and the group key. Only the last Close's dealings are retained, so complaints
/// against the dealings of an earlier Close are covered by the root but not judged again.
pub fn verify_transcript(
    store: &dyn Store,
    root: Hash,
) -> Result<(CeremonyReport, PublicKey), TranscriptError> {
    let record = &Sharing::read_required(store, root)?.record;
    let archive = read_archive(store, record.ceremony, usize::MAX, |_| true)?
        .ok_or(TranscriptError::NotRetained { root })?;
    let entries = read_entries(store, record.entries.iter().copied())?;
    let transcript = Transcript::from_entries(root, &entries).ok_or(TranscriptError::Incomplete { root })?;
    let ceremony = create_ceremony(store, &transcript)?;
    let encoded: Vec<&[u8]> = archive.iter().map(|(_, dealing)| dealing.as_slice()).collect();
    // Only dealings whose hashes `root` commits to are used, so batch weights derived from it are unpredictable.
    let results = ceremony.verify_dealings(&encoded, &mut RandomGenerator::from_seed(root.0));
    let dealings = archive.iter().zip(results).map(|((dealer, _), result)| {
        result.map_err(|cause| TranscriptError::InvalidDealing { dealer: *dealer, cause })
    });
    let dealings: Vec<Dealing> = dealings.collect::<Result<_, _>>()?;
    let find_dealing = |(dealer, hash): &(u16, Hash)| {
        dealings
            .iter()
            .find(|dealing| (dealing.get_dealer(), dealing.get_hash()) == (*dealer, hash.0))
            .ok_or(TranscriptError::MissingDealing { dealer: *dealer })
    };
    transcript.dealings.iter().try_for_each(|listed| find_dealing(listed).map(drop))?;
    let complaints = entries.iter().flat_map(|(_, entry)| {
        if let Entry::Qualify(complaints) = &**entry { complaints.as_slice() } else { &[] }
    });
    for complaint in complaints.filter(|complaint| transcript.find_dealing(complaint.dealer).is_some()) {
        let (dealer, dealing) =
            (complaint.dealer, find_dealing(&(complaint.dealer, Bytes(complaint.dealing_hash)))?);
        ceremony
            .verify_complaint(complaint, dealing)
            .map_err(|cause| TranscriptError::InvalidComplaint { dealer, cause })?;
    }
    let sharing = transcript.derive_sharing(
        &ceremony,
        &transcript.iterate_selected().map(find_dealing).collect::<Result<Vec<_>, _>>()?,
    )?;
    let group_key = sharing.public.get_group_key();
    let derived = Hash::from_object_id(Object::Sharing(Arc::new(sharing)).encode().0);
    if derived == root {
        Ok((transcript.build_report(), group_key))
    } else {
        Err(TranscriptError::RootMismatch { root, derived })
    }
}
