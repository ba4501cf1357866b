//! Proves to outdated peers that this node is in a committee that they may not know.

use std::sync::Arc;

use parking_lot::Mutex;
use pelagic_certificate::Certificate;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_protocol::{Bytes, Hash, MembershipProof, PeerId};
use pelagic_storage::{DataDirectory, UpgradeRecord};
use pelagic_transport::ChainState;
use pelagic_types::bytes::encode_value;
use pelagic_types::genesis_seal::GenesisSeal;

/// The [`ChainState`] of a data directory, with the proofs of one peer.
pub(crate) struct MembershipProver {
    directory: Arc<DataDirectory>,
    peer_id: PeerId,
    /// The result for the last `committee_root`. A dialer requests it before it is authenticated.
    cache: Mutex<Option<(Hash, Option<MembershipProof>)>>,
}

impl MembershipProver {
    pub(crate) fn new(directory: Arc<DataDirectory>, peer_id: PeerId) -> Self {
        Self { directory, peer_id, cache: Mutex::default() }
    }
}

impl ChainState for MembershipProver {
    fn compute_group_key_hash(&self) -> Option<[u8; 32]> {
        Some(compute_sha256(&self.directory.get_history()?.get_anchor().get_group_public_key().to_bytes()))
    }

    fn read_highest_certificate(&self) -> Option<Vec<u8>> {
        read_highest_certificate(&self.directory)
    }

    fn prove_membership(&self, certificate: &[u8]) -> Option<MembershipProof> {
        let root = Bytes(Certificate::decode(certificate).ok()?.body.committee_root);
        let mut cache = self.cache.lock();
        if cache.as_ref().is_none_or(|(cached_root, _)| *cached_root != root) {
            let members = MembershipProof::read_members(&*self.directory, root)?;
            *cache = Some((root, MembershipProof::new(&members, self.peer_id)));
        }
        cache.as_ref()?.1.clone()
    }

    fn read_genesis_seal(&self) -> Option<Vec<u8>> {
        Some(encode_value(&GenesisSeal::read_from(&*self.directory).ok()??))
    }
}

/// Returns the highest final certificate of the history and the upgrade record, encoded.
pub(super) fn read_highest_certificate(directory: &DataDirectory) -> Option<Vec<u8>> {
    let history = directory.get_history()?;
    let stored = history.get_highest_height().and_then(|height| history.read_certificate(height).ok()?);
    let record = UpgradeRecord::read_from(directory.get_path()).ok().flatten();
    let recorded = record.and_then(|record| record.decode_certificate());
    let certificates = recorded.iter().chain(stored.as_deref());
    certificates.max_by_key(|certificate| certificate.body.height).map(|certificate| certificate.encode())
}
