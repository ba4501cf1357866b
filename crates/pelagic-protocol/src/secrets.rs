//! Shares and decryption keys, and their erasure.
//!
//! # Invariants
//! - E1: a share is erased once a height is final under a successor, or its ceremony is abandoned; never before.
//! - E2: a decryption key is erased as soon as it can no longer yield a share that E1 would keep.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dkg::DecryptionKey;

use crate::bytes::{Bytes, Hash};
use crate::entry::CeremonyKey;
use crate::io::Event;
use crate::job::JobQueue;
use crate::store::Store;
use crate::validator::Validator;

pub(crate) struct Share {
    pub secret: SecretScalar,
    pub public_key: Bytes<96>,
    ceremony: CeremonyKey,
}

#[derive(Default)]
pub(crate) struct Secrets {
    shares: BTreeMap<Hash, Arc<Share>>,
    keys: BTreeMap<CeremonyKey, Arc<DecryptionKey>>,
    is_writing_key: bool,
    erasure_count: usize,
}

fn format_share_name(ceremony: CeremonyKey, root: &Hash) -> String {
    format!("share-{ceremony}-{root}")
}

fn format_key_name(ceremony: CeremonyKey) -> String {
    format!("key-{ceremony}")
}

impl Share {
    pub fn new(secret: SecretScalar, ceremony: CeremonyKey) -> Self {
        Self { public_key: Bytes(PublicKey::from_secret(&secret).to_bytes()), secret, ceremony }
    }

    pub fn write_to(&self, store: &dyn Store, root: &Hash) -> io::Result<()> {
        store.write_secret(&format_share_name(self.ceremony, root), &*self.secret.to_bytes())
    }
}

impl Secrets {
    pub fn read_from(store: &dyn Store) -> io::Result<Self> {
        let mut secrets = Self::default();
        for (name, contents) in store.read_secrets()? {
            secrets.insert_encoded(&name, &contents).ok_or_else(|| {
                io::Error::new(io::ErrorKind::InvalidData, format!("secret {name} is malformed"))
            })?;
        }
        Ok(secrets)
    }

    fn insert_encoded(&mut self, name: &str, contents: &[u8]) -> Option<()> {
        let mut parts = name.split('-');
        let (kind, ceremony) = (
            parts.next()?,
            CeremonyKey { log: parts.next()?.parse().ok()?, number: parts.next()?.parse().ok()? },
        );
        let bytes = contents.try_into().ok()?;
        match kind {
            "share" => self.insert_share(
                parts.next()?.parse().ok()?,
                Share::new(SecretScalar::from_bytes(bytes)?, ceremony),
            ),
            "key" => drop(self.keys.insert(ceremony, Arc::new(DecryptionKey::from_bytes(bytes)?))),
            _ => return None,
        }
        Some(())
    }

    pub fn insert_share(&mut self, root: Hash, share: Share) {
        self.shares.insert(root, Arc::new(share));
    }

    pub fn get_share(&self, root: &Hash) -> Option<&Arc<Share>> {
        self.shares.get(root)
    }

    pub fn has_share(&self, root: &Hash) -> bool {
        self.shares.contains_key(root)
    }

    pub fn list_sharings(&self) -> Vec<Hash> {
        self.shares.keys().copied().collect()
    }

    pub fn get_key(&self, ceremony: &CeremonyKey) -> Option<&Arc<DecryptionKey>> {
        self.keys.get(ceremony)
    }

    pub fn has_key_before(&self, ceremony: CeremonyKey) -> bool {
        self.keys.range(..ceremony).next().is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.shares.is_empty() && self.keys.is_empty() && self.erasure_count == 0 && !self.is_writing_key
    }
}

impl Validator {
    /// Returns the decryption key for `ceremony` once it is durable, creating it if necessary.
    pub(crate) fn request_decryption_key(&mut self, ceremony: CeremonyKey) -> Option<Arc<DecryptionKey>> {
        let key = self.secrets.get_key(&ceremony).cloned();
        if key.is_none() && !std::mem::replace(&mut self.secrets.is_writing_key, true) {
            let key = Arc::new(DecryptionKey::generate(&mut self.rng));
            self.spawn_job(
                JobQueue::Storage,
                move |store| store.write_secret(&format_key_name(ceremony), &*key.to_bytes()).map(|()| key),
                move |validator, key| {
                    validator.secrets.is_writing_key = false;
                    validator.secrets.keys.insert(ceremony, key);
                },
            );
        }
        key
    }

    /// Enforces E1 and E2.
    pub(crate) fn erase_obsolete_secrets(&mut self) {
        // Until the log reaches the epoch of the highest final height, the live sharings are unknown.
        if self
            .heights
            .highest_final
            .as_ref()
            .is_some_and(|certificate| certificate.body.epoch >= self.control.log)
        {
            return;
        }
        let running = self.control.get_running().map(|transcript| transcript.key);
        let is_undetermined = |ceremony: CeremonyKey| {
            ceremony >= self.control.get_next_ceremony()
                || (!self.recovery.is_recovered && ceremony.log >= self.control.log)
        };
        let is_share_needed = |root: &Hash, share: &Share| {
            let is_candidate = running == Some(share.ceremony)
                && self.find_derived_root().is_none_or(|derived| derived == *root);
            self.is_sharing_live(root) || is_candidate || is_undetermined(share.ceremony)
        };
        let lacking = self.list_lacking_sharings();
        let is_key_needed = |ceremony: CeremonyKey| {
            let may_yield_share =
                lacking.iter().any(|root| self.find_origin(root).is_none_or(|origin| origin == ceremony));
            running == Some(ceremony) || may_yield_share || is_undetermined(ceremony)
        };
        let roots: Vec<Hash> = self
            .secrets
            .shares
            .iter()
            .filter(|(root, share)| !is_share_needed(root, share))
            .map(|(root, _)| *root)
            .collect();
        let ceremonies: Vec<CeremonyKey> =
            self.secrets.keys.keys().copied().filter(|ceremony| !is_key_needed(*ceremony)).collect();
        for ceremony in ceremonies {
            self.secrets.keys.remove(&ceremony);
            self.erase_secret(format_key_name(ceremony));
        }
        for root in roots {
            let share = self.secrets.shares.remove(&root).expect("`root` was listed");
            self.erase_secret(format_share_name(share.ceremony, &root));
        }
    }

    fn erase_secret(&mut self, name: String) {
        self.secrets.erasure_count += 1;
        self.spawn_job(
            JobQueue::Storage,
            move |store| store.erase_secret(&name).map(|()| name),
            |validator, name| {
                validator.secrets.erasure_count -= 1;
                validator.outbox.report_event(Event::SecretErased { name });
            },
        );
    }
}
