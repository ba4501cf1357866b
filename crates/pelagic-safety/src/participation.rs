//! Derives the participation report of an epoch from the tallies that a proposer has supplied (S19).

use pelagic_certificate::{CertificateBody, ParticipationBody};
use pelagic_segment::Manifest;
use pelagic_types::committee::Committee;
use pelagic_types::genesis::Genesis;
use pelagic_types::tally::TallySet;

/// A report whose scores are the medians of at least `2f + 1` tallies, which members of its epoch have signed.
pub struct CheckedParticipation {
    body: ParticipationBody,
    /// The ascending indices of those members.
    witnesses: Vec<u16>,
}

impl CheckedParticipation {
    /// Returns the report that the `encoded` tallies yield, if all are valid. `manifest` must end the epoch of the stored
    /// final certificate `body`, which must name `committee`.
    pub fn verify_tallies(
        genesis: &Genesis,
        manifest: &Manifest,
        (body, committee): (&CertificateBody, &Committee),
        encoded: &[u8],
    ) -> Option<Self> {
        let tallies = TallySet::decode(encoded, committee.get_size())?;
        let is_valid = body.committee_root == committee.get_root().0
            && *manifest.get_heights().end() == genesis.schedule.compute_handoff_height(body.epoch)
            && (tallies.0.iter()).all(|(witness, tally)| {
                tally.verify_signature(&genesis.hash, body.epoch, committee, *witness)
            });
        let manifest_digest = manifest.compute_digest(&genesis.chain_id);
        let body = is_valid.then(|| tallies.build_report(body.epoch, committee, manifest_digest))??;
        Some(Self { body, witnesses: tallies.0.into_keys().collect() })
    }

    pub fn get_body(&self) -> &ParticipationBody {
        &self.body
    }

    /// Returns whether the tally of member `witness` is among those that yield the report.
    pub fn has_witness(&self, witness: u16) -> bool {
        self.witnesses.binary_search(&witness).is_ok()
    }
}
