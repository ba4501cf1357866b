//! Derives this validator's shares of the live sharings, and erases what they have superseded (K6, K7).
//!
//! The same steps serve a member that took part in the ceremony and one that returns after any absence.

use std::collections::BTreeMap;

use pelagic_dkg::ShareSources;
use pelagic_safety::{RecoveryPoll, SecretName, Signer};
use pelagic_types::bytes::Hash;
use pelagic_types::entry::{OpenVersion, ReceiverKey, compute_ceremony_hash};
use pelagic_types::object::Object;
use pelagic_types::report::CeremonyKind;
use pelagic_types::sharing_with_open::SharingWithOpen;

use super::bundles::Bundles;
use super::jobs::CeremonyResult;
use crate::ceremony::reconfiguration::ControlLog;
use crate::context::Context;
use crate::job::{JobQueue, SecretResult};
use crate::sync::Objects;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Derivation {
    Running,
    Impossible,
}

#[derive(Default)]
pub(super) struct Shares {
    derivations: BTreeMap<Hash, Derivation>,
    /// Whether the last pass awaited a live sharing, a bundle or a derivation.
    is_deriving: bool,
    pub bundles: Bundles,
}

impl Shares {
    /// Returns whether this validator cannot derive its share of `root`. That stays so after a repair and a restart, so that
    /// a refresh still supersedes the copy on the lost disk.
    pub fn is_unobtainable(&self, root: &Hash) -> bool {
        self.derivations.get(root) == Some(&Derivation::Impossible)
    }

    pub fn is_deriving(&self) -> bool {
        self.is_deriving
    }

    pub fn handle_recovered(&mut self, root: Hash, has_succeeded: bool) {
        if !has_succeeded {
            self.derivations.insert(root, Derivation::Impossible);
        } else if !self.is_unobtainable(&root) {
            self.derivations.remove(&root);
        }
    }

    /// `log` must have reached the epoch of the highest final height. Returns whether it lacks the Open of a live
    /// sharing, as after a jump.
    pub fn advance_shares(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        log: &ControlLog,
        poll: Option<&RecoveryPoll>,
        objects: &mut Objects,
    ) -> bool {
        let mut live = Vec::new();
        for (log_id, epoch) in log.iterate_epochs() {
            live.extend(epoch.get_live_sharings().iter().map(|root| (*root, log_id, epoch.own_index)));
        }
        self.derivations.retain(|root, _| live.iter().any(|(other, ..)| other == root));
        let mut sharings: Vec<SharingWithOpen> = Vec::new();
        self.is_deriving = false;
        for &(root, log_id, own_index) in &live {
            let Some(sharing) = objects.request_sharing(context, root) else { continue };
            // After a jump, the log activates the sharings that precede the certificate's once more.
            let is_superseded = sharings.iter().any(|other| other.get_ceremony() > sharing.get_ceremony());
            if let Some(receiver) = own_index
                && !is_superseded
                && !signer.get_keys().has_share(&root)
            {
                let is_confirmed = || {
                    poll.is_none_or(|poll| {
                        poll.allows_derivation(log.get_epochs(), log_id, sharing.get_ceremony())
                    })
                };
                if !self.derivations.contains_key(&root)
                    && let Some(derivation) =
                        derive_share(context, signer, log, objects, &sharing, receiver, is_confirmed)
                {
                    self.derivations.insert(root, derivation);
                }
                self.is_deriving |= !self.is_unobtainable(&root);
            }
            if own_index.is_some_and(|receiver| is_repaired(signer, &sharing, receiver)) {
                self.derivations.insert(root, Derivation::Impossible);
            }
            sharings.push(sharing);
        }
        self.is_deriving |= sharings.len() < live.len();
        if sharings.len() == live.len() {
            self.bundles.advance_bundles(context, signer, log, &sharings);
        }
        if let Some(floor) = signer.select_next_floor(log.get_epochs(), &sharings) {
            context.generate_secret(signer, SecretName::Floor(floor));
        }
        if let Some(erasure) = signer.erase_obsolete_secrets(log.get_epochs(), &sharings) {
            context.spawn_secret_job(JobQueue::Secrets, |store| {
                erasure.apply_to(store).map(SecretResult::Erased)
            });
        }
        sharings.iter().any(|sharing| sharing.get_ceremony() >= log.get_head())
    }
}

