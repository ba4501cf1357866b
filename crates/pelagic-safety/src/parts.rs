//! Checks the parts of a divided ceremony, and selects the endorsers that may skip each (K12).

use std::collections::BTreeSet;
use std::io;

use pelagic_certificate::compute_quorum;
use pelagic_types::bundle_part::{BundleDigests, BundlePart, PART_COUNT};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::completion::{CeremonyParameters, HashedCompletion};
use pelagic_types::derived_sharing::{assemble_bundles, compute_bundle_digests};
use pelagic_types::entry::{CompleteDealing, ReceiverKey};
use pelagic_types::object::ObjectId;
use pelagic_types::store::Store;

use super::completions::{CheckedCompletion, Exemption};

/// The least holder margin, so that one corrupt file loses nothing. Version 0.4.0 had it at every size.
const MIN_HOLDER_MARGIN: usize = 2;

/// Completions, with the digests that this validator has derived from them.
#[derive(Clone)]
pub struct CheckedPart {
    pub(super) completions: Vec<CheckedCompletion>,
    pub(super) digests: BundleDigests,
}

/// What an endorser knows about one part of a draft.
pub enum PartEvidence {
    Checked(CheckedPart),
    /// The proposer's digests of a part that this endorser skips.
    Claimed(BundleDigests),
}

/// The hashes of the completions whose blobs are missing or corrupt. They must be downloaded again.
#[derive(Debug, thiserror::Error)]
#[error("the blobs of the completions {0:?} are missing or corrupt")]
pub struct DamagedCompletions(pub Vec<Hash>);

impl DamagedCompletions {
    /// Separates this error from those of `result` that stop the node.
    pub fn separate_error<T>(result: io::Result<T>) -> io::Result<Result<T, Self>> {
        result.map(Ok).or_else(|error| error.downcast().map(Err))
    }
}

/// Passes each of `completions` to `visit`, with its dealer. The error may wrap [`DamagedCompletions`].
pub(super) fn visit_completions<'a>(
    store: &dyn Store,
    completions: impl IntoIterator<Item = &'a CheckedCompletion>,
    mut visit: impl FnMut(u16, HashedCompletion),
) -> io::Result<()> {
    let mut damaged = Vec::new();
    for checked in completions {
        let CompleteDealing { dealer, completion_hash, .. } = checked.get_name();
        match checked.load_completion(store)? {
            Some(completion) => visit(dealer, completion),
            None => damaged.push(completion_hash),
        }
    }
    if damaged.is_empty() { Ok(()) } else { Err(io::Error::other(DamagedCompletions(damaged))) }
}

fn load_completions(
    store: &dyn Store,
    completions: &[CheckedCompletion],
) -> io::Result<Vec<(u16, HashedCompletion)>> {
    let mut loaded = Vec::new();
    visit_completions(store, completions, |dealer, completion| loaded.push((dealer, completion)))?;
    Ok(loaded)
}

impl CheckedPart {
    /// `completions` must ascend by dealer.
    pub fn new(
        store: &dyn Store,
        parameters: &CeremonyParameters,
        completions: Vec<CheckedCompletion>,
    ) -> io::Result<Self> {
        Ok(Self {
            digests: compute_bundle_digests(parameters, load_completions(store, &completions)?),
            completions,
        })
    }

    pub fn has_names(&self, names: &[CompleteDealing]) -> bool {
        self.completions.iter().map(CheckedCompletion::get_name).eq(names.iter().copied())
    }

    pub fn contains_any(&self, damaged: &DamagedCompletions) -> bool {
        self.completions.iter().any(|checked| damaged.0.contains(&checked.get_name().completion_hash))
    }

    pub fn get_digests(&self) -> &BundleDigests {
        &self.digests
    }

    pub fn describe_part(&self) -> BundlePart {
        let dealings = self.completions.iter().map(CheckedCompletion::get_name).collect();
        BundlePart { dealings, digests: self.digests.clone() }
    }

    /// Returns its bundles, each encoded when the iterator reaches it, or else one error.
    pub(super) fn encode_bundles(
        &self,
        store: &dyn Store,
        parameters: &CeremonyParameters,
    ) -> impl Iterator<Item = io::Result<(ObjectId, Vec<u8>)>> {
        let (completions, error) = match load_completions(store, &self.completions) {
            Ok(completions) => (completions, None),
            Err(error) => (Vec::new(), Some(Err(error))),
        };
        let ceremony_hash = Bytes(parameters.ceremony.get_id());
        let bundles = assemble_bundles(parameters, completions).zip(&self.digests);
        error.into_iter().chain(bundles.map(move |((receiver, bundle), &(_, digest))| {
            Ok((ObjectId::Bundle { ceremony_hash, receiver, digest }, bundle))
        }))
    }
}

impl Exemption {
    /// Returns, by part, whether this validator may endorse it unseen.
    pub fn list_skipped_parts(&self, parameters: &CeremonyParameters) -> [bool; PART_COUNT] {
        let endorser = parameters.dealers.find_member(&self.0);
        list_skipping_members(parameters)
            .map(|members| endorser.is_some_and(|index| members.contains(&index)))
    }
}

