//! What an endorser checks and stores before it signs a log entry (R3). P7 rests on this.

use std::io;
use std::sync::Arc;

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{Ceremony, Complaint, Dealing, Registration};
use pelagic_membership::{check_roster, select_fallback_key};
use pelagic_types::aggregate::Aggregate;
use pelagic_types::bundle_part::PART_COUNT;
use pelagic_types::bytes::{Bytes, Hash, encode_value};
use pelagic_types::committee::Committee;
use pelagic_types::completion::CeremonyParameters;
use pelagic_types::derived_sharing::DerivedSharing;
use pelagic_types::endorsement_file::EndorsementFile;
use pelagic_types::entry::{
    CompleteDealing, Entry, KeyRegistration, Open, OpenHeader, OpenVersion, ReceiverKey,
};
use pelagic_types::genesis::Genesis;
use pelagic_types::identifiers::LogPosition;
use pelagic_types::identity::PublicKeys;
use pelagic_types::object::{EncodedObject, ObjectId};
use pelagic_types::report::CeremonyKind;
use pelagic_types::sharing_with_open::SharingWithOpen;
use pelagic_types::store::Store;

use super::completions::{CheckedCompletion, Exemption};
use super::parts::{CheckedPart, PartEvidence, visit_completions};
use crate::finality::Epochs;

/// A registration whose signature and proof of possession are valid.
#[derive(Clone, PartialEq, Eq)]
pub struct VerifiedRegistration {
    owner: PublicKeys,
    position: LogPosition,
    registration: KeyRegistration,
}

/// The objects that the header of an Open names.
#[derive(Clone)]
pub struct OpenInputs {
    pub dealers: Arc<Committee>,
    pub receivers: Arc<Committee>,
    /// `None` at genesis.
    pub source: Option<SharingWithOpen>,
}

/// A valid entry that is durable, with all that its endorsers must keep.
pub struct CheckedEntry {
    hash: Hash,
    /// The header of this Open, or of the one whose ceremony this Activate ends.
    header: OpenHeader,
    is_activation: bool,
}

impl VerifiedRegistration {
    /// Checks each registration for `position`, whose owner is that member of `receivers`.
    pub fn verify_registrations(
        genesis_hash: &Hash,
        position: LogPosition,
        receivers: &Committee,
        registrations: Vec<(u16, KeyRegistration)>,
        rng: &mut RandomGenerator,
    ) -> Vec<Option<Self>> {
        let items = registrations.iter().map(|(index, KeyRegistration { needs_share, proof })| {
            let context = KeyRegistration::compute_context(
                genesis_hash,
                &receivers.get_peer(*index),
                position,
                *needs_share,
            );
            (context, proof, &receivers.get_authentication_keys()[usize::from(*index)])
        });
        let verdicts = Registration::verify_registrations(&items.collect::<Vec<_>>(), rng);
        let results = registrations.into_iter().zip(verdicts).map(|((index, registration), is_valid)| {
            let owner = receivers.get_members()[usize::from(index)].get_keys();
            is_valid.then_some(Self { owner, position, registration })
        });
        results.collect()
    }

    pub fn get_registration(&self) -> &KeyRegistration {
        &self.registration
    }
}

impl OpenInputs {
    /// Returns whether `header` names these objects, and its receivers may succeed the dealers.
    fn matches_header(&self, genesis: &Genesis, header: &OpenHeader) -> bool {
        let is_successor = match (header.kind, &self.source) {
            (CeremonyKind::Handoff, Some(_)) => check_roster(genesis, &self.dealers, &self.receivers).is_ok(),
            (CeremonyKind::Refresh, Some(_)) | (CeremonyKind::Genesis, None) => {
                header.receivers == header.dealers
            }
            _ => false,
        };
        is_successor
            && header.dealers == self.dealers.get_root()
            && header.receivers == self.receivers.get_root()
            && header.source == self.source.as_ref().map_or(Hash::ZERO, SharingWithOpen::get_root)
            && header.version == OpenVersion::V3
    }
}

