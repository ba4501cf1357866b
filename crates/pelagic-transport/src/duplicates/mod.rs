//! Finds a second process with one identity, which would vote twice and replace the first one's share.
//!
//! A process checks its own listed address ([`own_check`]). If the two cannot reach each other, their peers keep the
//! connected one, and pass proofs between them ([`arbitration`]).

pub(crate) mod arbitration;
mod own_check;

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use pelagic_types::identifiers::PeerId;
use prometheus_client::metrics::counter::Counter;
use subtle::ConstantTimeEq;
use tokio::time::Instant;

pub use self::own_check::wait_for_duplicate;
use crate::session::handshake::Credentials;

const PROOF_DOMAIN: &[u8] = b"PELAGIC-DUPLICATE-V1";

/// Shows the process `subject` that another one with its transport key has run since its start. Each `instance_id` is
/// random, so no earlier process has made the proof, and no peer can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DuplicateProof {
    pub(crate) subject: u64,
    /// Of the prover.
    uptime_ms: u64,
    tag: [u8; 32],
}

/// The last sign of another process with this identity.
#[derive(Clone, Copy, Debug)]
pub struct DuplicateReport {
    /// When it arrived.
    pub received_at: Instant,
    /// The peer that is connected to both processes, or `None` if the other one has connected here.
    pub peer: Option<PeerId>,
    /// Whether the other process is proved to have started first. That holds for at most one of two.
    pub is_older: bool,
}

/// Makes and checks this process's proofs.
pub(crate) struct DuplicateDetector {
    credentials: Arc<Credentials>,
    started_at: Instant,
    last_report: Mutex<Option<DuplicateReport>>,
    report_count: Counter,
}

impl DuplicateDetector {
    pub(crate) fn new(credentials: Arc<Credentials>, report_count: Counter) -> Self {
        Self { credentials, started_at: Instant::now(), last_report: Mutex::default(), report_count }
    }

    /// Returns the proof for the process `subject`, unless that is this one.
    pub(crate) fn create_proof(&self, subject: u64) -> Option<DuplicateProof> {
        let uptime_ms = self.started_at.elapsed().as_millis() as u64;
        (subject != self.credentials.instance_id).then(|| DuplicateProof {
            subject,
            uptime_ms,
            tag: self.compute_tag(subject, uptime_ms),
        })
    }

    /// Records `proof`, which `peer` has passed on, if it is valid for this process.
    pub(crate) fn handle_proof(
        &self,
        peer: PeerId,
        DuplicateProof { subject, uptime_ms, tag }: DuplicateProof,
    ) {
        if subject == self.credentials.instance_id && self.compute_tag(subject, uptime_ms).ct_eq(&tag).into()
        {
            self.record_report(Some(peer), Duration::from_millis(uptime_ms) > self.started_at.elapsed());
        }
    }

    pub(crate) fn record_report(&self, peer: Option<PeerId>, is_older: bool) {
        self.report_count.inc();
        *self.last_report.lock() = Some(DuplicateReport { received_at: Instant::now(), peer, is_older });
    }

    pub(crate) fn get_last_report(&self) -> Option<DuplicateReport> {
        *self.last_report.lock()
    }

    fn compute_tag(&self, subject: u64, uptime_ms: u64) -> [u8; 32] {
        let Credentials { key_pair, genesis_hash, .. } = &*self.credentials;
        let hmac = key_pair.create_hmac(PROOF_DOMAIN).chain(genesis_hash);
        hmac.chain(subject.to_be_bytes()).chain(uptime_ms.to_be_bytes()).finalize()
    }
}
