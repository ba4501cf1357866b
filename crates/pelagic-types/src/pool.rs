//! The unverified signatures of one position, by subject.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::message::MemberSignature;

/// A correct member's needed signature is among its newest: it signs only on the branch that it follows, and sends
/// a signature again when it returns to one. Older ones are evicted, which bounds the memory that a member can claim.
/// One view takes a vote, and a timeout for each of 16 candidates and of two quorums.
const SUBJECTS_PER_SENDER: usize = 24;

pub struct Group<S> {
    pub subject: S,
    /// With their distinct senders.
    pub signatures: Vec<(u16, MemberSignature)>,
    /// Since when it has had a quorum.
    pub quorum_at: Option<Duration>,
}

pub struct Pool<S> {
    /// By the order of their creation.
    groups: BTreeMap<u64, Group<S>>,
    next_key: u64,
    /// The groups of each sender, oldest first.
    keys_by_sender: BTreeMap<u16, Vec<u64>>,
}

impl<S> Default for Pool<S> {
    fn default() -> Self {
        Self { groups: BTreeMap::new(), next_key: 0, keys_by_sender: BTreeMap::new() }
    }
}

impl<S: PartialEq> Pool<S> {
    /// Returns the group of `subject`.
    pub fn add_signature(&mut self, subject: S, sender: u16, signature: MemberSignature) -> &Group<S> {
        let existing = self.groups.iter().find(|(_, group)| group.subject == subject);
        let key = existing.map_or(self.next_key, |(key, _)| *key);
        self.next_key += 1;
        let keys = self.keys_by_sender.entry(sender).or_default();
        if !keys.contains(&key) {
            let create_group = || Group { subject, signatures: Vec::with_capacity(1), quorum_at: None };
            self.groups.entry(key).or_insert_with(create_group).signatures.push((sender, signature));
        }
        keys.retain(|other| *other != key);
        keys.push(key);
        if keys.len() > SUBJECTS_PER_SENDER {
            let evicted = keys.remove(0);
            self.remove_signature(evicted, sender);
        }
        &self.groups[&key]
    }

    pub fn remove_sender(&mut self, sender: u16) {
        for key in self.keys_by_sender.remove(&sender).unwrap_or_default() {
            self.remove_signature(key, sender);
        }
    }

    pub fn iterate_senders(&self) -> impl Iterator<Item = u16> {
        self.keys_by_sender.keys().copied()
    }

    /// Returns the senders of the subjects that satisfy `condition`.
    pub fn list_senders(&self, condition: impl Fn(&S) -> bool) -> BTreeSet<u16> {
        let groups = self.groups.values().filter(|group| condition(&group.subject));
        groups.flat_map(|group| &group.signatures).map(|(sender, _)| *sender).collect()
    }

    pub fn contains_sender(&self, sender: u16) -> bool {
        self.keys_by_sender.contains_key(&sender)
    }

    pub fn count_senders(&self) -> usize {
        self.keys_by_sender.len()
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = &Group<S>> {
        self.groups.values()
    }

    pub fn iterate_groups_mut(&mut self) -> impl Iterator<Item = &mut Group<S>> {
        self.groups.values_mut()
    }

    fn remove_signature(&mut self, key: u64, sender: u16) {
        let signatures = &mut self.groups.get_mut(&key).expect("`sender` has signed group `key`").signatures;
        signatures.retain(|(other, _)| *other != sender);
        if signatures.is_empty() {
            self.groups.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bytes::Bytes;

    #[test]
    fn sender_evicts_only_its_own_least_recent_subjects() {
        let (mut pool, signature) =
            (Pool::default(), MemberSignature { point: Bytes([0; 96]), share_key: None });
        pool.add_signature(1, 7, signature);
        for subject in 1..100 {
            pool.add_signature(0, 3, signature);
            pool.add_signature(subject, 3, signature);
        }
        let subjects: Vec<i32> = pool.iterate_groups().map(|group| group.subject).collect();
        assert_eq!(subjects, Vec::from_iter([1, 0].into_iter().chain(77..100)));
        assert!(pool.iterate_groups().all(|group| group.signatures.len() == 1));
    }
}
