//! The entries of the erasure record, of which there are about three for each of the last [`RETAINED_LOG_COUNT`] epochs.
//!
//! | entry of 32 bytes | content |
//! | --- | --- |
//! | a secret without a control log, or one that 0.3.0 erased | its digest |
//! | any other secret | 4 bytes of the owner's hash, the log (4), and 24 bytes of its digest |
//! | the *watermark* | the same with a digest of the owner and the log. It stands for all secrets of lower logs |
//! | the [`FloorMark`] | the same, with the floor's index (4) and `is_revoked` (1) before 19 bytes of their digest |

use std::collections::BTreeSet;

use pelagic_crypto::sha256::Sha256;
use pelagic_types::identifiers::{CeremonyId, ControlLogId};
use pelagic_types::secret_name::SecretName;

use crate::Owner;

const SECRET_DOMAIN: &[u8] = b"pelagic-erased-secret-v1";
const OWNER_DOMAIN: &[u8] = b"pelagic-erasure-owner-v1";
/// The watermark stays this far below every stored secret, so a backup can still restore a share that a disk has lost.
const RETAINED_LOG_COUNT: u32 = 256;

type Entry = [u8; 32];

/// The highest floor that the owner has stored. Only the greatest mark counts, so a revocation is final for its floor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FloorMark {
    pub floor: CeremonyId,
    /// Whether the owner may have held a share of a ceremony at or above `floor`.
    pub is_revoked: bool,
}

pub(super) struct Entries {
    /// Another chain's logs, or another validator's, may share the files.
    owner_hash: [u8; 32],
    entries: BTreeSet<Entry>,
}

impl Entries {
    pub fn new(owner: Owner) -> Self {
        let hasher = Sha256::new().chain(OWNER_DOMAIN).chain(owner.genesis_hash.0);
        Self { owner_hash: hasher.chain(owner.transport_key.0).finalize(), entries: BTreeSet::new() }
    }

    pub fn contains_secret(&self, name: &str, content: &[u8]) -> bool {
        self.list_entries(name, content).iter().any(|entry| self.entries.contains(entry))
            || find_log(name).is_some_and(|log| log < self.find_watermark())
    }

