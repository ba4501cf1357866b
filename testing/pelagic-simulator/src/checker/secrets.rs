//! P7 and S10: the secrets that the correct nodes must keep, and those that they must erase.

use std::collections::BTreeSet;

use pelagic_crypto::sha256::Sha256;
use pelagic_dkg::ShareSources;
use pelagic_protocol::types::entry::compute_ceremony_hash;
use pelagic_protocol::types::object::ObjectId;
use pelagic_protocol::types::record::Record;
use pelagic_protocol::{Bytes, CeremonyKind, Hash, SecretName};

use super::control_log::{Activation, ControlLog};
use crate::cluster::Cluster;
use crate::disk::{Change, Disk};
use crate::node::{Node, parse_key};

#[derive(Default)]
pub(super) struct Secrets {
    /// The digests of the inputs from which a share has been derived.
    derivations: BTreeSet<[u8; 32]>,
    /// The newest activated sharing that has been checked.
    checked_root: Option<Hash>,
}

impl Secrets {
    /// Checks P7 if `log` has activated a sharing since the last call.
    pub fn check_activations(&mut self, cluster: Cluster<'_>, log: &ControlLog) {
        let root = log.get_live_activations().last().map(|activation| activation.root);
        if self.checked_root != root {
            self.checked_root = root;
            self.check_shares(cluster, log, None);
        }
    }

    /// Checks P7 and S10 after the `changes` to `disk`, which belongs to the correct node `index` or to its shadow.
    pub fn check_deletions(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        index: usize,
        disk: &Disk,
        changes: &[Change],
    ) {
        for change in changes {
            if let Change::SecretErased(name) = change {
                assert!(
                    log.get_live_activations().iter().all(|activation| activation.get_share_name() != *name),
                    "S10: node {index} erased {name} before a height was final under a successor"
                );
                if let Some(SecretName::Share { ceremony, .. }) = SecretName::parse_name(name) {
                    let floor = disk.lock_contents().find_floor();
                    assert!(
                        floor > Some(ceremony),
                        "M4: node {index} erased {name}, and has the floor {floor:?}"
                    );
                }
            }
        }
        if changes.iter().any(Change::is_deletion) {
            self.check_shares(cluster, log, Some((index, disk)));
        }
    }

    /// Checks that each correct receiver of each live sharing can derive its share from the correct receivers'
    /// disks alone. Any `f` receivers may still fail, so fewer than all would not guarantee `q` shares.
    /// `substitute` is a node's index, and a disk to use instead of its own.
    pub fn check_shares(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        substitute: Option<(usize, &Disk)>,
    ) {
        let get_disk = |index: usize| match substitute {
            Some((owner, disk)) if owner == index => disk.ignore_corruption(),
            _ => cluster.nodes[index].disk.ignore_corruption(),
        };
        for activation in log.get_live_activations() {
            let members = cluster.nodes.list_members(&activation.receivers);
            let receivers: Vec<(u16, usize)> =
                (0..).zip(members).filter(|(_, index)| !cluster.nodes[*index].is_faulty()).collect();
            if receivers.len() < activation.receivers.get_quorum() {
                continue;
            }
            let disks: Vec<Disk> = receivers.iter().map(|(_, index)| get_disk(*index)).collect();
            let (ceremony, share_name) = (activation.open.header.ceremony, activation.get_share_name());
            for ((receiver, index), disk) in receivers.into_iter().zip(&disks) {
                if !disk.lock_contents().secrets.contains_key(&share_name)
                    && let Err(cause) =
                        self.derive_share(activation, receiver, &cluster.nodes[index], disk, &disks)
                {
                    panic!("P7: node {index} cannot derive its share of {ceremony}: {cause}");
                }
            }
        }
    }

