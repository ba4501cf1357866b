//! The journal of earlier releases, the history's files and endorsements. These targets compute the checksums that guard their decoders.

use std::collections::BTreeMap;
use std::fs;

use pelagic_certificate::{Certificate, compute_final_size};
use pelagic_history::History;
use pelagic_protocol::types::endorsement_file::{ENDORSEMENT_PREFIX, EndorsementFile};
use pelagic_protocol::types::memory_store::MemoryStore;
use pelagic_protocol::types::object::ObjectId;
use pelagic_protocol::{Hash, Store};
use pelagic_storage::StoppedNode;

use crate::Seed;
use crate::network::{CHAIN, MEMBER_COUNT, TRACE};
use crate::properties::{decode_bounded, join_input, split_input};

const STORED_HEIGHT_COUNT: u64 = 4;
const JOURNAL_FILE_SIZE: usize = 128 << 10;
const JOURNAL_GENERATION: u64 = 0x1234_5678_9abc_def0;

fn encode_payload<'a>(records: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<u8> {
    records
        .into_iter()
        .flat_map(|record| [&(record.len() as u32).to_le_bytes()[..], record].concat())
        .collect()
}

/// A journal of one commit and a torn write is refused, or yields exactly that commit's records.
pub fn check_journal(input: &[u8]) {
    let Some((payload, torn_write)) = split_input(input) else { return };
    let header = [&JOURNAL_GENERATION.to_le_bytes()[..], &(payload.len() as u32).to_le_bytes()].concat();
    let checksum = crc32fast::hash(&[&0u64.to_le_bytes(), &header[..], payload].concat());
    let directory = tempfile::tempdir().unwrap();
    let format = serde_json::json!({
        "version": 2, "genesis_hash": CHAIN.genesis.hash, "transport_key": CHAIN.file.members[0].transport_key,
    });
    fs::write(directory.path().join("format.json"), format.to_string()).unwrap();
    fs::write(directory.path().join("journal-1"), vec![0; JOURNAL_FILE_SIZE]).unwrap();
    let [intact_payload, torn_payload] = [&[], torn_write].map(|suffix| {
        let mut content = [&header[..], &checksum.to_le_bytes(), payload, suffix].concat();
        content.resize(JOURNAL_FILE_SIZE, 0);
        fs::write(directory.path().join("journal-0"), content).unwrap();
        let node = decode_bounded(input, |_| StoppedNode::open(directory.path())).ok()?;
        Some(encode_payload(node.get_journal_records()))
    });
    assert_eq!(intact_payload, torn_payload);
    let is_padding = |suffix: &[u8]| suffix.is_empty() || suffix.starts_with(&[0xff; 4]);
    let is_whole = |decoded: Vec<u8>| payload.strip_prefix(&decoded[..]).is_some_and(is_padding);
    assert!(intact_payload.map_or(!payload.is_empty(), is_whole));
}

/// With any checkpoint and record file, a history serves exactly the records whose checksums and signatures are valid.
pub fn check_history(input: &[u8]) {
    let Some((ranges, records)) = split_input(input) else { return };
    let (anchor, directory) = (TRACE.anchor.as_ref().unwrap(), tempfile::tempdir().unwrap());
    let checkpoint = [ranges, &crc32fast::hash(ranges).to_be_bytes()].concat();
    fs::write(directory.path().join("anchor.json"), anchor.to_json()).unwrap();
    fs::write(directory.path().join("ranges-v1.bin"), checkpoint).unwrap();
    fs::write(directory.path().join(get_record_file_name()), records).unwrap();
    let history = History::open(directory.path(), anchor).unwrap();
    let size = compute_final_size(MEMBER_COUNT);
    for (height, record) in (1u64..).zip(records.chunks_exact(size + size_of::<u32>())) {
        let (encoded, checksum) = record.split_at(size);
        let expected =
            crc32fast::hash(&[anchor.to_json().as_bytes(), &height.to_be_bytes(), encoded].concat());
        let is_intact = checksum == expected.to_be_bytes()
            && Certificate::decode(encoded)
                .and_then(|certificate| certificate.verify_final(anchor))
                .is_ok_and(|certificate| certificate.body.height == height);
        assert_eq!(
            history.read_range(height, 3).unwrap().first().map(Vec::as_slice),
            is_intact.then_some(encoded)
        );
    }
}

