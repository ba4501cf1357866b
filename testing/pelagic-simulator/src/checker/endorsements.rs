//! R3: the faulty members cannot complete a quorum of endorsements for an invalid completion.

use std::collections::{BTreeMap, BTreeSet};

use pelagic_crypto::random::RandomGenerator;
use pelagic_protocol::types::completion::Completion;
use pelagic_protocol::types::entry::Entry;
use pelagic_protocol::types::message::{CeremonyMessage, Message, Request};
use pelagic_protocol::types::object::{ObjectKind, Origin};
use pelagic_protocol::types::sharing::Sharing;
use pelagic_protocol::{Hash, load_ceremony};

use super::control_log::ControlLog;
use crate::cluster::Cluster;

#[derive(Default)]
pub(super) struct Endorsements {
    /// The correct nodes that have endorsed each entry.
    endorsers: BTreeMap<Hash, BTreeSet<usize>>,
    checked_entries: BTreeSet<Hash>,
    /// The payloads that dishonest nodes have served for each dealing and completion.
    payloads: BTreeMap<Request, BTreeSet<Vec<u8>>>,
}

impl Endorsements {
    /// Checks a `message` that node `index` sends.
    pub fn check_message(&mut self, cluster: Cluster<'_>, log: &ControlLog, index: usize, message: &Message) {
        match message {
            Message::Response {
                request: request @ (Request::Dealing(_) | Request::Completion(_)),
                payload,
            } if cluster.nodes[index].is_dishonest() => {
                self.payloads.entry(*request).or_default().insert(payload.clone());
            }
            Message::Ceremony(CeremonyMessage::Endorsement { position, entry, .. })
                if !cluster.nodes[index].is_faulty() =>
            {
                let endorsers = self.endorsers.entry(*entry).or_default();
                endorsers.insert(index);
                if cluster.can_complete_quorum(&log.get_committees()[position.log.0 as usize], endorsers)
                    && self.checked_entries.insert(*entry)
                    && let Some(dealer) = self.find_invalid_dealer(cluster, index, *entry)
                {
                    panic!(
                        "R3: a candidate at position {position} has an invalid completion of dealer {dealer}"
                    );
                }
            }
            _ => {}
        }
    }

    /// Returns a dealer whose invalid completion the entry `hash` activates. Node `index` has endorsed that entry.
    fn find_invalid_dealer(&self, cluster: Cluster<'_>, index: usize, hash: Hash) -> Option<u16> {
        let (disk, rng) =
            (&cluster.nodes[index].disk.ignore_corruption(), &mut RandomGenerator::from_seed(hash.0));
        let root = Entry::read_from(disk, hash, Origin::OwnStore).ok()?.get_activation()?.transcript_root;
        let sharing = Sharing::read_from(disk, root, Origin::OwnStore).ok()?;
        let parameters = load_ceremony(disk, cluster.genesis.hash, sharing.ceremony).ok()??;
        let list_payloads =
            |request| Vec::from_iter(self.payloads.get(&request).into_iter().flatten().map(Vec::as_slice));
        for named in &sharing.get_transcript()?.dealings {
            let mut payloads = list_payloads(Request::Completion(named.completion_hash)).into_iter();
            let Some(payload) =
                payloads.find(|payload| Completion::compute_hash(payload) == named.completion_hash)
            else {
                continue;
            };
            let verdicts = parameters
                .ceremony
                .verify_dealings(&list_payloads(Request::Dealing(named.dealing_hash)), rng);
            if let Some(dealing) =
                verdicts.into_iter().flatten().find(|dealing| dealing.get_hash() == named.dealing_hash.0)
                && !borsh::from_slice(payload)
                    .is_ok_and(|completion| parameters.verify_completion(&completion, &dealing, rng))
            {
                return Some(named.dealer);
            }
        }
        None
    }
}