/// Returns whether this validator holds its share of `sharing`, but not the key that it has registered as `receiver`.
fn is_repaired(signer: &Signer, sharing: &SharingWithOpen, receiver: u16) -> bool {
    let open = sharing.get_open().filter(|open| open.header.version == OpenVersion::V3);
    matches!(open.and_then(|open| open.keys.get(usize::from(receiver))), Some(ReceiverKey::Fresh(_)))
        && signer.get_keys().has_share(&sharing.get_root())
        && !signer.get_keys().has_named_key(sharing)
}

/// Starts the job that derives the share of `receiver`. Returns `None` while its bundles are being fetched, and
/// while the authentication key awaits a floor that `log` has reached, or a quorum for which `is_confirmed` holds (M4).
fn derive_share(
    context: &mut Context,
    signer: &Signer,
    log: &ControlLog,
    objects: &mut Objects,
    source: &SharingWithOpen,
    receiver: u16,
    is_confirmed: impl FnOnce() -> bool,
) -> Option<Derivation> {
    let (keys, named_key) = (signer.get_keys(), source.find_encryption_key(receiver));
    let is_fallback = named_key.is_some_and(|key| keys.is_fallback_key(&key));
    let Some(key) = named_key.and_then(|key| keys.find_receiver_key(source.get_ceremony(), &key)) else {
        let awaits_floor =
            is_fallback && keys.find_floor().is_none_or(|floor| floor.log > log.get_head().log);
        return (!awaits_floor).then_some(Derivation::Impossible);
    };
    let (root, sharing) = (source.get_root(), source.get_sharing().clone());
    let transcript = source.get_sharing().get_transcript()?;
    let bundles = Vec::from_iter(
        transcript.list_bundles(receiver).into_iter().map(|id| objects.request_by_id(context, id, None)),
    );
    let bundles: Vec<Object> = bundles.into_iter().collect::<Option<_>>()?;
    if is_fallback && !is_confirmed() {
        return None;
    }
    let header = source.get_open()?.header;
    let dealings: Vec<_> =
        transcript.dealings.iter().map(|named| (named.dealer, named.dealing_hash.0)).collect();
    let (ceremony_hash, acknowledged) =
        (compute_ceremony_hash(&transcript.open_hash), signer.list_acknowledged(sharing.ceremony));
    // All members derive at the same moment after an Activate, which at normal priority would delay a height.
    let mut live = log.iterate_epochs().flat_map(|(_, epoch)| epoch.get_live_sharings());
    let is_urgent = !bundles.is_empty() && !live.any(|root| keys.has_share(root));
    context.spawn_secret_job(
        if is_urgent { JobQueue::Decryption } else { JobQueue::Arithmetic },
        move |store| {
            let bundles = bundles.iter().filter_map(|object| match object {
                Object::Bundle(bundle) => Some(&bundle.0[..]),
                _ => None,
            });
            let (bundle, bundle_digest) = (sharing.get_transcript())
                .and_then(|transcript| transcript.join_bundles(receiver, &Vec::from_iter(bundles)))
                .expect("a loaded object matches its identifier");
            let sources = ShareSources {
                format: header.get_format(),
                ceremony_id: ceremony_hash.0,
                is_genesis: header.kind == CeremonyKind::Genesis,
                receiver,
                dealings: &dealings,
                acknowledged: &acknowledged,
                bundle: &bundle,
                bundle_digest,
                sharing: &sharing.public,
            };
            Ok(CeremonyResult::ShareRecovered {
                root,
                secrets: key.recover_share(store, sharing.ceremony, root, &sources)?,
            })
        },
    );
    Some(Derivation::Running)
}