    /// Adds a secret, and raises the watermark as far as the `stored_names` permit.
    pub fn add_secret<'a>(
        &mut self,
        name: &str,
        content: &[u8],
        stored_names: impl Iterator<Item = &'a str>,
    ) {
        self.entries.insert(self.list_entries(name, content)[0]);
        let stored_names = Vec::from_iter(stored_names);
        // M4: no ceremony below the floor can still yield a share.
        if stored_names.iter().any(|name| matches!(SecretName::parse_name(name), Some(SecretName::Floor(_))))
            && let Some(lowest_log) = stored_names.into_iter().filter_map(find_log).min()
            && lowest_log > RETAINED_LOG_COUNT
        {
            self.entries.insert(self.build_watermark(lowest_log - RETAINED_LOG_COUNT));
        }
        self.remove_covered();
    }

    /// Removes a secret that the node stores again. Returns whether it was listed.
    pub fn remove_secret(&mut self, name: &str, content: &[u8]) -> bool {
        let (is_listed, watermark) = (self.contains_secret(name, content), self.find_watermark());
        self.list_entries(name, content).iter().for_each(|entry| _ = self.entries.remove(entry));
        if let Some(log) = find_log(name).filter(|log| *log < watermark) {
            self.entries.remove(&self.build_watermark(watermark));
            self.entries.insert(self.build_watermark(log));
        }
        is_listed
    }

    pub fn find_floor_mark(&self) -> Option<FloorMark> {
        self.iterate_floor_marks().next_back()
    }

    pub fn raise_floor_mark(&mut self, mark: FloorMark) {
        self.entries.extend(self.encode_floor_mark(mark));
        self.remove_covered();
    }

    pub fn revoke_floor(&mut self) {
        if let Some(mark) = self.find_floor_mark() {
            self.raise_floor_mark(FloorMark { is_revoked: true, ..mark });
        }
    }

    /// Removes the mark of a floor that is not revoked. Returns whether there was one.
    pub fn remove_floor(&mut self) -> bool {
        let mark = self.find_floor_mark().filter(|mark| !mark.is_revoked);
        mark.and_then(|mark| self.encode_floor_mark(mark)).is_some_and(|entry| self.entries.remove(&entry))
    }

    pub fn merge_encoding(&mut self, encoded: &[u8]) {
        self.entries.extend(encoded.as_chunks().0);
        self.remove_covered();
    }

    pub fn encode(&self) -> Vec<u8> {
        self.entries.iter().flatten().copied().collect()
    }

    /// Returns the entry of a secret, and its digest.
    fn list_entries(&self, name: &str, content: &[u8]) -> [Entry; 2] {
        // A name has no zero byte.
        let digest =
            Sha256::new().chain(SECRET_DOMAIN).chain(name.as_bytes()).chain([0]).chain(content).finalize();
        [find_log(name).map_or(digest, |log| self.build_entry(log, digest)), digest]
    }

    fn build_watermark(&self, log: u32) -> Entry {
        self.build_entry(log, Sha256::new().chain(self.owner_hash).chain(log.to_be_bytes()).finalize())
    }

    fn build_entry(&self, log: u32, mut digest: [u8; 32]) -> Entry {
        digest[..4].copy_from_slice(&self.owner_hash[..4]);
        digest[4..8].copy_from_slice(&log.to_be_bytes());
        digest
    }

    /// The entries ascend like their marks.
    fn encode_floor_mark(&self, FloorMark { floor, is_revoked }: FloorMark) -> Option<Entry> {
        let mut entry = self.build_entry(floor.log.0.try_into().ok()?, [0; 32]);
        entry[8..12].copy_from_slice(&floor.index.to_be_bytes());
        entry[12] = is_revoked.into();
        let digest = Sha256::new().chain(self.owner_hash).chain(&entry[..13]).finalize();
        entry[13..].copy_from_slice(&digest[13..]);
        Some(entry)
    }

    fn iterate_floor_marks(&self) -> impl DoubleEndedIterator<Item = FloorMark> {
        self.iterate_own_entries().filter_map(|entry| {
            let floor = CeremonyId { log: ControlLogId(get_log(entry).into()), index: read_u32(entry, 8) };
            let mark = FloorMark { floor, is_revoked: entry[12] == 1 };
            (entry[12] <= 1 && self.encode_floor_mark(mark) == Some(*entry)).then_some(mark)
        })
    }

    fn iterate_own_entries(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.range(self.build_entry(0, [0; 32])..=self.build_entry(u32::MAX, [0xff; 32]))
    }

    fn find_watermark(&self) -> u32 {
        self.iterate_own_entries()
            .rfind(|entry| **entry == self.build_watermark(get_log(entry)))
            .map_or(0, get_log)
    }

    fn remove_covered(&mut self) {
        let covered = self.build_entry(0, [0; 32])..self.build_entry(self.find_watermark(), [0; 32]);
        let lower_marks = self.iterate_floor_marks().rev().skip(1);
        let lower_marks = Vec::from_iter(lower_marks.filter_map(|mark| self.encode_floor_mark(mark)));
        self.entries.retain(|entry| !covered.contains(entry) && !lower_marks.contains(entry));
    }
}

fn get_log(entry: &Entry) -> u32 {
    read_u32(entry, 4)
}

fn read_u32(entry: &Entry, offset: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| entry[offset + index]))
}

fn find_log(name: &str) -> Option<u32> {
    find_ceremony(name)?.log.0.try_into().ok()
}

