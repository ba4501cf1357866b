//! Carries of Poly1305 and of the ChaCha20 block counter that random inputs do not reach.

mod backends;

use backends::run_with_each_backend;
use pelagic_crypto::chacha20::{BLOCK_SIZE, apply_keystream};
use pelagic_crypto::poly1305::compute_tag;
use pelagic_crypto::random::RandomGenerator;
use poly1305::universal_hash::KeyInit;

/// The multiplier of RFC 8439 appendix A.3, vectors 10 and 11.
const RFC_MULTIPLIER: u128 = 4 << 64 | 1;

/// Returns the tag of `blocks` with a zero mask, after comparing it with RustCrypto's.
fn compute_checked_tag(multiplier: u128, blocks: &[u128]) -> u128 {
    let key: [u8; 32] = [multiplier.to_le_bytes(), [0; 16]].as_flattened().try_into().unwrap();
    let message: Vec<u8> = blocks.iter().flat_map(|block| block.to_le_bytes()).collect();
    let expected: [u8; 16] = poly1305::Poly1305::new(&key.into()).compute_unpadded(&message).into();
    assert_eq!(compute_tag(&key, &message), expected, "multiplier {multiplier:x}, blocks {blocks:x?}");
    u128::from_le_bytes(expected)
}

#[test]
fn poly1305_reduces_the_131_bit_results_of_rfc_8439() {
    run_with_each_backend(|| {
        let blocks = [0xb943_5e50_d794_35e3, 0x1_cd79_435e_50d7_9433, 0, 1];
        assert_eq!(compute_checked_tag(RFC_MULTIPLIER, &blocks), 0x55 << 64 | 0x14);
        assert_eq!(compute_checked_tag(RFC_MULTIPLIER, &blocks[..3]), 0x13);
    });
}

/// The published carry vectors are shorter than the 16 blocks from which the SIMD code runs.
#[test]
fn poly1305_lanes_reduce_sums_on_both_sides_of_the_modulus() {
    run_with_each_backend(|| {
        // With the multiplier 1, 16 blocks add up to their values plus 16 * 2^128, which is congruent to 20.
        for (offset, first_index) in
            (-40..=21i128).flat_map(|offset| (0..13).map(move |index| (offset, index)))
        {
            let mut blocks = [0; 16];
            blocks[first_index..][..4].fill(u128::MAX);
            blocks[first_index] -= (21 - offset) as u128;
            let expected = if offset < 0 { offset - 5 } else { offset };
            assert_eq!(compute_checked_tag(1, &blocks), expected as u128, "offset {offset}");
        }
    });
}

#[test]
fn poly1305_lanes_carry_across_every_limb_boundary() {
    let boundaries = [0, 44, 64, 88, 127].map(|bit| 1u128 << bit);
    let values: Vec<u128> =
        boundaries.iter().flat_map(|&power| [power, power - 1, !power, !(power - 1)]).collect();
    run_with_each_backend(|| {
        let mut rng = RandomGenerator::from_seed([1; 32]);
        for &multiplier in values.iter().chain(&[2, RFC_MULTIPLIER]) {
            for block_count in (16..34).cycle().take(900) {
                let blocks: Vec<u128> =
                    (0..block_count).map(|_| values[rng.generate_u64() as usize % values.len()]).collect();
                compute_checked_tag(multiplier, &blocks);
            }
        }
    });
}

/// SIMD computes blocks beyond the requested ones, whose counters wrap.
#[test]
fn chacha20_reaches_the_last_block_counter() {
    run_with_each_backend(|| {
        for block_count in 1..50 {
            let first_counter = u32::MAX - (block_count - 1);
            let mut data = vec![0; block_count as usize * BLOCK_SIZE];
            apply_keystream(&[1; 32], &[0xff; 12], first_counter, &mut data);
            for (block, counter) in data.chunks_mut(BLOCK_SIZE).zip(first_counter..=u32::MAX) {
                apply_keystream(&[1; 32], &[0xff; 12], counter, block);
                assert_eq!(block, [0; BLOCK_SIZE], "first_counter {first_counter}, counter {counter}");
            }
        }
    });
}