impl CheckedEntry {
    /// Checks that `open` names for each receiver a key which that receiver keeps, and `q` fresh ones. `known` has,
    /// by receiver, the registration that is already verified.
    pub fn check_open(
        store: &dyn Store,
        genesis: &Genesis,
        open: Open,
        inputs: &OpenInputs,
        known: &[Option<VerifiedRegistration>],
        rng: &mut RandomGenerator,
    ) -> io::Result<Option<Self>> {
        let (header, receivers) = (open.header, &inputs.receivers);
        if !inputs.matches_header(genesis, &header) || open.keys.len() != receivers.get_members().len() {
            return Ok(None);
        }
        let (mut fresh_count, mut unverified) = (0, Vec::new());
        for ((index, member), key) in (0..).zip(receivers.get_members()).zip(&open.keys) {
            if let ReceiverKey::Fresh(registration) = key {
                fresh_count += 1;
                let expected = VerifiedRegistration {
                    owner: member.get_keys(),
                    position: header.ceremony,
                    registration: registration.clone(),
                };
                if known.get(usize::from(index)).and_then(Option::as_ref) != Some(&expected) {
                    unverified.push((index, expected.registration));
                }
            } else if *key != select_fallback_key(member) {
                return Ok(None);
            }
        }
        let dealer_keys = inputs.dealers.get_authentication_keys().to_vec();
        let is_valid = fresh_count >= receivers.get_quorum()
            && !VerifiedRegistration::verify_registrations(
                &genesis.hash,
                header.ceremony,
                receivers,
                unverified,
                rng,
            )
            .contains(&None)
            && Ceremony::new(
                open.header.get_format(),
                [0; 32],
                dealer_keys,
                &open.list_encryption_keys(),
                None,
            )
            .is_ok();
        if !is_valid {
            return Ok(None);
        }
        EncodedObject::from_committee(receivers).write_to(store)?;
        let entry = Entry::Open(open);
        let hash = entry.compute_hash();
        store.write_blob(&ObjectId::Entry(hash).get_blob_name(), &encode_value(&entry))?;
        Ok(Some(Self { hash, header, is_activation: false }))
    }

    /// Derives the sharing from the `complete` dealings, and stores it with every bundle. `complaints` affect only reports.
    pub fn check_activation(
        store: &dyn Store,
        parameters: &CeremonyParameters,
        complete: &[CheckedCompletion],
        complaints: Vec<Complaint>,
    ) -> io::Result<Option<Self>> {
        let names: Vec<_> = complete.iter().map(CheckedCompletion::get_name).collect();
        let dealings: Vec<_> = complete.iter().map(|checked| checked.dealing.clone()).collect();
        if complete.iter().any(|checked| checked.open_hash != parameters.open_hash) {
            return Ok(None);
        }
        let part = PartEvidence::Checked(CheckedPart::new(store, parameters, complete.to_vec())?);
        Self::derive_activation(store, parameters, names, &dealings, &[part], complaints)
    }

    /// Like [`Self::check_activation`] for a divided ceremony (K12). It stores the bundles of the checked `parts`.
    pub fn check_parts(
        store: &dyn Store,
        parameters: &CeremonyParameters,
        exemption: &Exemption,
        names: Vec<CompleteDealing>,
        dealings: &[Arc<Dealing>],
        parts: &[PartEvidence; PART_COUNT],
        complaints: Vec<Complaint>,
    ) -> io::Result<Option<Self>> {
        let skipped_parts = exemption.list_skipped_parts(parameters);
        let is_verified = |checked: &CheckedCompletion| {
            checked.open_hash == parameters.open_hash && checked.is_proof_verified()
        };
        let is_valid = parts.iter().enumerate().all(|(index, part)| match part {
            PartEvidence::Checked(part) => {
                part.has_names(&parameters.select_part(&names, index))
                    && part.completions.iter().all(is_verified)
            }
            PartEvidence::Claimed(_) => skipped_parts[index],
        });
        if !is_valid {
            return Ok(None);
        }
        Self::derive_activation(store, parameters, names, dealings, parts, complaints)
    }

    /// Stores the sharing of `aggregate`, if `acknowledgements` is every receiver's signature on it (K11).
    pub fn check_aggregate(
        store: &dyn Store,
        parameters: &CeremonyParameters,
        aggregate: &Aggregate,
        acknowledgements: Bytes<48>,
    ) -> io::Result<Option<Self>> {
        let root = aggregate.compute_root(parameters);
        if !root.is_some_and(|root| parameters.verify_aggregate_acknowledgements(root, acknowledgements)) {
            return Ok(None);
        }
        let Some(sharing) = DerivedSharing::from_aggregate(parameters, aggregate) else { return Ok(None) };
        Self::store_activation(store, parameters, &sharing, &[], Vec::new()).map(Some)
    }

