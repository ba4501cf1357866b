//! Heap use at 400 members. The allocator counts the whole process, so this binary has one test.

use peak_alloc::PeakAlloc;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_dkg::{Ceremony, DecryptionKey};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const MEMBER_COUNT: usize = 400;

#[test]
fn dealings_take_under_45_kb_each_and_their_checks_under_4_mb() {
    let rng = &mut RandomGenerator::from_seed([1; 32]);
    let (dealer_key, decryption_key) = (AuthenticationSecretKey::generate(rng), DecryptionKey::generate(rng));
    let dealer_keys = vec![dealer_key.derive_public_key(); MEMBER_COUNT];
    let receiver_keys = [Some(decryption_key.get_encryption_key()); MEMBER_COUNT];
    let ceremony = Ceremony::new([1; 32], dealer_keys, &receiver_keys, None).unwrap();
    let bytes = ceremony.create_dealing(0, &dealer_key, None, rng).encode_expanded();

    let initial_size = ALLOCATOR.current_usage();
    let verdicts = ceremony.verify_dealings(&[bytes.as_slice(); MEMBER_COUNT], rng);
    let dealings: Vec<_> = verdicts.iter().map(|verdict| verdict.as_ref().unwrap()).collect();
    assert_eq!(ceremony.check_sub_shares(0, &decryption_key, &dealings, rng), []);

    let dealing_size = (ALLOCATOR.current_usage() - initial_size) / MEMBER_COUNT;
    let temporary_size = ALLOCATOR.peak_usage() - ALLOCATOR.current_usage();
    println!(
        "expanded encoding {} bytes, dealing_size {dealing_size}, temporary_size {temporary_size}",
        bytes.len()
    );
    assert!(dealing_size < 45_000 && temporary_size < 4_000_000);
}
