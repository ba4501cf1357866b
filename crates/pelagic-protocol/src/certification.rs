//! The store step: takes in certificates, acknowledges them, and finalizes heights.
//!
//! # Invariants
//! - C1: an acknowledgement leaves only when its certificate and the epoch's lower heights are durable.
//! - C2: no height of an epoch is acknowledged before the receipts of the preceding epoch are durable.

use std::time::Duration;

use pelagic_certificate::{Certificate, FinalCertificate};
use pelagic_crypto::bls::sign_message;

use crate::bytes::{Bytes, Hash, PeerId};
use crate::heights::StoredCertificate;
use crate::io::{Effect, Event};
use crate::message::{Hint, Message, Misbehavior, Partial, ShareStep};
use crate::record::Record;
use crate::statement::Slot;
use crate::validator::Validator;

impl Validator {
    pub(crate) fn handle_certificate(
        &mut self,
        peer: PeerId,
        encoded: &[u8],
        is_retry: bool,
        hint: Option<Hint>,
    ) -> Result<(), Misbehavior> {
        let certificate = Certificate::decode(encoded)?;
        let height = certificate.body.height;
        if certificate.receipt.is_some() {
            return Err(Misbehavior::Inconsistent("unfinalized certificate with a receipt"));
        }
        if let Some(message) = self.heights.build_final_message(height) {
            self.outbox.send_message(Some(peer).filter(|peer| is_retry && *peer != self.own_peer), message);
            return Ok(());
        }
        if !self.heights.is_in_window(height) {
            return Ok(());
        }
        let Some(digest) = self.verify_certificate(peer, &certificate, hint)? else { return Ok(()) };
        let (log, term, is_own) =
            (self.genesis.schedule.compute_log(height), self.terms.term, peer == self.own_peer);
        let should_adopt = is_retry && self.find_collector_rank(log, &self.own_peer).is_some();
        let stored = self.insert_certificate(certificate, digest);
        if (should_adopt || is_own) && stored.broadcast_term.replace(term) != Some(term) && is_retry {
            let message = Message::Certificate { encoded: encoded.to_vec(), is_retry: false, hint: None };
            self.outbox.send_message(self.list_audience(), message);
        }
        Ok(())
    }

    pub(crate) fn handle_final(
        &mut self,
        peer: PeerId,
        encoded: &[u8],
        hint: Option<Hint>,
    ) -> Result<(), Misbehavior> {
        let certificate = Certificate::decode(encoded)?;
        let height = certificate.body.height;
        let is_new = height > self.heights.get_highest_final_height()
            || (self.heights.is_in_window(height) && !self.heights.early_finals.contains_key(&height));
        let receipt =
            certificate.receipt.ok_or(Misbehavior::Inconsistent("final certificate without a receipt"))?;
        if !is_new {
            return Ok(());
        }
        let Some(digest) = self.verify_certificate(peer, &certificate, None)? else { return Ok(()) };
        if peer != self.own_peer
            && !self.verify_group_signature(ShareStep::Store.compute_signed_digest(digest), &receipt, hint)
        {
            return Err(Misbehavior::Inconsistent("invalid receipt"));
        }
        self.history.record_source(peer);
        self.accept_finals(vec![FinalCertificate::from_verified_unchecked(certificate)]);
        Ok(())
    }

    /// Verifies everything but the receipt, and returns the digest; `None` while the group key is unknown.
    pub(crate) fn verify_certificate(
        &mut self,
        peer: PeerId,
        certificate: &Certificate,
        hint: Option<Hint>,
    ) -> Result<Option<Hash>, Misbehavior> {
        let Some(anchor) = &self.anchor else { return Ok(None) };
        certificate.body.validate(anchor)?;
        let digest = Bytes(certificate.body.compute_digest(&self.genesis.chain_id));
        let known = self.heights.find_certificate(certificate.body.height, &digest);
        if peer == self.own_peer
            || known.is_some_and(|known| known.signature == certificate.signature)
            || self.verify_group_signature(digest, &certificate.signature, hint)
        {
            return Ok(Some(digest));
        }
        Err(Misbehavior::Inconsistent("invalid certificate signature"))
    }

    fn verify_group_signature(&mut self, digest: Hash, signature: &[u8; 48], hint: Option<Hint>) -> bool {
        let message = self.hash_digest(digest);
        let Some(anchor) = &self.anchor else { return false };
        anchor.get_group_key().verify_encoded(&message, signature, hint.as_deref())
    }

