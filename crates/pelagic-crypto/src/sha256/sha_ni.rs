//! The SHA-256 compression function with the x86 SHA extensions.

use core::arch::x86_64::*;
use core::array::from_fn;

use super::{BLOCK_SIZE, ROUND_CONSTANTS};

#[target_feature(enable = "sha,sse4.1")]
pub(super) fn compress_blocks(state: &mut [u32; 8], blocks: &[[u8; BLOCK_SIZE]]) {
    let pack_words = |[w0, w1, w2, w3]: [u32; 4]| _mm_setr_epi32(w0 as i32, w1 as i32, w2 as i32, w3 as i32);
    let byte_swap = pack_words([0x0001_0203, 0x0405_0607, 0x0809_0a0b, 0x0c0d_0e0f]);
    // The round instruction takes the working variables in these two groups, highest lane first.
    let [a, b, c, d, e, f, g, h] = *state;
    let (mut abef, mut cdgh) = (pack_words([f, e, b, a]), pack_words([h, g, d, c]));

    for block in blocks {
        let (initial_abef, initial_cdgh) = (abef, cdgh);
        let mut schedule: [__m128i; 4] = from_fn(|index| {
            // SAFETY: `index` is below 4, so the 16 bytes are inside `block`.
            _mm_shuffle_epi8(unsafe { _mm_loadu_si128(block.as_ptr().add(16 * index).cast()) }, byte_swap)
        });
        for &constants in ROUND_CONSTANTS.as_chunks().0 {
            let [w0, w1, w2, w3] = schedule;
            let inputs = _mm_add_epi32(w0, pack_words(constants));
            cdgh = _mm_sha256rnds2_epu32(cdgh, abef, inputs);
            abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_unpackhi_epi64(inputs, inputs));
            let partial_words = _mm_add_epi32(_mm_sha256msg1_epu32(w0, w1), _mm_alignr_epi8::<4>(w3, w2));
            schedule = [w1, w2, w3, _mm_sha256msg2_epu32(partial_words, w3)];
        }
        (abef, cdgh) = (_mm_add_epi32(abef, initial_abef), _mm_add_epi32(cdgh, initial_cdgh));
    }

    // SAFETY: both types are 32 bytes of plain integers.
    let [f, e, b, a, h, g, d, c] = unsafe { core::mem::transmute::<[__m128i; 2], [u32; 8]>([abef, cdgh]) };
    *state = [a, b, c, d, e, f, g, h];
}
