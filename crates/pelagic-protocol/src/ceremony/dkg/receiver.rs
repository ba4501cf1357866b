//! This validator as a receiver: checks its sub-shares, and acknowledges or complains (K3).

use std::collections::BTreeMap;
use std::sync::Arc;

use pelagic_dkg::Dealing;
use pelagic_safety::{Acknowledgement, ReceiverSecret, Signer};
use pelagic_types::completion::CeremonyParameters;

use super::item_store::ItemStore;
use super::jobs::{SessionResult, spawn_session_job};
use crate::context::Context;

pub(super) struct Receiver {
    parameters: Arc<CeremonyParameters>,
    index: u16,
    /// By dealer; `None` while its sub-share is being checked, and if that is invalid.
    acknowledgements: BTreeMap<u16, Option<Acknowledgement>>,
    is_checking: bool,
}

/// Returns the key that the Open names for `receiver`, if this validator has it.
pub(super) fn find_receiver_key(
    signer: &Signer,
    parameters: &CeremonyParameters,
    receiver: u16,
) -> Option<ReceiverSecret> {
    let named_key = parameters.open.keys[usize::from(receiver)].get_encryption_key()?;
    signer.get_keys().find_receiver_key(parameters.get_id(), &named_key)
}

impl Receiver {
    pub fn new(parameters: Arc<CeremonyParameters>, index: u16) -> Self {
        Self { parameters, index, acknowledgements: BTreeMap::new(), is_checking: false }
    }

    /// K3: starts the job that checks the new dealings of `items`, if this validator has the key that the Open names.
    pub fn check_dealings(&mut self, context: &mut Context, signer: &Signer, items: &ItemStore) {
        if self.is_checking || self.acknowledgements.len() == items.count_announced_dealings() {
            return;
        }
        let index = self.index;
        let Some(key) = find_receiver_key(signer, &self.parameters, index) else { return };
        let dealers = (0..self.parameters.dealers.get_size())
            .filter(|dealer| !self.acknowledgements.contains_key(dealer));
        let dealings: Vec<Arc<Dealing>> =
            dealers.filter_map(|dealer| items.find_announced_dealing(dealer)).cloned().collect();
        if dealings.is_empty() {
            return;
        }
        self.acknowledgements.extend(dealings.iter().map(|dealing| (dealing.get_dealer(), None)));
        self.is_checking = true;
        spawn_session_job(context, &self.parameters, move |parameters, rng| {
            let dealings: Vec<&Dealing> = dealings.iter().map(Arc::as_ref).collect();
            let (acknowledgements, complaints) = key.check_dealings(parameters, index, &dealings, rng);
            SessionResult::SubSharesChecked(acknowledgements, complaints)
        });
    }

    pub fn handle_checked(&mut self, signer: &mut Signer, acknowledgements: Vec<Acknowledgement>) {
        self.is_checking = false;
        for acknowledgement in acknowledgements {
            let dealer = acknowledgement.get_dealer();
            self.acknowledgements.insert(dealer, Some(acknowledgement));
            self.send_acknowledgement(signer, dealer);
        }
    }

    pub fn send_acknowledgement(&self, signer: &mut Signer, dealer: u16) {
        if let Some(Some(acknowledgement)) = self.acknowledgements.get(&dealer) {
            signer.request_acknowledgement(acknowledgement, self.parameters.dealers.get_peer(dealer));
        }
    }
}
