//! P1: the certified and committed blocks form one chain.

use std::collections::{BTreeMap, BTreeSet};

use pelagic_certificate::Certificate;
use pelagic_protocol::types::statement::Value;
use pelagic_protocol::{Block, Hash};

use super::control_log::ControlLog;
use crate::cluster::Cluster;

#[derive(Default)]
pub(crate) struct Ledger {
    /// The highest height with a verified receipt.
    final_height: Option<u64>,
    blocks: BTreeSet<Block>,
    /// Whether each encoded certificate is valid.
    verdicts: BTreeMap<Vec<u8>, bool>,
    certified: BTreeMap<u64, Hash>,
    bitmaps: BTreeMap<u64, BTreeSet<Vec<u8>>>,
    /// The values for which a certificate exists or the faulty members could complete one.
    committed: BTreeMap<u64, Value>,
}

impl Ledger {
    pub fn record_block(&mut self, block: Block) {
        self.blocks.insert(block);
    }

    pub fn get_final_height(&self) -> Option<u64> {
        self.final_height
    }

    pub fn get_certified_hash(&self, height: u64) -> Option<Hash> {
        self.certified.get(&height).copied()
    }

    pub fn get_highest_certified(&self) -> Option<(u64, Hash)> {
        self.certified.last_key_value().map(|(height, hash)| (*height, *hash))
    }

    pub fn check_commit(&mut self, height: u64, value: Value) {
        let block = Block { height, round: value.round, block_hash: value.hash, parent_hash: value.parent };
        assert!(self.blocks.contains(&block), "P1: the chain never submitted {block:?}");
        let known = *self.committed.entry(height).or_insert(value);
        assert_eq!(known, value, "P1: two blocks are committed at height {height}");
        for height in [height, height + 1] {
            if let (Some(parent), Some(child)) =
                (self.committed.get(&(height - 1)), self.committed.get(&height))
            {
                assert_eq!(parent.hash, child.parent, "P1: height {height} does not extend its parent");
                assert!(parent.round < child.round, "P1: the round of height {height} does not increase");
            }
        }
    }

    /// Returns whether `encoded` is a valid certificate, if it has been checked.
    pub fn find_verdict(&self, encoded: &[u8]) -> Option<bool> {
        self.verdicts.get(encoded).copied()
    }

    /// Checks and returns the certificate `encoded`, if it is valid.
    pub fn check_certificate(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        encoded: &[u8],
    ) -> Option<Certificate> {
        let verify = |certificate: Certificate| {
            let anchor = log.get_anchor()?;
            match certificate.receipt {
                Some(_) => certificate.verify_final(anchor).ok().map(|verified| verified.into_inner()),
                None => certificate.verify(anchor).ok().map(|verified| verified.into_inner()),
            }
        };
        let certificate = Certificate::decode(encoded).ok().and_then(verify);
        self.verdicts.insert(encoded.to_vec(), certificate.is_some());
        let Certificate { body, receipt, .. } = certificate.as_ref()?;
        let value = Value::from_body(body);
        self.check_commit(body.height, value);
        self.certified.insert(body.height, value.hash);
        let bitmaps = self.bitmaps.entry(body.height).or_default();
        if bitmaps.insert(body.signer_bitmap.clone()) && bitmaps.len() == 2 {
            cluster.increment_counter("heights_with_variants");
        }
        if receipt.is_some() {
            self.final_height = self.final_height.max(Some(body.height));
        }
        certificate
    }
}
