//! A hash of every effect of a run. A refactoring that keeps it for many seeds has not changed the behavior.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use pelagic_protocol::Effect;

/// Comparable only between binaries of one Rust version, whose `DefaultHasher` is the same.
#[derive(Default)]
pub(crate) struct EffectHash(DefaultHasher);

impl EffectHash {
    pub(crate) fn add_effect(&mut self, now: Duration, node_index: usize, effect: &Effect) {
        let hasher = &mut self.0;
        (now, node_index, std::mem::discriminant(effect)).hash(hasher);
        match effect {
            Effect::Send { recipients, lane, payload } => (recipients, *lane as u8, payload).hash(hasher),
            Effect::WriteJournal(write) => {
                (write.sequence, &write.records, write.sync_history, write.replace).hash(hasher)
            }
            Effect::RunJob(job) => job.get_queue().hash(hasher),
            Effect::StoreHistory(certificates) => {
                certificates.iter().for_each(|certificate| certificate.body.height.hash(hasher))
            }
            Effect::PublishHeight(height) => height.hash(hasher),
            Effect::SetPeers(peers) => peers.hash(hasher),
            Effect::SetOwnAddress(address) => address.hash(hasher),
            Effect::Report(event) => std::mem::discriminant(event).hash(hasher),
            Effect::ProveFreshness { challenge, .. } => challenge.hash(hasher),
            Effect::CaughtUp | Effect::SaveAnchor(_) | Effect::Halt(_) => {}
        }
    }

    pub(crate) fn get_value(&self) -> u64 {
        self.0.finish()
    }
}
