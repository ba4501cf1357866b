//! ChaCha20 for any processor, one block at a time.

use super::{BLOCK_SIZE, COUNTER_INDEX, xor_bytes};

pub(super) fn apply_keystream(state: &[u32; 16], data: &mut [u8]) {
    let mut input = *state;
    for chunk in data.chunks_mut(BLOCK_SIZE) {
        let mut words = input;
        for _ in 0..10 {
            for indices in [[0, 4, 8, 12], [1, 5, 9, 13], [2, 6, 10, 14], [3, 7, 11, 15]] {
                apply_quarter_round(&mut words, indices);
            }
            for indices in [[0, 5, 10, 15], [1, 6, 11, 12], [2, 7, 8, 13], [3, 4, 9, 14]] {
                apply_quarter_round(&mut words, indices);
            }
        }
        let keystream: [[u8; 4]; 16] =
            core::array::from_fn(|index| words[index].wrapping_add(input[index]).to_le_bytes());
        xor_bytes(chunk, keystream.as_flattened());
        input[COUNTER_INDEX] = input[COUNTER_INDEX].wrapping_add(1);
    }
}

#[inline(always)]
fn apply_quarter_round(words: &mut [u32; 16], [a, b, c, d]: [usize; 4]) {
    for (first_rotation, second_rotation) in [(16, 12), (8, 7)] {
        words[a] = words[a].wrapping_add(words[b]);
        words[d] = (words[d] ^ words[a]).rotate_left(first_rotation);
        words[c] = words[c].wrapping_add(words[d]);
        words[b] = (words[b] ^ words[c]).rotate_left(second_rotation);
    }
}
