//! Derives a sharing and its bundles from complete dealings.

use std::borrow::Borrow;

use pelagic_dkg::{CeremonyError, Dealing, PublicSharing, build_bundle, compute_bundle_digest};

use super::aggregate::Aggregate;
use super::bundle_part::BundleDigests;
use super::bytes::Bytes;
use super::completion::{CeremonyParameters, Completion};
use super::entry::{Activation, CompleteDealing};
use super::object::ObjectId;
use super::sharing::{SharingRecord, Transcript};

/// A sharing, as its endorsers derive it.
pub struct DerivedSharing {
    pub activation: Activation,
    record: SharingRecord,
}

/// Returns each receiver to which the verified `completions` encrypt, with its bundle. They ascend by their dealer.
/// A bundle is assembled when the iterator reaches it.
pub fn assemble_bundles(
    parameters: &CeremonyParameters,
    completions: Vec<(u16, impl Borrow<Completion>)>,
) -> impl Iterator<Item = (u16, Vec<u8>)> {
    let receivers = Vec::from_iter(
        completions.iter().map(|(_, completion)| parameters.list_unacknowledged(&completion.borrow().bitmap)),
    );
    parameters.iterate_keyed_receivers().filter_map(move |receiver| {
        let encryptions = completions.iter().zip(&receivers).map(|((dealer, completion), receivers)| {
            (*dealer, &receivers[..], &completion.borrow().encryption[..])
        });
        let bundle = build_bundle(parameters.ceremony.get_format(), receiver, encryptions);
        (!bundle.is_empty()).then_some((receiver, bundle))
    })
}

/// Returns the digests of [`assemble_bundles`].
pub fn compute_bundle_digests(
    parameters: &CeremonyParameters,
    completions: Vec<(u16, impl Borrow<Completion>)>,
) -> BundleDigests {
    let ceremony_hash = parameters.ceremony.get_id();
    assemble_bundles(parameters, completions)
        .map(|(receiver, bundle)| (receiver, Bytes(compute_bundle_digest(&ceremony_hash, receiver, &bundle))))
        .collect()
}

impl DerivedSharing {
    /// Combines the verified `dealings`, which `names` names and which ascend by dealer (K5).
    pub fn new(
        parameters: &CeremonyParameters,
        names: Vec<CompleteDealing>,
        dealings: &[&Dealing],
        bundle_digests: Vec<BundleDigests>,
    ) -> Result<Self, CeremonyError> {
        let public = parameters.ceremony.derive_public_sharing(dealings)?;
        let record = SharingRecord {
            previous_root: parameters.open.header.source,
            ceremony: parameters.get_id(),
            transcript: Transcript { open_hash: parameters.open_hash, dealings: names, bundle_digests },
            public_sharing: public.encode(),
        };
        Ok(Self::from_record(record, &public))
    }

    /// Returns the sharing of `aggregate`, if that is a consistent one for this ceremony (K11). It has no bundles.
    pub fn from_aggregate(parameters: &CeremonyParameters, aggregate: &Aggregate) -> Option<Self> {
        let record = aggregate.build_record(parameters)?;
        let public = parameters.ceremony.decode_sharing(&record.public_sharing)?;
        Some(Self::from_record(record, &public))
    }

    pub fn list_dealers(&self) -> Vec<u16> {
        self.record.transcript.dealings.iter().map(|named| named.dealer).collect()
    }

    pub fn encode_object(&self) -> (ObjectId, Vec<u8>) {
        let (root, encoded) = self.record.encode();
        (ObjectId::Sharing(root), encoded)
    }

    fn from_record(record: SharingRecord, public: &PublicSharing) -> Self {
        let group_key = Bytes(public.get_group_key().to_bytes());
        Self { activation: Activation { transcript_root: record.encode().0, group_key }, record }
    }
}