pub(super) fn find_ceremony(name: &str) -> Option<CeremonyId> {
    match SecretName::parse_name(name)? {
        SecretName::Share { ceremony: position, .. }
        | SecretName::FreshKey(position)
        | SecretName::Floor(position) => Some(position),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::bytes::Bytes;

    use super::*;

    fn create_entries(chain: u8) -> Entries {
        Entries::new(Owner { genesis_hash: Bytes([chain; 32]), transport_key: Bytes([1; 32]).into() })
    }

    fn format_key(log: u32) -> String {
        format!("fresh-{log:012}-0000")
    }

    /// Erases a key of each log up to 1,000, while `list_stored` gives the other secrets.
    fn erase_keys(list_stored: fn(u32) -> Vec<String>) -> Entries {
        let mut entries = create_entries(0);
        for log in 0..=1000 {
            entries.add_secret(&format_key(log), &[1], list_stored(log).iter().map(String::as_str));
        }
        entries
    }

    fn list_floor(log: u32) -> Vec<String> {
        vec![format!("floor-{log:012}-0000")]
    }

    #[test]
    fn watermark_replaces_old_entries_only_for_its_owner() {
        let encoded = erase_keys(list_floor).encode();
        assert_eq!(encoded.len() / 32, RETAINED_LOG_COUNT as usize + 2);
        let [own, other] = [0, 1].map(|chain| {
            let mut entries = create_entries(chain);
            entries.merge_encoding(&encoded);
            entries
        });
        assert!((0..=1000).all(|log| own.contains_secret(&format_key(log), &[1])));
        assert_eq!([743, 744].map(|log| own.contains_secret(&format_key(log), &[2])), [true, false]);
        assert!(!other.contains_secret(&format_key(5), &[2]) && other.encode() == encoded);
    }

    #[test]
    fn watermark_needs_a_floor_and_stays_below_each_stored_secret() {
        let list_old_key = |log| [list_floor(log), vec![format_key(300)]].concat();
        assert_eq!(erase_keys(list_old_key).find_watermark(), 300 - RETAINED_LOG_COUNT);
        assert_eq!(erase_keys(|log| vec![format_key(log)]).find_watermark(), 0);
    }

    #[test]
    fn no_flipped_bit_lists_a_needed_secret() {
        let mut entries = create_entries(0);
        entries.add_secret("launch", &[1], list_floor(1000).iter().map(String::as_str));
        let encoded = entries.encode();
        for bit in 0..encoded.len() * 8 {
            let (mut corrupt, mut entries) = (encoded.clone(), create_entries(0));
            corrupt[bit / 8] ^= 1 << (bit % 8);
            entries.merge_encoding(&corrupt);
            assert!(!entries.contains_secret(&format_key(744), &[1]), "bit {bit}");
        }
    }

    #[test]
    fn only_the_greatest_intact_floor_mark_of_the_owner_counts() {
        let create_mark = |log, index, is_revoked| FloorMark {
            floor: CeremonyId { log: ControlLogId(log), index },
            is_revoked,
        };
        let marks = [(1, 256, true), (2, 0, false), (2, 0, true), (2, 1, false)];
        let marks = marks.map(|(log, index, is_revoked)| create_mark(log, index, is_revoked));
        let mut entries = create_entries(0);
        for (count, mark) in (1..).zip(marks) {
            marks[..count].iter().rev().for_each(|mark| entries.raise_floor_mark(*mark));
            assert_eq!((entries.find_floor_mark(), entries.encode().len()), (Some(mark), 32));
        }
        let find_mark = |chain, encoded: &[u8]| {
            let mut entries = create_entries(chain);
            entries.merge_encoding(encoded);
            entries.find_floor_mark()
        };
        assert_eq!([0, 1].map(|chain| find_mark(chain, &entries.encode())), [Some(marks[3]), None]);
        for bit in 0..256 {
            let mut corrupt = entries.encode();
            corrupt[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(find_mark(0, &corrupt), None, "bit {bit}");
        }
    }

    #[test]
    fn stored_secret_lowers_the_watermark() {
        let mut entries = erase_keys(list_floor);
        assert!(entries.remove_secret(&format_key(10), &[2]));
        assert_eq!([9, 10].map(|log| entries.contains_secret(&format_key(log), &[2])), [true, false]);
    }

    #[test]
    fn digest_of_an_earlier_release_lists_its_secret() {
        let digest = Sha256::new().chain(b"pelagic-erased-secret-v1fresh-000000000900-0000\0\x07").finalize();
        let mut entries = erase_keys(list_floor);
        entries.merge_encoding(&digest);
        assert!(entries.contains_secret(&format_key(900), &[7]));
    }
}