/// Returns, by part, the endorsers that neither verify nor keep it. The Open alone determines them.
pub fn list_skipping_members(parameters: &CeremonyParameters) -> [BTreeSet<u16>; PART_COUNT] {
    let CeremonyParameters { dealers, receivers, open, dealer_ranks, .. } = parameters;
    let (mut leavers, mut registered) = (Vec::new(), Vec::new());
    for dealer in 0..dealers.get_size() {
        match receivers.find_index(&dealers.get_peer(dealer)).map(|index| &open.keys[usize::from(index)]) {
            None => leavers.push(dealer),
            Some(ReceiverKey::Fresh(_)) => registered.push(dealer),
            Some(ReceiverKey::Unregistered(_)) => {}
        }
    }
    registered.sort_unstable_by_key(|dealer| dealer_ranks[usize::from(*dealer)]);
    select_members([dealers.get_size(), receivers.get_size()], &leavers, &registered)
}

/// Returns how many members of a new committee of `size` keep each bundle beyond its `f`. At 64 members that is 16,
/// which R3 leaves to an undivided ceremony of 63. It then grows slowly, since each holder downloads the part.
fn compute_holder_margin(size: u16) -> usize {
    usize::from((size / 4).min(15 + size / 64)).max(MIN_HOLDER_MARGIN)
}

/// Selects the `leavers`, and then the `registered` members in turn. Every quorum of the old committee has `f + 1`
/// unselected members, which verify the part. Unless only leavers are selected, it has the new committee's `f` and
/// holder margin, and those all stay.
fn select_members(
    [old_size, new_size]: [u16; 2],
    leavers: &[u16],
    registered: &[u16],
) -> [BTreeSet<u16>; PART_COUNT] {
    let compute_fault_bound = |size: u16| usize::from(size - compute_quorum(size));
    let quorum = usize::from(compute_quorum(old_size));
    let max_count = quorum - (compute_fault_bound(old_size) + 1);
    let [candidate_count, staying_count] =
        [MIN_HOLDER_MARGIN, compute_holder_margin(new_size)].map(|margin| {
            let holder_count = compute_fault_bound(new_size) + margin;
            quorum.saturating_sub(holder_count).min(max_count).saturating_sub(leavers.len())
        });
    // Endorsements stay valid across an upgrade, so only members that version 0.4.0 selects are candidates.
    let candidates: [Vec<usize>; PART_COUNT] = std::array::from_fn(|part| {
        (0..registered.len()).cycle().skip(part * candidate_count).take(candidate_count).collect()
    });
    let mut skipped_counts = vec![0; registered.len()];
    candidates.iter().flatten().for_each(|index| skipped_counts[*index] += 1);
    candidates.map(|mut indices| {
        // The ceremony may need every member, so those that skip the most parts become the further holders.
        indices.sort_by_key(|index| skipped_counts[*index]);
        indices.iter().skip(staying_count).for_each(|index| skipped_counts[*index] -= 1);
        let staying = indices.iter().take(staying_count).map(|index| &registered[*index]);
        leavers.iter().chain(staying).copied().take(max_count).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Covers every step that a roster may take.
    #[test]
    fn every_quorum_has_a_correct_verifier_and_the_margin_of_holders_that_stay() {
        for old_size in (4..=70u16).chain([400, 1000]) {
            let (quorum, churn_limit) = (usize::from(compute_quorum(old_size)), old_size.div_ceil(10));
            for (leaver_count, joiner_count) in
                (0..=churn_limit).flat_map(|count| [0, count, churn_limit].map(|other| (count, other)))
            {
                let new_size = old_size - leaver_count + joiner_count;
                let (leavers, registered) =
                    (Vec::from_iter(0..leaver_count), Vec::from_iter(leaver_count..old_size));
                for skipping in select_members([old_size, new_size], &leavers, &registered) {
                    let inputs =
                        format!("{old_size} members, {leaver_count} leavers, {joiner_count} joiners");
                    assert!(quorum - skipping.len() > usize::from(old_size) - quorum, "P7: {inputs}");
                    let staying_count = skipping.range(leaver_count..).count();
                    let holder_count = quorum - leavers.len() - staying_count;
                    let fault_bound = usize::from(new_size - compute_quorum(new_size));
                    let min_count = fault_bound + compute_holder_margin(new_size);
                    assert!(staying_count == 0 || holder_count >= min_count, "P7: {inputs}");
                }
            }
        }
    }

    #[test]
    fn margin_of_a_divided_ceremony_starts_at_that_of_the_largest_undivided_one_and_grows() {
        let undivided_margin = usize::from(2 * compute_quorum(63) - 63 - 63u16.div_ceil(10));
        assert_eq!([4, 64, 400, 1000].map(compute_holder_margin), [2, undivided_margin, 21, 30]);
    }

    /// Version 0.4.0 selected the 100 leavers, and 232 members in turn.
    #[test]
    fn selects_only_members_that_version_0_4_selects() {
        let (leavers, registered) = (Vec::from_iter(0..100), Vec::from_iter(100..667));
        for (part, skipping) in select_members([1000, 1000], &leavers, &registered).iter().enumerate() {
            let staying = registered.iter().cycle().skip(part * 232).take(232);
            assert!(skipping.is_subset(&leavers.iter().chain(staying).copied().collect()), "part {part}");
        }
    }

    /// With 100 leavers, the holder margin leaves the others fewer than three parts on average.
    #[test]
    fn member_of_a_quorum_skips_three_or_four_parts_or_at_least_two_with_the_most_leavers() {
        for (leaver_count, expected) in [(0, 3..=4), (100, 2..=4)] {
            let (leavers, registered) = (Vec::from_iter(0..leaver_count), Vec::from_iter(leaver_count..667));
            let skipping = select_members([1000, 1000], &leavers, &registered);
            let count_parts = |member| skipping.iter().filter(|members| members.contains(member)).count();
            assert_eq!(BTreeSet::from_iter(registered.iter().map(count_parts)), expected.collect());
        }
    }
}