    /// Derives the share of `receiver` from the secrets on its `disk`. `holders` serve the public data.
    fn derive_share(
        &mut self,
        activation: &Activation,
        receiver: u16,
        node: &Node,
        disk: &Disk,
        holders: &[Disk],
    ) -> Result<(), String> {
        let header = activation.open.header;
        let read_object = |id: ObjectId| {
            let blob = holders.iter().find_map(|holder| id.read_encoding(holder).unwrap());
            blob.ok_or_else(|| format!("no correct receiver stores {}", id.get_blob_name()))
        };
        let transcript = activation.sharing.get_transcript().expect("a current ceremony made `activation`");
        read_object(ObjectId::Sharing(activation.root))?;
        let bundles: Vec<_> =
            transcript.list_bundles(receiver).into_iter().map(read_object).collect::<Result<_, _>>()?;
        let (bundle, bundle_digest) = transcript
            .join_bundles(receiver, &Vec::from_iter(bundles.iter().map(Vec::as_slice)))
            .ok_or("a stored bundle differs from its digest")?;
        let (contents, named_key) =
            (disk.lock_contents(), activation.open.keys[usize::from(receiver)].get_encryption_key());
        let is_above_floor = contents.find_floor().is_some_and(|floor| floor <= header.ceremony);
        let fallback_key = parse_key(&*node.keys.authentication_key.to_bytes()).filter(|_| is_above_floor);
        let mut keys =
            fallback_key.into_iter().chain(contents.secrets.values().filter_map(|secret| parse_key(secret)));
        let key = keys.find(|key| Some(Bytes(key.get_encryption_key())) == named_key);
        let key = key.ok_or(format!("it lacks the decryption key of {named_key:?}"))?;
        let acknowledged = contents.journal.iter().filter_map(|record| match borsh::from_slice(record) {
            Ok(Record::Acknowledgement { ceremony, sub_share }) if ceremony == header.ceremony => {
                Some(sub_share)
            }
            _ => None,
        });
        let acknowledged: Vec<_> = acknowledged.collect();
        let inputs =
            borsh::to_vec(&(activation.root, receiver, &acknowledged)).expect("a vector takes any length");
        if !self.derivations.insert(Sha256::new().chain(&inputs).finalize()) {
            return Ok(());
        }
        let sources = ShareSources {
            format: header.get_format(),
            ceremony_id: compute_ceremony_hash(&transcript.open_hash).0,
            is_genesis: header.kind == CeremonyKind::Genesis,
            receiver,
            dealings: &transcript
                .dealings
                .iter()
                .map(|named| (named.dealer, named.dealing_hash.0))
                .collect::<Vec<_>>(),
            acknowledged: &acknowledged,
            bundle: &bundle,
            bundle_digest,
            sharing: &activation.sharing.public,
        };
        sources.recover_share(&key).map(drop).map_err(|error| error.to_string())
    }
}

/// Returns a secret of `node` that can no longer yield a share of a live or future sharing.
pub(super) fn find_obsolete_secret(log: &ControlLog, node: &Node) -> Option<String> {
    let live = log.get_retainable_activations();
    let oldest = live.first()?.open.header;
    let opens = || live.iter().map(|activation| &activation.open).chain(log.get_running());
    let is_named = |secret: &[u8]| {
        let key = parse_key(secret).map(|key| Bytes(key.get_encryption_key()));
        opens().flat_map(|open| &open.keys).any(|named| named.get_encryption_key() == key)
    };
    let contents = node.disk.lock_contents();
    let obsolete = contents.secrets.iter().find(|(name, secret)| match SecretName::parse_name(name) {
        Some(SecretName::Share { ceremony, .. } | SecretName::RepairRecord { ceremony, .. }) => {
            ceremony < oldest.ceremony
        }
        Some(SecretName::FreshKey(ceremony) | SecretName::InheritedKey(ceremony)) => {
            ceremony < oldest.ceremony && !is_named(secret)
        }
        Some(SecretName::Floor(floor)) => floor < oldest.ceremony,
        Some(SecretName::InitialKey { .. } | SecretName::DealerSeed(_) | SecretName::LaunchKey) | None => {
            true
        }
    });
    obsolete.map(|(name, _)| name.clone())
}