    fn derive_activation(
        store: &dyn Store,
        parameters: &CeremonyParameters,
        names: Vec<CompleteDealing>,
        dealings: &[Arc<Dealing>],
        parts: &[PartEvidence],
        complaints: Vec<Complaint>,
    ) -> io::Result<Option<Self>> {
        let held_names = dealings.iter().map(|dealing| (dealing.get_dealer(), dealing.get_hash()));
        let is_valid = names.len() == parameters.dealers.get_quorum()
            && names.is_sorted_by(|left, right| left.dealer < right.dealer)
            && held_names.eq(names.iter().map(|named| (named.dealer, named.dealing_hash.0)));
        let digests = parts.iter().map(|part| match part {
            PartEvidence::Checked(CheckedPart { digests, .. }) | PartEvidence::Claimed(digests) => {
                digests.clone()
            }
        });
        let dealings = Vec::from_iter(dealings.iter().map(Arc::as_ref));
        let sharing =
            is_valid.then(|| DerivedSharing::new(parameters, names, &dealings, digests.collect()).ok());
        sharing
            .flatten()
            .map(|sharing| Self::store_activation(store, parameters, &sharing, parts, complaints))
            .transpose()
    }

    fn store_activation(
        store: &dyn Store,
        parameters: &CeremonyParameters,
        sharing: &DerivedSharing,
        parts: &[PartEvidence],
        complaints: Vec<Complaint>,
    ) -> io::Result<Self> {
        let entry =
            Entry::Activate { activation: sharing.activation, dealers: sharing.list_dealers(), complaints };
        let (hash, root) = (entry.compute_hash(), sharing.activation.transcript_root);
        let checked_parts = parts.iter().filter_map(|part| match part {
            PartEvidence::Checked(part) => Some(part),
            PartEvidence::Claimed(_) => None,
        });
        // A damaged completion would truncate the file, which may replace that of an earlier process's endorsement.
        visit_completions(store, checked_parts.clone().flat_map(|part| &part.completions), |_, _| ())?;
        for copy in 0..count_copies(&parameters.dealers) {
            let objects = checked_parts
                .clone()
                .flat_map(|part| part.encode_bundles(store, parameters))
                .chain([sharing.encode_object(), (ObjectId::Entry(hash), encode_value(&entry))].map(Ok));
            EndorsementFile { ceremony: parameters.get_id(), root, entry: hash, copy }
                .write_to(store, objects)?;
        }
        Ok(Self { hash, header: parameters.open.header, is_activation: true })
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    /// Returns whether the entry was checked against the state at the head of `epochs`.
    pub(super) fn extends_head(&self, epochs: &Epochs) -> bool {
        let head = epochs.get_head();
        let ceremony = if self.is_activation { epochs.get_running_position() } else { Some(head) };
        ceremony == Some(self.header.ceremony)
            && epochs.find_epoch(head.log).is_some_and(|epoch| {
                self.header.dealers == epoch.committee.get_root()
                    && self.header.source == epoch.get_newest_sharing()
            })
    }
}

/// Returns how many copies of a sharing each member of `endorsers` stores. The correct endorsers that remain after a
/// handoff then have two together, so that one corrupt file loses nothing.
pub fn count_copies(endorsers: &Committee) -> usize {
    let correct_count = endorsers.get_quorum() + 1 - endorsers.get_weak_quorum();
    2usize.div_ceil(correct_count - usize::from(endorsers.get_churn_limit()))
}

#[cfg(any(test, feature = "test-support"))]
impl VerifiedRegistration {
    pub fn new_unchecked(owner: PublicKeys, position: LogPosition, registration: KeyRegistration) -> Self {
        Self { owner, position, registration }
    }
}

#[cfg(any(test, feature = "test-support"))]
impl CheckedEntry {
    /// Returns an Open with this `hash` at the head of `epochs`.
    pub fn new_unchecked(hash: Hash, epochs: &Epochs) -> Self {
        let (ceremony, epoch) = (epochs.get_head(), epochs.find_epoch(epochs.get_head().log).unwrap());
        let (dealers, source) = (epoch.committee.get_root(), epoch.get_newest_sharing());
        let header = OpenHeader {
            kind: CeremonyKind::Refresh,
            ceremony,
            dealers,
            receivers: dealers,
            source,
            version: OpenVersion::V3,
        };
        Self { hash, header, is_activation: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn only_four_members_need_a_second_copy() {
        let counts = [4, 5, 6, 7, 11].map(|size| count_copies(&Fixture::new(size).genesis.committee));
        assert_eq!(counts, [2, 1, 1, 1, 1]);
    }
}
