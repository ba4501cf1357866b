//! Heap use at 400 members. The allocator counts the whole process, so this binary has one test.

use peak_alloc::PeakAlloc;
use pelagic_crypto::discrete_log::search_logarithms_vartime;
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_dkg::{Ceremony, DecryptionKey, Format};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const MEMBER_COUNT: usize = 400;

#[test]
fn dealings_their_checks_and_the_chunk_search_use_bounded_memory() {
    let rng = &mut RandomGenerator::from_seed([1; 32]);
    let (dealer_key, decryption_key) = (AuthenticationSecretKey::generate(rng), DecryptionKey::generate(rng));
    let dealer_keys = vec![dealer_key.derive_public_key(); MEMBER_COUNT];
    let receiver_keys = [Some(decryption_key.get_encryption_key()); MEMBER_COUNT];
    let ceremony = Ceremony::new(Format::V2, [1; 32], dealer_keys, &receiver_keys, None).unwrap();
    let bytes = ceremony.derive_dealing(0, &dealer_key, &SecretScalar::generate(rng)).encode();

    let initial_size = ALLOCATOR.current_usage();
    let verdicts = ceremony.verify_dealings(&[bytes.as_slice(); MEMBER_COUNT], rng);
    let dealings: Vec<_> = verdicts.iter().map(|verdict| verdict.as_ref().unwrap()).collect();
    assert_eq!(ceremony.check_sub_shares(0, &decryption_key, &dealings, rng), []);

    let dealing_size = (ALLOCATOR.current_usage() - initial_size) / MEMBER_COUNT;
    let temporary_size = ALLOCATOR.peak_usage() - ALLOCATOR.current_usage();
    println!("encoding {} bytes, dealing_size {dealing_size}, temporary_size {temporary_size}", bytes.len());
    assert!(dealing_size < 45_000 && temporary_size < 4_000_000);

    let size_before_search = ALLOCATOR.current_usage();
    assert!(search_logarithms_vartime(&vec![G1Affine::GENERATOR; 133 * 16], 1 << 36).is_some());
    assert!(ALLOCATOR.peak_usage() - size_before_search < 19_000_000);
    assert_eq!(ALLOCATOR.current_usage(), size_before_search);
}