    /// Journals a verified certificate above the final height, unless it is known.
    pub(crate) fn insert_certificate(
        &mut self,
        certificate: Certificate,
        digest: Hash,
    ) -> &mut StoredCertificate {
        let height = certificate.body.height;
        if self.heights.find_certificate(height, &digest).is_none() {
            if let Some(other) = self.heights.get_first_variant(height) {
                assert_eq!(
                    other.body.block_hash, certificate.body.block_hash,
                    "P1: two blocks are certified at height {height}"
                );
                self.outbox.report_event(Event::Variant { height });
            }
            self.outbox.append_record(&Record::Certificate(certificate.encode()));
            self.reserve_vote(Slot::Block { height: height + 1, parent: Bytes(certificate.body.block_hash) });
            let stored = StoredCertificate { certificate, is_acknowledged: false, broadcast_term: None };
            self.heights.certificates.entry(height).or_default().insert(digest, stored);
            self.heights.record_certificate_time(height, self.now);
            self.terms.record_progress();
            self.collector.recheck_receipts(height);
            self.prune_instances();
        }
        self.heights
            .certificates
            .get_mut(&height)
            .and_then(|variants| variants.get_mut(&digest))
            .expect("`digest` was inserted")
    }

    /// Takes in verified final certificates, in ascending order, and advances the final height as far as they allow.
    pub(crate) fn accept_finals(&mut self, certificates: Vec<FinalCertificate>) {
        let Some(last) = certificates.last() else { return };
        let previous_height = self.heights.final_height;
        if last.body.height > self.heights.highest_final.as_ref().map_or(0, |highest| highest.body.height) {
            self.raise_highest_final(last.clone());
        }
        let mut stored = Vec::new();
        for certificate in certificates {
            let height = certificate.body.height;
            if self.heights.is_in_window(height) {
                if height > self.heights.final_height + 1 {
                    let digest = Bytes(certificate.body.compute_digest(&self.genesis.chain_id));
                    self.insert_certificate(
                        Certificate { receipt: None, ..(*certificate).clone() },
                        digest,
                    )
                    .is_acknowledged = true;
                }
                self.heights.early_finals.insert(height, certificate);
            }
            while let Some(next) = self.heights.early_finals.remove(&(self.heights.final_height + 1)) {
                stored.push(next.clone());
                self.finalize_height(next);
            }
        }
        if !stored.is_empty() {
            self.outbox.push_effect(Effect::StoreHistory(stored));
        }
        if self.heights.final_height != previous_height {
            self.blocks.remove_through(self.heights.final_height);
            self.prune_instances();
            self.publish_height();
        }
        self.schedule_control(Duration::ZERO);
    }

    /// By C2, a final height proves that the receipts of all earlier epochs are safe, so those can be backfilled later.
    fn raise_highest_final(&mut self, certificate: FinalCertificate) {
        let preceding_height = self.genesis.schedule.compute_first_height(certificate.body.epoch) - 1;
        if preceding_height > self.heights.final_height && !self.heights.is_in_window(certificate.body.height)
        {
            self.history.add_missing(self.heights.final_height + 1..=preceding_height);
            self.heights.skip_to(preceding_height);
        }
        self.heights.highest_final = Some(certificate);
    }

    fn finalize_height(&mut self, certificate: FinalCertificate) {
        let (height, log) = (certificate.body.height, certificate.body.epoch + 1);
        let is_journaled = self.heights.certificates.contains_key(&height);
        self.history.needs_sync |=
            !is_journaled || height == self.genesis.schedule.compute_handoff_height(certificate.body.epoch);
        self.terms.record_progress();
        // No collector could have avoided the view change of a fork.
        let is_forked = certificate.body.view > 0 && self.blocks.get_candidates(height).len() > 1;
        if let Some(measurement) = self.heights.push_final(certificate, self.now) {
            if let Some(event) = measurement.event {
                self.outbox.report_event(event);
            }
            if !measurement.has_timed_out {
                self.terms.record_timely_height();
            }
            if (!is_forked || measurement.has_timed_out)
                && self.terms.pace.record_height(measurement.latency, measurement.has_timed_out)
            {
                self.demote_primary(log);
            }
        }
        if self.terms.is_steady() && self.terms.pace.is_round_trip_current() {
            self.postpone_heartbeat();
        }
    }

