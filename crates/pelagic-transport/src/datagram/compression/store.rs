//! The fragments that this validator holds. Each peer has its own quota, so none can evict what another has sent.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;

use super::format::Digest;

/// The digests that one owner keeps in a [`FragmentStore`], least recently used first.
#[derive(Default)]
pub(super) struct Quota<const CAPACITY: usize>(VecDeque<Digest>);

impl<const CAPACITY: usize> Quota<CAPACITY> {
    /// Makes `digest` the most recently used. Returns whether the quota has it.
    pub(super) fn touch_digest(&mut self, digest: &Digest) -> bool {
        let Some(index) = self.0.iter().rposition(|other| other == digest) else { return false };
        self.0.remove(index);
        self.0.push_back(*digest);
        true
    }
}

#[derive(Default)]
pub(super) struct FragmentStore {
    /// Each with the number of quotas that have it.
    fragments: HashMap<Digest, (Box<[u8]>, usize)>,
}

impl FragmentStore {
    pub(super) fn find_fragment(&self, digest: &Digest) -> Option<&[u8]> {
        self.fragments.get(digest).map(|(fragment, _)| &**fragment)
    }

    pub(super) fn insert_fragment<const CAPACITY: usize>(
        &mut self,
        quota: &mut Quota<CAPACITY>,
        digest: Digest,
        fragment: &[u8],
    ) {
        if self.fragments.contains_key(&digest) && quota.touch_digest(&digest) {
            return;
        }
        if quota.0.len() == CAPACITY {
            self.release_digests(quota.0.pop_front());
        }
        quota.0.push_back(digest);
        self.fragments.entry(digest).or_insert_with(|| (fragment.into(), 0)).1 += 1;
    }

    pub(super) fn release_quota<const CAPACITY: usize>(&mut self, quota: Quota<CAPACITY>) {
        self.release_digests(quota.0);
    }

    #[cfg(test)]
    pub(super) fn count_fragments(&self) -> usize {
        self.fragments.len()
    }

    fn release_digests(&mut self, digests: impl IntoIterator<Item = Digest>) {
        for digest in digests {
            if let Entry::Occupied(mut entry) = self.fragments.entry(digest) {
                entry.get_mut().1 -= 1;
                if entry.get().1 == 0 {
                    entry.remove();
                }
            }
        }
    }
}
