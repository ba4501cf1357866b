//! Peer messages, log entries, journal records and sharings.

use std::hint::black_box;

use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::sha256::Sha256;
use pelagic_dkg::PublicSharing;
use pelagic_protocol::types::entry::{Draft, Entry};
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::message::Message;
use pelagic_protocol::types::object::{ObjectId, ObjectKind, Origin};
use pelagic_protocol::types::record::Record;
use pelagic_protocol::types::sharing::{Sharing, SharingRecord};
use pelagic_protocol::{Hash, Store, read_journal_certificates};

use crate::Seed;
use crate::network::{TRACE, run_network};
use crate::properties::{decode_bounded, decode_canonical};
use pelagic_protocol::types::memory_store::MemoryStore;

const FORGERIES_PER_MESSAGE: usize = 32;

/// A peer message has one encoding.
pub fn check_message(input: &[u8]) {
    let Ok(message) = decode_bounded(input, Message::decode) else { return };
    assert_eq!(message.encode(), input);
    if let Message::Agreement(message) = message {
        black_box(message.get_position());
    }
}

/// A log entry, draft or log file has one encoding, and a stored entry is found by its hash.
pub fn check_entry(input: &[u8]) {
    decode_canonical::<Draft>(input);
    decode_canonical::<LogFile>(input);
    let Some(entry) = decode_canonical::<Entry>(input) else { return };
    let (hash, store) = (entry.compute_hash(), MemoryStore::default());
    store.write_blob(&ObjectId::Entry(hash).get_blob_name(), input).unwrap();
    assert_eq!(*Entry::read_from(&store, hash, Origin::Foreign).unwrap(), entry);
}

/// A journal record has one encoding, and `audit` accepts the same records as a validator.
pub fn check_record(input: &[u8]) {
    let record = decode_canonical::<Record>(input);
    let certificate_count = read_journal_certificates(&[input.to_vec()]).ok().map(|list| list.len());
    assert_eq!(certificate_count, record.map(|record| matches!(record, Record::Certificate(_)).into()));
}

/// A sharing has one encoding, and one from a peer is accepted only if its points pass the full check.
pub fn check_sharing(input: &[u8]) {
    decode_canonical::<SharingRecord<Vec<Hash>>>(input);
    let Some(record) = decode_canonical::<SharingRecord>(input) else { return };
    if let Ok(public) = decode_bounded(&record.public_sharing, PublicSharing::decode_unchecked) {
        assert_eq!(public.encode(), record.public_sharing);
    }
    let (root, store) = (record.encode().0, MemoryStore::default());
    store.write_blob(&ObjectId::Sharing(root).get_blob_name(), input).unwrap();
    let fetched = Sharing::read_from(&store, root, Origin::Foreign).ok();
    assert_eq!(
        fetched.map(|sharing| (*sharing.public).clone()),
        PublicSharing::decode(&record.public_sharing).ok()
    );
}

/// Three correct validators finalize one chain, although the fourth also sends edited copies of its messages.
///
/// A run is too slow for coverage to guide single edits, so `input` seeds the choice of thousands.
pub fn check_validator(input: &[u8]) {
    let rng = &mut RandomGenerator::from_seed(Sha256::new().chain(input).finalize());
    run_network(|original| (0..FORGERIES_PER_MESSAGE).map(|_| forge_message(original, rng)).collect());
}

fn forge_message(original: &[u8], rng: &mut RandomGenerator) -> Vec<u8> {
    let mut payload = original.to_vec();
    for _ in 0..=rng.generate_u64().trailing_zeros() {
        // Tags, lengths and counters have lower bytes than hashes and points, so a minimum favors them.
        let [operation, operand, sample_count] = rng.generate_array();
        let offsets = (0..=sample_count % 8).map(|_| rng.generate_u64() as usize % original.len());
        let suffix = &mut payload[offsets.min_by_key(|offset| original[*offset] / 32).unwrap()..];
        match operation % 6 {
            0 => suffix[0] ^= 1 << (operand % 8),
            1 => suffix[0] = suffix[0].wrapping_add(operand % 8).wrapping_sub(3),
            2 => suffix[0] = operand % 8,
            3 => suffix.iter_mut().take(1 << (operand % 6)).for_each(|byte| *byte = 0),
            _ => suffix.iter_mut().take(2 << (operand % 3)).for_each(|byte| *byte = u8::MAX),
        }
    }
    payload
}

pub fn generate_seeds() -> Vec<Seed> {
    let mut seeds: Vec<Seed> = TRACE.records.iter().map(|record| ("record", record.clone())).collect();
    for encoded in &TRACE.messages {
        seeds.push(("message", encoded.to_vec()));
        if let Ok(Message::Response { payload, .. }) = Message::decode(encoded)
            && borsh::from_slice::<Draft>(&payload).is_ok()
        {
            seeds.push(("entry", payload));
        }
    }
    for (prefix, target) in [("entry-", "entry"), ("log-", "entry"), ("sharing-", "sharing")] {
        let blobs = TRACE.blobs.iter().filter(|(name, _)| name.starts_with(prefix));
        seeds.extend(blobs.map(|(_, blob)| (target, blob.clone())));
    }
    seeds.push(("validator", vec![0; 8]));
    seeds
}
