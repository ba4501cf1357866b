//! The journal's frames and the history's files. These targets compute the checksums that guard their decoders.

use std::fs;

use pelagic_certificate::{Certificate, compute_final_size};
use pelagic_history::History;
use pelagic_node::StoppedNode;

use crate::Seed;
use crate::network::{CHAIN, MEMBER_COUNT, TRACE};
use crate::properties::decode_bounded;

const JOURNAL_FILE_SIZE: usize = 128 << 10;
const JOURNAL_GENERATION: u64 = 0x1234_5678_9abc_def0;

/// Splits `input` into a part whose size its first two bytes give, and the remainder.
fn split_input(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (size, remainder) = input.split_first_chunk()?;
    remainder.split_at_checked(u16::from_le_bytes(*size).into())
}

fn join_input(first_part: &[u8], remainder: &[u8]) -> Vec<u8> {
    [&(first_part.len() as u16).to_le_bytes(), first_part, remainder].concat()
}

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

fn get_record_file_name() -> String {
    format!("certificates-v1-{}.bin", compute_final_size(MEMBER_COUNT))
}

pub fn generate_seeds() -> Vec<Seed> {
    let directory = tempfile::tempdir().unwrap();
    let history = History::open(directory.path(), TRACE.anchor.as_ref().unwrap()).unwrap();
    history.insert(&TRACE.certificates.values().take(4).cloned().collect::<Vec<_>>()).unwrap();
    history.sync().unwrap();
    let bounds = history.get_ranges().into_iter().flat_map(|range| [*range.start(), *range.end()]);
    let records = fs::read(directory.path().join(get_record_file_name())).unwrap();
    vec![
        ("history", join_input(&bounds.flat_map(u64::to_be_bytes).collect::<Vec<_>>(), &records)),
        ("history", join_input(&[], &records)),
        ("journal", join_input(&[], &[])),
        (
            "journal",
            join_input(&encode_payload(TRACE.records.iter().take(3)), &JOURNAL_GENERATION.to_le_bytes()),
        ),
    ]
}
