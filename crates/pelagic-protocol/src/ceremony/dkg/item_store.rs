//! The dealings and completions of one ceremony, by hash, and what each dealer has announced.
//!
//! Each control pass asks about every dealer's items, several times. So each change updates a summary of the dealers that
//! have announced the item, and those questions need neither a lookup by hash nor the item.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use foldhash::fast::FixedState;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_dkg::Dealing;
use pelagic_safety::CheckedCompletion;
use pelagic_types::bytes::{Hash, encode_value};
use pelagic_types::completion::{CeremonyParameters, HashedCompletion};
use pelagic_types::entry::CompleteDealing;
use pelagic_types::message::Request;
use pelagic_types::misbehavior::Misbehavior;

/// Beyond this many items per member, those that no announcement or current draft names are dropped.
const MAX_ITEMS_PER_MEMBER: usize = 3;

/// The fixed seed keeps the order of iteration repeatable.
type Items<Unverified, T> = HashMap<Hash, Item<Unverified, T>, FixedState>;

enum Item<Unverified, T> {
    Unverified(Unverified),
    Valid(T),
    Invalid,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum ItemStatus {
    #[default]
    Missing,
    Unverified,
    /// It has a verdict.
    Verified,
}

#[derive(Default, Clone, Copy)]
pub(super) struct Announcement {
    pub dealing: Option<Hash>,
    pub completion: Option<Hash>,
    pub completion_size: Option<u32>,
}

/// What is known about the items of a [`CompleteDealing`].
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct NameStatus {
    pub dealing: ItemStatus,
    pub completion: ItemStatus,
    /// Whether [`ItemStore::find_complete`] succeeds.
    pub is_complete: bool,
    /// Whether that is known never to succeed.
    pub is_invalid: bool,
}

/// What a dealer has announced, and what the store has of that.
#[derive(Default, Clone)]
struct DealerSummary {
    announcement: Announcement,
    /// The announced dealing, if it is valid.
    dealing: Option<Arc<Dealing>>,
    /// Only its `dealing` is set until both items are announced.
    status: NameStatus,
}

pub(super) struct ItemStore {
    parameters: Arc<CeremonyParameters>,
    /// By dealer.
    summaries: Vec<DealerSummary>,
    /// Each announced hash with its dealer. Dishonest dealers can announce the hashes of others.
    announcers: BTreeSet<(Hash, u16)>,
    /// How many `summaries` have a `dealing`.
    dealing_count: usize,
    /// By dealer. Unlike an announcement, an entry is never replaced.
    first_completions: Vec<Option<Hash>>,
    dealings: Items<Arc<Vec<u8>>, Arc<Dealing>>,
    completions: Items<HashedCompletion, CheckedCompletion>,
}

impl<Unverified, T> Item<Unverified, T> {
    fn new(item: Unverified, is_oversized: bool) -> Self {
        if is_oversized { Self::Invalid } else { Self::Unverified(item) }
    }

    fn get_valid(&self) -> Option<&T> {
        if let Self::Valid(item) = self { Some(item) } else { None }
    }

    fn get_unverified(&self) -> Option<&Unverified> {
        if let Self::Unverified(item) = self { Some(item) } else { None }
    }

    fn get_status(&self) -> ItemStatus {
        if let Self::Unverified(_) = self { ItemStatus::Unverified } else { ItemStatus::Verified }
    }
}

impl ItemStore {
    pub fn new(parameters: Arc<CeremonyParameters>) -> Self {
        Self {
            summaries: vec![DealerSummary::default(); parameters.dealers.get_size().into()],
            announcers: BTreeSet::new(),
            dealing_count: 0,
            first_completions: vec![None; parameters.dealers.get_size().into()],
            parameters,
            dealings: Items::default(),
            completions: Items::default(),
        }
    }

    pub fn get_parameters(&self) -> &Arc<CeremonyParameters> {
        &self.parameters
    }