    /// Acknowledges each certificate that C1 and C2 allow, once.
    pub(crate) fn acknowledge_certificates(&mut self) {
        for (height, digest, root) in self.list_acknowledgeable(|stored| !stored.is_acknowledged) {
            // The certificate's own sharing is the one that a quorum is known to hold.
            if self.send_acknowledgement(height, digest, Some(root), false) {
                self.heights
                    .certificates
                    .get_mut(&height)
                    .and_then(|variants| variants.get_mut(&digest))
                    .expect("`digest` was listed")
                    .is_acknowledged = true;
            }
        }
    }

    /// Resends the first variant of each unfinalized height, and its acknowledgement.
    pub(crate) fn resend_acknowledgements(&mut self, includes_backups: bool) {
        for (height, variants) in &self.heights.certificates {
            let log = self.genesis.schedule.compute_log(*height);
            if let Some(stored) = variants
                .values()
                .next()
                .filter(|_| self.can_sign(log) && !self.heights.early_finals.contains_key(height))
            {
                let message =
                    Message::Certificate { encoded: stored.certificate.encode(), is_retry: true, hint: None };
                self.outbox.send_message(self.list_collectors(log, includes_backups), message);
            }
        }
        let mut first_variants = self.list_acknowledgeable(|_| true);
        first_variants.dedup_by_key(|(height, ..)| *height);
        for (height, digest, _) in first_variants {
            self.send_acknowledgement(height, digest, None, includes_backups);
        }
    }

    /// Returns the height, digest and transcript root of the certificates that may be acknowledged.
    fn list_acknowledgeable(
        &self,
        is_selected: impl Fn(&StoredCertificate) -> bool,
    ) -> Vec<(u64, Hash, Hash)> {
        let schedule = &self.genesis.schedule;
        let epoch = schedule.compute_epoch(self.heights.final_height + 1);
        // The highest final height vouches for the receipts of the epochs before its own.
        let required_from =
            schedule.compute_first_height(schedule.compute_epoch(self.heights.get_highest_final_height()));
        if !self.can_sign(epoch + 1) || self.history.is_missing_from(required_from) {
            return Vec::new();
        }
        let last_height = self.heights.get_certified_height().min(schedule.compute_handoff_height(epoch));
        let variants = self
            .heights
            .certificates
            .range(..=last_height)
            .filter(|(height, _)| !self.heights.early_finals.contains_key(height));
        variants
            .flat_map(|(height, variants)| {
                variants.iter().map(move |(digest, stored)| (*height, *digest, stored))
            })
            .filter(|(_, _, stored)| is_selected(stored))
            .map(|(height, digest, stored)| (height, digest, Bytes(stored.certificate.body.transcript_root)))
            .collect()
    }

    /// Signs the receipt digest with the `preferred` sharing, or else the newest one held. Returns whether it could.
    fn send_acknowledgement(
        &mut self,
        height: u64,
        digest: Hash,
        preferred: Option<Hash>,
        includes_backups: bool,
    ) -> bool {
        let log = self.genesis.schedule.compute_log(height);
        let sharings = &self.epochs[&log].sharings;
        let mut choices = preferred
            .filter(|root| sharings.contains(root))
            .into_iter()
            .chain(sharings.iter().rev().copied());
        let Some(sharing) = choices.find(|root| self.secrets.has_share(root)) else { return false };
        if std::mem::take(&mut self.history.needs_sync) {
            self.outbox.require_history_sync();
        }
        self.send_partial(
            self.list_collectors(log, includes_backups || self.terms.is_primary_silent),
            ShareStep::Store,
            height,
            digest,
            sharing,
        );
        true
    }

    /// Signs with the share of `sharing`, which must be held, and sends the partial once the journal is durable.
    pub(crate) fn send_partial(
        &mut self,
        recipients: Vec<PeerId>,
        step: ShareStep,
        height: u64,
        digest: Hash,
        sharing: Hash,
    ) {
        let message = self.hash_digest(step.compute_signed_digest(digest));
        let share = self.secrets.get_share(&sharing).expect("the caller checked that the share is held");
        let signature = Bytes(sign_message(&share.secret, &message).to_uncompressed());
        let partial = Partial { step, height, digest, sharing, signature, share_key: share.public_key };
        self.outbox.send_after_persist(recipients, Message::Partial(partial));
    }
}
