//! Verifies the complaints of one ceremony (K3). No promise depends on their arrival.
//!
//! One valid complaint settles a dealer and one false complaint settles its sender, so the cost is linear in `n`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use pelagic_dkg::Complaint;
use pelagic_types::bytes::encode_value;
use pelagic_types::completion::CeremonyParameters;
use pelagic_types::identifiers::{CeremonyId, PeerId};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::store::{Store, read_intact_blob};

use super::item_store::ItemStore;
use super::jobs::{SessionResult, spawn_session_job};
use crate::context::Context;
use crate::job::JobQueue;

pub(super) struct Complaints {
    parameters: Arc<CeremonyParameters>,
    /// By accused dealer and sender.
    unverified: BTreeMap<u16, BTreeMap<PeerId, Complaint>>,
    valid: BTreeMap<u16, Complaint>,
    invalid_complaint_senders: BTreeSet<PeerId>,
    is_verifying: bool,
}

fn format_blob_name(ceremony: CeremonyId) -> String {
    format!("complaints-{ceremony}")
}

/// Returns the complaints of `ceremony` that this validator has verified, whether or not the log has them.
pub(crate) fn read_complaints(store: &dyn Store, ceremony: CeremonyId) -> io::Result<Vec<Complaint>> {
    read_intact_blob(store, &format_blob_name(ceremony))?
        .map_or(Ok(Vec::new()), |blob| borsh::from_slice(&blob))
}

impl Complaints {
    pub fn new(parameters: Arc<CeremonyParameters>) -> Self {
        Self {
            parameters,
            unverified: BTreeMap::new(),
            valid: BTreeMap::new(),
            invalid_complaint_senders: BTreeSet::new(),
            is_verifying: false,
        }
    }

    pub fn handle_complaint(&mut self, sender: PeerId, complaint: Complaint) {
        if complaint.dealer < self.parameters.dealers.get_size()
            && !self.invalid_complaint_senders.contains(&sender)
        {
            self.unverified.entry(complaint.dealer).or_default().insert(sender, complaint);
        }
    }

    /// Returns one valid complaint per disqualified dealer.
    pub fn get_valid(&self) -> &BTreeMap<u16, Complaint> {
        &self.valid
    }

    /// Starts the job that verifies the complaints against the announced dealings of `items`.
    pub fn verify_complaints(&mut self, context: &mut Context, items: &ItemStore) {
        if self.is_verifying {
            return;
        }
        let mut cases = Vec::new();
        self.unverified.retain(|dealer, complaints| {
            let Some(dealing) = items.find_announced_dealing(*dealer) else { return true };
            let is_open = |(sender, complaint): &(PeerId, Complaint)| {
                complaint.dealing_hash == dealing.get_hash()
                    && !self.valid.contains_key(dealer)
                    && !self.invalid_complaint_senders.contains(sender)
            };
            cases.extend(
                std::mem::take(complaints).into_iter().filter(is_open).map(|case| (case, dealing.clone())),
            );
            false
        });
        self.is_verifying = !cases.is_empty();
        if !self.is_verifying {
            return;
        }
        spawn_session_job(context, &self.parameters, move |parameters, _| {
            let (mut valid, mut false_accusers) = (Vec::<Complaint>::new(), BTreeMap::new());
            for ((sender, complaint), dealing) in cases {
                let dealer = complaint.dealer;
                if false_accusers.contains_key(&sender)
                    || valid.last().is_some_and(|last| last.dealer == dealer)
                {
                    continue;
                }
                match parameters.ceremony.verify_complaint(&complaint, &dealing) {
                    Ok(()) => valid.push(complaint),
                    Err(cause) => {
                        drop(false_accusers.insert(sender, Misbehavior::FalseComplaint { dealer, cause }))
                    }
                }
            }
            SessionResult::ComplaintsVerified { valid, false_accusers }
        });
    }

    pub fn handle_verified(
        &mut self,
        context: &mut Context,
        valid: Vec<Complaint>,
        false_accusers: BTreeMap<PeerId, Misbehavior>,
    ) {
        self.is_verifying = false;
        for (sender, misbehavior) in false_accusers {
            self.invalid_complaint_senders.insert(sender);
            context.report_misbehavior(sender, misbehavior);
        }
        if valid.is_empty() {
            return;
        }
        self.valid.extend(valid.iter().map(|complaint| (complaint.dealer, complaint.clone())));
        let ceremony = self.parameters.get_id();
        context.spawn_job(JobQueue::Storage, move |store| {
            let mut stored = read_complaints(store, ceremony)?;
            stored.retain(|known| valid.iter().all(|complaint| complaint.dealer != known.dealer));
            store.write_blob(&format_blob_name(ceremony), &encode_value(&[stored, valid].concat()))
        });
    }
}