/// With any snapshot and file of ends, a history that opens serves each intact record, and no invalid copy.
pub fn check_snapshot(input: &[u8]) {
    let Some((ends, payload)) = split_input(input) else { return };
    let (anchor, directory) = (TRACE.anchor.as_ref().unwrap(), write_history());
    let checksum = crc32fast::hash(&[anchor.to_json().as_bytes(), payload].concat());
    for index in 0..5 {
        let snapshot = [&checksum.to_be_bytes(), payload].concat();
        fs::write(directory.path().join(format!("synced-{index}.bin")), snapshot).unwrap();
    }
    fs::write(directory.path().join("ends-v1.bin"), [ends, &crc32fast::hash(ends).to_be_bytes()].concat())
        .unwrap();
    let Ok(history) = History::open(directory.path(), anchor) else { return };
    for height in 1..=2 * STORED_HEIGHT_COUNT {
        let record = history.read_range(height, 1).unwrap().pop();
        assert!(record.is_some() || height > STORED_HEIGHT_COUNT, "height {height} is lost");
        assert!(record.is_none_or(|record| TRACE.certificates[&record].body.height == height));
    }
}

/// With any index, an endorsement file yields only objects that match their identifiers.
pub fn check_endorsement(input: &[u8]) {
    let Some((index, objects)) = split_input(input) else { return };
    let footer = (Hash::compute_tagged("PELAGIC-ENDORSEMENT-INDEX-V1", &index), index.len() as u32, 1u8);
    let (store, (name, _)) = (MemoryStore::default(), find_endorsement());
    let entries = borsh::from_slice::<Vec<(ObjectId, Option<(u64, u32)>, (u64, u32))>>(index);
    let ids = Vec::from_iter(entries.into_iter().flatten().map(|(id, ..)| id));
    for blob in [input, &[objects, index, &borsh::to_vec(&footer).unwrap()].concat()] {
        store.write_blob(name, blob).unwrap();
        for id in ids.iter().chain([&ObjectId::Entry(Hash::ZERO)]) {
            let object = decode_bounded(blob, |_| EndorsementFile::find_object(&store, id)).unwrap();
            assert!(object.is_none_or(|object| id.matches_encoding(&object)));
        }
    }
}

fn find_endorsement() -> (&'static String, &'static Vec<u8>) {
    TRACE.blobs.iter().find(|(name, _)| name.starts_with(ENDORSEMENT_PREFIX)).unwrap()
}

/// Returns a synced history of the first [`STORED_HEIGHT_COUNT`] heights.
fn write_history() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let history = History::open(directory.path(), TRACE.anchor.as_ref().unwrap()).unwrap();
    let certificates = TRACE.certificates.values().filter(|each| each.body.height <= STORED_HEIGHT_COUNT);
    history.insert(&Vec::from_iter(certificates.cloned())).unwrap();
    history.sync().unwrap();
    directory
}

fn get_record_file_name() -> String {
    format!("certificates-v1-{}.bin", compute_final_size(MEMBER_COUNT))
}

pub fn generate_seeds() -> Vec<Seed> {
    let (directory, bounds) = (write_history(), [1, STORED_HEIGHT_COUNT]);
    let copies = TRACE.certificates.iter().map(|(encoded, each)| (each.body.height, encoded.clone()));
    let snapshot = (9u64, vec![bounds], vec![[1, 6u64]], BTreeMap::from_iter(copies.take(6)));
    let (remainder, footer) = find_endorsement().1.split_last_chunk::<37>().unwrap();
    let (_, index_size, _): (Hash, u32, u8) = borsh::from_slice(footer).unwrap();
    let (objects, index) = remainder.split_at(remainder.len() - index_size as usize);
    let records = fs::read(directory.path().join(get_record_file_name())).unwrap();
    vec![
        ("history", join_input(bounds.map(u64::to_be_bytes).as_flattened(), &records)),
        ("endorsement", join_input(index, objects)),
        ("snapshot", join_input(&[0; 16], &borsh::to_vec(&snapshot).unwrap())),
        ("history", join_input(&[], &records)),
        ("journal", join_input(&[], &[])),
        (
            "journal",
            join_input(&encode_payload(TRACE.records.iter().take(3)), &JOURNAL_GENERATION.to_le_bytes()),
        ),
    ]
}
