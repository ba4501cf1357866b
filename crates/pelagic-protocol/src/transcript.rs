//! The agreed state of one ceremony: a pure function of its log entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use pelagic_certificate::compute_quorum;
use pelagic_dkg::{Ceremony, CeremonyError, Dealing, PublicSharing};

use crate::bytes::Hash;
use crate::committee::Committee;
use crate::entry::{CeremonyKey, Entry, Open};
use crate::object::{Sharing, SharingRecord};
use crate::report::{CeremonyKind, CeremonyReport, Disqualification, Phase};

#[derive(Clone)]
pub(crate) struct Transcript {
    pub kind: CeremonyKind,
    pub key: CeremonyKey,
    pub dealers: Hash,
    pub receivers: Hash,
    pub source: Hash,
    pub encryption_keys: Arc<[Option<[u8; 48]>]>,
    pub phase: Phase,
    /// From Open to the newest Close or Qualify.
    pub entry_hashes: Vec<Hash>,
    /// The hash of the newest Close, and its dealings.
    pub close: Hash,
    pub dealings: Vec<(u16, Hash)>,
    /// The complainer of each disqualified dealer.
    pub disqualified: BTreeMap<u16, u16>,
    pub root: Option<Hash>,
}

impl Transcript {
    pub fn new(hash: Hash, open: &Open) -> Self {
        Self {
            kind: open.kind,
            key: open.key,
            dealers: open.dealers,
            receivers: open.receivers,
            source: open.source,
            encryption_keys: open
                .registrations
                .iter()
                .map(|registration| Some(registration.as_ref()?.proof.encryption_key))
                .collect(),
            phase: Phase::Deal,
            entry_hashes: vec![hash],
            close: Hash::ZERO,
            dealings: Vec::new(),
            disqualified: BTreeMap::new(),
            root: None,
        }
    }

    /// Rebuilds the transcript of the sharing `root` from its entries.
    pub fn from_entries(root: Hash, entries: &[(Hash, Arc<Entry>)]) -> Option<Self> {
        let ((hash, first), rest) = entries.split_first()?;
        let Entry::Open(open) = &**first else { return None };
        let mut transcript = Self::new(*hash, open);
        rest.iter().for_each(|(hash, entry)| transcript.apply_entry(*hash, entry));
        (transcript.phase == Phase::Derive).then_some(Self {
            phase: Phase::Activated,
            root: Some(root),
            ..transcript
        })
    }

    /// Applies the log entry that follows those applied so far.
    pub fn apply_entry(&mut self, hash: Hash, entry: &Entry) {
        if !self.is_running() {
            return;
        }
        match entry {
            Entry::Open(_) | Entry::CarryOver => self.phase = Phase::Abandoned,
            Entry::Close(dealings) => {
                self.entry_hashes.push(hash);
                (self.close, self.dealings, self.phase) = (hash, dealings.clone(), Phase::Respond);
            }
            Entry::Qualify(complaints) => {
                self.entry_hashes.push(hash);
                self.disqualified
                    .extend(complaints.iter().map(|complaint| (complaint.dealer, complaint.receiver)));
                self.phase = if self.iterate_qualified().count() >= self.get_quorum() {
                    Phase::Derive
                } else {
                    Phase::Deal
                };
            }
            Entry::Activate { transcript_root, .. } => {
                (self.phase, self.root) = (Phase::Activated, Some(*transcript_root))
            }
        }
    }

    pub fn is_running(&self) -> bool {
        self.phase < Phase::Activated
    }

    pub fn get_quorum(&self) -> usize {
        usize::from(compute_quorum(self.encryption_keys.len() as u16))
    }

    pub fn iterate_qualified(&self) -> impl Iterator<Item = &(u16, Hash)> {
        self.dealings.iter().filter(|(dealer, _)| !self.disqualified.contains_key(dealer))
    }

    /// Returns the dealings that the sharing is derived from: every qualified one at genesis, else the first `q`.
    pub fn iterate_selected(&self) -> impl Iterator<Item = &(u16, Hash)> {
        self.iterate_qualified().take(if self.kind == CeremonyKind::Genesis {
            usize::MAX
        } else {
            self.get_quorum()
        })
    }

    /// Returns the hash of the dealing of `dealer` in the newest Close.
    pub fn find_dealing(&self, dealer: u16) -> Option<Hash> {
        self.dealings
            .binary_search_by_key(&dealer, |(dealer, _)| *dealer)
            .ok()
            .map(|position| self.dealings[position].1)
    }

    /// Returns the ceremony's arithmetic context. Its identifier covers the Open entry, whose registrations are
    /// bound to the chain and to this ceremony.
    pub fn create_ceremony(
        &self,
        dealers: &Committee,
        source: Option<Arc<PublicSharing>>,
    ) -> Result<Ceremony, CeremonyError> {
        let id = Hash::compute_tagged("PELAGIC-CEREMONY-V1", &self.entry_hashes[0]);
        Ceremony::new(id.0, dealers.get_authentication_keys().to_vec(), &self.encryption_keys, source)
    }

    /// Derives the public sharing from the `selected` dealings.
    pub fn derive_sharing(
        &self,
        ceremony: &Ceremony,
        selected: &[&Dealing],
    ) -> Result<Sharing, CeremonyError> {
        let public = ceremony.derive_public_sharing(selected)?;
        let record = SharingRecord {
            previous_root: self.source,
            ceremony: self.key,
            entries: self.entry_hashes.clone(),
            public_sharing: public.encode(),
        };
        Ok(Sharing { record, public: Arc::new(public) })
    }

    pub fn build_report(&self) -> CeremonyReport {
        let describe = |(&dealer, &complainer): (&u16, &u16)| Disqualification {
            dealer,
            complainer,
            reason: format!("the sub-share for receiver {complainer} does not match the commitments"),
        };
        CeremonyReport {
            kind: self.kind,
            phase: self.phase,
            receiver_count: self.encryption_keys.iter().flatten().count() as u16,
            dealers: self.dealings.iter().map(|(dealer, _)| *dealer).collect(),
            disqualifications: self.disqualified.iter().map(describe).collect(),
            transcript_root: self.root,
        }
    }
}
