//! The SHA-256 compression function for any processor.

use super::{BLOCK_SIZE, ROUND_CONSTANTS};

pub(super) fn compress_blocks(state: &mut [u32; 8], blocks: &[[u8; BLOCK_SIZE]]) {
    for block in blocks {
        let mut schedule = [0u32; 64];
        for (word, bytes) in schedule.iter_mut().zip(block.as_chunks().0) {
            *word = u32::from_be_bytes(*bytes);
        }
        for index in 16..64 {
            let (x, y) = (schedule[index - 15], schedule[index - 2]);
            schedule[index] = (x.rotate_right(7) ^ x.rotate_right(18) ^ (x >> 3))
                .wrapping_add(y.rotate_right(17) ^ y.rotate_right(19) ^ (y >> 10))
                .wrapping_add(schedule[index - 16])
                .wrapping_add(schedule[index - 7]);
        }

        let mut variables = *state;
        for (word, constant) in schedule.into_iter().zip(ROUND_CONSTANTS) {
            let [a, b, c, d, e, f, g, h] = variables;
            let t1 = (e.rotate_right(6) ^ e.rotate_right(11) ^ e.rotate_right(25))
                .wrapping_add((e & f) ^ (!e & g))
                .wrapping_add(h.wrapping_add(constant).wrapping_add(word));
            let t2 = (a.rotate_right(2) ^ a.rotate_right(13) ^ a.rotate_right(22))
                .wrapping_add((a & b) ^ (a & c) ^ (b & c));
            variables = [t1.wrapping_add(t2), a, b, c, d.wrapping_add(t1), e, f, g];
        }
        for (word, variable) in state.iter_mut().zip(variables) {
            *word = word.wrapping_add(variable);
        }
    }
}