    /// A dealer has one dealing. After losing its stored completion it has another, which replaces one that was not downloaded.
    pub fn handle_announcement(&mut self, dealer: u16, announcement: Announcement) {
        let first = &mut self.first_completions[usize::from(dealer)];
        *first = first.or(announcement.completion);
        let known = &mut self.summaries[usize::from(dealer)].announcement;
        let previous = *known;
        known.dealing = known.dealing.or(announcement.dealing);
        if announcement.completion.is_some()
            && !known.completion.is_some_and(|hash| self.completions.contains_key(&hash))
        {
            *known = Announcement { dealing: known.dealing, ..announcement };
        }
        if (known.dealing, known.completion) != (previous.dealing, previous.completion) {
            if let Some(hash) = previous.completion {
                self.announcers.remove(&(hash, dealer));
            }
            self.announcers
                .extend(known.dealing.into_iter().chain(known.completion).map(|hash| (hash, dealer)));
            self.update_summary(dealer);
        }
    }

    /// Stores `payload` if it has the hash that `request` names. A correct peer may serve an item of another ceremony,
    /// so an oversized one is invalid, but no misbehavior.
    pub fn insert_payload(&mut self, request: Request, payload: Vec<u8>) -> Result<(), Misbehavior> {
        match request {
            Request::Dealing(hash) if compute_sha256(&payload) == hash.0 => {
                let is_oversized = payload.len() > self.parameters.dealing_size;
                self.dealings.entry(hash).or_insert(Item::new(Arc::new(payload), is_oversized));
                self.update_announcers(hash);
            }
            Request::Completion(hash) => {
                let is_oversized = payload.len() > self.parameters.max_completion_size;
                let completion = HashedCompletion::decode(&payload)?;
                if completion.get_hash() == hash {
                    self.completions.entry(hash).or_insert(Item::new(completion, is_oversized));
                    self.update_announcers(hash);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Records a verdict, which is `None` for an invalid dealing.
    pub fn set_dealing(&mut self, hash: Hash, verdict: Option<Arc<Dealing>>) {
        self.dealings.insert(hash, verdict.map_or(Item::Invalid, Item::Valid));
        self.update_announcers(hash);
    }

    /// Records a verdict, which is `None` for an invalid completion.
    pub fn set_completion(&mut self, hash: Hash, verdict: Option<CheckedCompletion>) {
        self.completions.insert(hash, verdict.map_or(Item::Invalid, Item::Valid));
        self.update_announcers(hash);
    }

    pub fn remove_completion(&mut self, hash: &Hash) {
        self.completions.remove(hash);
        self.update_announcers(*hash);
    }

    pub fn encode_item(&self, request: &Request) -> Option<Vec<u8>> {
        match request {
            Request::Dealing(hash) => Some(self.find_dealing(hash)?.encode()),
            Request::Completion(hash) => {
                Some(self.completions.get(hash)?.get_valid()?.find_completion()?.encode())
            }
            Request::CompletionList { ceremony, .. } if *ceremony == self.parameters.get_id() => {
                Some(encode_value(&self.first_completions))
            }
            _ => None,
        }
    }

    pub fn get_status(&self, request: &Request) -> ItemStatus {
        let status = match request {
            Request::Dealing(hash) => self.dealings.get(hash).map(Item::get_status),
            Request::Completion(hash) => self.completions.get(hash).map(Item::get_status),
            _ => None,
        };
        status.unwrap_or(ItemStatus::Missing)
    }

    pub fn get_announcement(&self, dealer: u16) -> Announcement {
        self.summaries.get(usize::from(dealer)).map(|summary| summary.announcement).unwrap_or_default()
    }

    pub fn get_first_completions(&self) -> &[Option<Hash>] {
        &self.first_completions
    }

    /// Returns each dealer with what it has announced.
    pub fn iterate_announcements(&self) -> impl Iterator<Item = (u16, &Announcement)> {
        (0..).zip(self.summaries.iter().map(|summary| &summary.announcement))
    }

    /// Returns each dealer whose announced dealing is missing, with that hash.
    pub fn iterate_missing_dealings(&self) -> impl Iterator<Item = (u16, Hash)> {
        let missing =
            (0..).zip(&self.summaries).filter(|(_, summary)| summary.status.dealing == ItemStatus::Missing);
        missing.filter_map(|(dealer, summary)| Some((dealer, summary.announcement.dealing?)))
    }

    /// Returns the dealing and the completion that `dealer` has announced, if it has both.
    pub fn find_announced_name(&self, dealer: u16) -> Option<CompleteDealing> {
        let Announcement { dealing, completion, .. } = self.get_announcement(dealer);
        Some(CompleteDealing { dealer, dealing_hash: dealing?, completion_hash: completion? })
    }

    pub fn find_dealing(&self, hash: &Hash) -> Option<&Arc<Dealing>> {
        self.dealings.get(hash)?.get_valid()
    }

    /// Returns the valid dealing that `dealer` has announced.
    pub fn find_announced_dealing(&self, dealer: u16) -> Option<&Arc<Dealing>> {
        self.summaries.get(usize::from(dealer))?.dealing.as_ref()
    }

    /// Returns for how many dealers [`Self::find_announced_dealing`] succeeds.
    pub fn count_announced_dealings(&self) -> usize {
        self.dealing_count
    }

    pub fn get_name_status(&self, named: &CompleteDealing) -> NameStatus {
        match self.summaries.get(usize::from(named.dealer)) {
            Some(DealerSummary {
                announcement: Announcement { dealing: Some(dealing), completion: Some(completion), .. },
                status,
                ..
            }) if (dealing, completion) == (&named.dealing_hash, &named.completion_hash) => *status,
            _ => self.compute_name_status(named),
        }
    }

    /// Returns the items that `named` names, if they are valid and belong together.
    pub fn find_complete(&self, named: &CompleteDealing) -> Option<&CheckedCompletion> {
        self.completions
            .get(&named.completion_hash)?
            .get_valid()
            .filter(|checked| checked.get_name() == *named)
    }

    /// Returns whether `hash` is known not to be that of a valid dealing of `dealer`.
    pub fn is_dealing_invalid(&self, dealer: u16, hash: &Hash) -> bool {
        match self.dealings.get(hash) {
            Some(Item::Valid(dealing)) => dealing.get_dealer() != dealer,
            Some(Item::Invalid) => true,
            Some(Item::Unverified(_)) | None => dealer >= self.parameters.dealers.get_size(),
        }
    }

    fn is_name_invalid(&self, named: &CompleteDealing) -> bool {
        self.is_dealing_invalid(named.dealer, &named.dealing_hash)
            || match self.completions.get(&named.completion_hash) {
                Some(Item::Unverified(completion)) => completion.dealing_hash != named.dealing_hash,
                Some(Item::Valid(checked)) => checked.get_name() != *named,
                Some(Item::Invalid) => true,
                None => false,
            }
    }

    pub fn iterate_unverified_dealings(&self) -> impl Iterator<Item = (Hash, &Arc<Vec<u8>>)> {
        self.dealings.iter().filter_map(|(hash, item)| Some((*hash, item.get_unverified()?)))
    }

    pub fn find_unverified_completion(&self, hash: &Hash) -> Option<&HashedCompletion> {
        self.completions.get(hash)?.get_unverified()
    }

    /// Bounds the memory of the items that neither a dealer has announced nor `used` names.
    pub fn evict_unused(&mut self, used: impl Iterator<Item = Hash>) {
        if self.dealings.len() + self.completions.len() > MAX_ITEMS_PER_MEMBER * self.summaries.len() {
            let used: BTreeSet<Hash> = self.announcers.iter().map(|(hash, _)| *hash).chain(used).collect();
            self.dealings.retain(|hash, _| used.contains(hash));
            self.completions.retain(|hash, _| used.contains(hash));
        }
    }

    fn compute_name_status(&self, named: &CompleteDealing) -> NameStatus {
        NameStatus {
            dealing: self.get_status(&Request::Dealing(named.dealing_hash)),
            completion: self.get_status(&Request::Completion(named.completion_hash)),
            is_complete: self.find_complete(named).is_some(),
            is_invalid: self.is_name_invalid(named),
        }
    }

    fn update_announcers(&mut self, hash: Hash) {
        let announcers = self.announcers.range((hash, 0)..=(hash, u16::MAX));
        for (_, dealer) in Vec::from_iter(announcers.copied()) {
            self.update_summary(dealer);
        }
    }

    fn update_summary(&mut self, dealer: u16) {
        let Some(hash) = self.get_announcement(dealer).dealing else { return };
        let dealing = self.find_dealing(&hash).filter(|dealing| dealing.get_dealer() == dealer).cloned();
        let status = match self.find_announced_name(dealer) {
            Some(named) => self.compute_name_status(&named),
            None => NameStatus { dealing: self.get_status(&Request::Dealing(hash)), ..NameStatus::default() },
        };
        let summary = &mut self.summaries[usize::from(dealer)];
        self.dealing_count =
            self.dealing_count + usize::from(dealing.is_some()) - usize::from(summary.dealing.is_some());
        (summary.dealing, summary.status) = (dealing, status);
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::bytes::Bytes;

    use super::*;
    use crate::ceremony::dkg::test_ceremony::TestCeremony;

    #[test]
    fn replaces_an_announced_completion_only_until_it_is_downloaded() {
        let mut ceremony = TestCeremony::new(4);
        let [first, second, third] = [(); 3].map(|()| ceremony.create_items(1, true));
        ceremony.announce_items(&first, true);
        ceremony.announce_items(&second, true);
        ceremony.deliver_items(&second);
        ceremony.announce_items(&third, true);
        assert_eq!(ceremony.board.items.find_announced_name(1), Some(second.name));
    }

    #[test]
    fn summaries_follow_each_change_of_an_item_that_two_dealers_announce() {
        let mut ceremony = TestCeremony::new(4);
        let [replaced, mut items] = [(); 2].map(|()| ceremony.create_items(1, true));
        let name = items.name;
        let assert_summaries = |store: &ItemStore, expected_count| {
            for named in [1, 2].map(|dealer| store.find_announced_name(dealer).unwrap()) {
                assert_eq!(store.get_name_status(&named), store.compute_name_status(&named));
            }
            assert_eq!(store.count_announced_dealings(), expected_count);
            [1, 2].map(|dealer| store.get_name_status(&CompleteDealing { dealer, ..name }).is_complete)
        };
        ceremony.announce_items(&replaced, true);
        ceremony.announce_items(&items, true);
        items.name.dealer = 2;
        ceremony.announce_items(&items, true);
        assert_eq!(assert_summaries(&ceremony.board.items, 0), [false; 2]);
        ceremony.deliver_items(&items);
        assert_eq!(assert_summaries(&ceremony.board.items, 0), [false; 2]);
        ceremony.run_passes(|context, downloader, board| board.require_announced(context, downloader, name));
        assert_eq!(assert_summaries(&ceremony.board.items, 1), [true, false]);
        ceremony.board.items.remove_completion(&name.completion_hash);
        assert_eq!(assert_summaries(&ceremony.board.items, 1), [false; 2]);
    }

    #[test]
    fn ignores_a_payload_with_another_hash() {
        let mut ceremony = TestCeremony::new(4);
        let [first, second] = [1, 2].map(|dealer| ceremony.create_items(dealer, true));
        for ((request, _), (_, payload)) in first.responses.into_iter().zip(second.responses) {
            ceremony.board.items.insert_payload(request, payload).unwrap();
            assert_eq!(ceremony.board.items.get_status(&request), ItemStatus::Missing);
        }
    }

    #[test]
    fn rejects_an_oversized_dealing_without_blaming_its_server() {
        let items = &mut TestCeremony::new(4).board.items;
        let payload = vec![0; items.parameters.dealing_size + 1];
        let hash = Bytes(compute_sha256(&payload));
        assert_eq!(items.insert_payload(Request::Dealing(hash), payload), Ok(()));
        assert!(items.is_dealing_invalid(0, &hash));
    }

    #[test]
    fn evicts_only_items_that_are_neither_announced_nor_used() {
        let mut ceremony = TestCeremony::new(4);
        let all = [(); 4 * MAX_ITEMS_PER_MEMBER].map(|()| ceremony.create_items(1, true));
        ceremony.announce_items(&all[0], true);
        all.iter().for_each(|items| ceremony.deliver_items(items));
        ceremony.board.items.evict_unused([all[1].name.completion_hash].into_iter());
        let kept = BTreeSet::from_iter(ceremony.board.items.completions.keys().copied());
        assert_eq!(kept, [0, 1].map(|index| all[index].name.completion_hash).into());
    }
}
