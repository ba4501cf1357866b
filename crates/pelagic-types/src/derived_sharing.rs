//! Derives a sharing and its bundles from complete dealings.

use std::borrow::Borrow;

use pelagic_dkg::{CeremonyError, Dealing, Format, PublicSharing, build_bundle, compute_bundle_digest};

use super::aggregate::Aggregate;
use super::bytes::Bytes;
use super::completion::{CeremonyParameters, Completion};
use super::entry::{Activation, CompleteDealing};
use super::object::ObjectId;
use super::sharing::{SharingRecord, Transcript};

/// A sharing, with what its endorsers store.
pub struct DerivedSharing<'a> {
    pub activation: Activation,
    record: SharingRecord,
    format: Format,
    /// Each dealer with the receivers to which it encrypts, and its encryption.
    encryptions: Vec<(u16, Vec<u16>, &'a [u8])>,
}

fn assemble_bundle(format: Format, receiver: u16, encryptions: &[(u16, Vec<u16>, &[u8])]) -> Vec<u8> {
    build_bundle(
        format,
        receiver,
        encryptions.iter().map(|(dealer, receivers, encoding)| (*dealer, &receivers[..], *encoding)),
    )
}

fn describe_activation(record: &SharingRecord, public: &PublicSharing) -> Activation {
    Activation { transcript_root: record.encode().0, group_key: Bytes(public.get_group_key().to_bytes()) }
}

impl<'a> DerivedSharing<'a> {
    /// Combines the verified `items`, which `names` names and which ascend by dealer (K5).
    pub fn new(
        parameters: &CeremonyParameters,
        names: Vec<CompleteDealing>,
        items: &'a [(impl Borrow<Dealing>, impl Borrow<Completion>)],
    ) -> Result<Self, CeremonyError> {
        let dealings: Vec<&Dealing> = items.iter().map(|(dealing, _)| dealing.borrow()).collect();
        let public = parameters.ceremony.derive_public_sharing(&dealings)?;
        let encryptions = items.iter().map(|(dealing, completion)| {
            let Completion { bitmap, encryption, .. } = completion.borrow();
            (dealing.borrow().get_dealer(), parameters.list_unacknowledged(bitmap), encryption.as_slice())
        });
        let encryptions: Vec<_> = encryptions.filter(|(_, receivers, _)| !receivers.is_empty()).collect();
        let format = parameters.ceremony.get_format();
        let bundle_digests = parameters.iterate_keyed_receivers().filter_map(|receiver| {
            let bundle =
                Some(assemble_bundle(format, receiver, &encryptions)).filter(|bundle| !bundle.is_empty())?;
            Some((receiver, Bytes(compute_bundle_digest(&parameters.ceremony.get_id(), receiver, &bundle))))
        });
        let record = SharingRecord {
            previous_root: parameters.open.header.source,
            ceremony: parameters.get_id(),
            transcript: Transcript {
                open_hash: parameters.open_hash,
                dealings: names,
                bundle_digests: bundle_digests.collect(),
            },
            public_sharing: public.encode(),
        };
        Ok(Self { activation: describe_activation(&record, &public), record, format, encryptions })
    }

    /// Returns the sharing of `aggregate`, if that is a consistent one for this ceremony (K11). It has no bundles.
    pub fn from_aggregate(parameters: &CeremonyParameters, aggregate: &Aggregate) -> Option<Self> {
        let record = aggregate.build_record(parameters)?;
        let public = parameters.ceremony.decode_sharing(&record.public_sharing)?;
        let (activation, format) = (describe_activation(&record, &public), parameters.ceremony.get_format());
        Some(Self { activation, record, format, encryptions: Vec::new() })
    }

    pub fn list_dealers(&self) -> Vec<u16> {
        self.record.transcript.dealings.iter().map(|named| named.dealer).collect()
    }

    /// Returns every bundle and the sharing, each encoded when the iterator reaches it.
    pub fn encode_objects(&self) -> impl Iterator<Item = (ObjectId, Vec<u8>)> {
        let bundles = ObjectId::iterate_bundles(&self.record.transcript)
            .map(|(receiver, id)| (id, assemble_bundle(self.format, receiver, &self.encryptions)));
        let (root, encoded) = self.record.encode();
        bundles.chain([(ObjectId::Sharing(root), encoded)])
    }
}
