//! ChaCha20 with AVX2 and AVX-512.
//!
//! Each 128-bit lane holds one row of one block, so four vectors form a *group* of 2 or 4 blocks. A group is
//! one dependency chain; interleaving several hides the instruction latency.

use core::arch::x86_64::*;

use super::BLOCK_SIZE;

/// # Safety
/// The processor must support AVX2.
#[target_feature(enable = "avx2")]
pub(super) unsafe fn apply_keystream_avx2(state: &[u32; 16], data: &mut [u8]) {
    // SAFETY: AVX2 is enabled.
    unsafe { apply_keystream::<__m256i, 3>(state, data) }
}

/// # Safety
/// The processor must support AVX-512F and AVX-512BW.
#[target_feature(enable = "avx512f,avx512bw")]
pub(super) unsafe fn apply_keystream_avx512(state: &[u32; 16], data: &mut [u8]) {
    // SAFETY: AVX-512F and AVX-512BW are enabled.
    unsafe { apply_keystream::<__m512i, 6>(state, data) }
}

/// A vector of rows.
///
/// # Safety
/// Every method requires the instruction set of the implementing type.
trait Rows: Copy {
    const BLOCK_COUNT: usize;

    /// Repeats `row` in every lane.
    unsafe fn broadcast(row: __m128i) -> Self;
    /// Returns the lane's index in the first word of each lane, and zero in the others.
    unsafe fn get_lane_indices() -> Self;
    unsafe fn add(self, other: Self) -> Self;
    unsafe fn xor_and_rotate<const BITS: i32>(self, other: Self) -> Self;
    unsafe fn shuffle_words<const ORDER: i32>(self) -> Self;
    /// Rearranges a group's rows into its keystream, in memory order.
    unsafe fn transpose(rows: [Self; 4]) -> [Self; 4];
    /// XORs `data`, which is at most as long as the vector, with the vector's first bytes.
    unsafe fn xor_into(self, data: &mut [u8]);
}

/// # Safety
/// The caller must enable the instruction set of `Vector`.
#[inline(always)]
unsafe fn apply_keystream<Vector: Rows, const GROUP_COUNT: usize>(state: &[u32; 16], mut data: &mut [u8]) {
    let group_size = Vector::BLOCK_COUNT * BLOCK_SIZE;
    // SAFETY: the four loads cover `state` exactly, and the caller enables the instruction set.
    unsafe {
        let mut input = [Vector::get_lane_indices(); 4];
        for (index, row) in input.iter_mut().enumerate() {
            *row = Vector::broadcast(_mm_loadu_si128(state.as_ptr().add(4 * index).cast()));
        }
        input[3] = input[3].add(Vector::get_lane_indices());
        while data.len() > 2 * group_size {
            data = process_groups::<Vector, GROUP_COUNT>(&mut input, data);
        }
        if !data.is_empty() {
            process_groups::<Vector, 2>(&mut input, data);
        }
    }
}

/// Encrypts up to `GROUP_COUNT` groups, advances the counter in `input`, and returns the rest of `data`.
///
/// # Safety
/// The caller must enable the instruction set of `Vector`.
#[inline(always)]
unsafe fn process_groups<'data, Vector: Rows, const GROUP_COUNT: usize>(
    input: &mut [Vector; 4],
    mut data: &'data mut [u8],
) -> &'data mut [u8] {
    // SAFETY: the caller enables the instruction set.
    unsafe {
        let counter_step = Vector::broadcast(_mm_cvtsi32_si128(Vector::BLOCK_COUNT as i32));
        let mut groups = [*input; GROUP_COUNT];
        for index in 1..GROUP_COUNT {
            groups[index][3] = groups[index - 1][3].add(counter_step);
        }
        for _ in 0..10 {
            // Moving rows a, c and d aligns the diagonals without delaying b, which a round computes last.
            apply_round::<Vector, GROUP_COUNT, 0b10_01_00_11, 0b00_11_10_01>(&mut groups);
            apply_round::<Vector, GROUP_COUNT, 0b00_11_10_01, 0b10_01_00_11>(&mut groups);
        }
        for [a, b, c, d] in groups {
            for keystream in
                Vector::transpose([a.add(input[0]), b.add(input[1]), c.add(input[2]), d.add(input[3])])
            {
                let chunk;
                (chunk, data) = data.split_at_mut(data.len().min(size_of::<Vector>()));
                keystream.xor_into(chunk);
            }
            input[3] = input[3].add(counter_step);
        }
    }
    data
}

/// # Safety
/// The caller must enable the instruction set of `Vector`.
#[inline(always)]
unsafe fn apply_round<Vector: Rows, const GROUP_COUNT: usize, const A_ORDER: i32, const C_ORDER: i32>(
    groups: &mut [[Vector; 4]; GROUP_COUNT],
) {
    // SAFETY: the caller enables the instruction set.
    unsafe {
        for [a, b, _, d] in groups.iter_mut() {
            *a = a.add(*b);
            *d = d.xor_and_rotate::<16>(*a);
        }
        for [_, b, c, d] in groups.iter_mut() {
            *c = c.add(*d);
            *b = b.xor_and_rotate::<12>(*c);
        }
        for [a, b, _, d] in groups.iter_mut() {
            *a = a.add(*b);
            *d = d.xor_and_rotate::<8>(*a);
            *a = a.shuffle_words::<A_ORDER>();
        }
        for [_, b, c, d] in groups.iter_mut() {
            *c = c.add(*d);
            *b = b.xor_and_rotate::<7>(*c);
            *c = c.shuffle_words::<C_ORDER>();
            *d = d.shuffle_words::<0b01_00_11_10>();
        }
    }
}

// SAFETY (all methods): the caller guarantees AVX-512F and AVX-512BW.
impl Rows for __m512i {
    const BLOCK_COUNT: usize = 4;

    #[inline(always)]
    unsafe fn broadcast(row: __m128i) -> Self {
        unsafe { _mm512_broadcast_i32x4(row) }
    }

    #[inline(always)]
    unsafe fn get_lane_indices() -> Self {
        unsafe { _mm512_setr_epi64(0, 0, 1, 0, 2, 0, 3, 0) }
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        unsafe { _mm512_add_epi32(self, other) }
    }

    #[inline(always)]
    unsafe fn xor_and_rotate<const BITS: i32>(self, other: Self) -> Self {
        unsafe { _mm512_rol_epi32::<BITS>(_mm512_xor_si512(self, other)) }
    }

    #[inline(always)]
    unsafe fn shuffle_words<const ORDER: i32>(self) -> Self {
        unsafe { _mm512_shuffle_epi32::<ORDER>(self) }
    }

    #[inline(always)]
    unsafe fn transpose([a, b, c, d]: [Self; 4]) -> [Self; 4] {
        unsafe {
            let (ab_low, ab_high) = (_mm512_shuffle_i32x4::<0x44>(a, b), _mm512_shuffle_i32x4::<0xee>(a, b));
            let (cd_low, cd_high) = (_mm512_shuffle_i32x4::<0x44>(c, d), _mm512_shuffle_i32x4::<0xee>(c, d));
            [
                _mm512_shuffle_i32x4::<0x88>(ab_low, cd_low),
                _mm512_shuffle_i32x4::<0xdd>(ab_low, cd_low),
                _mm512_shuffle_i32x4::<0x88>(ab_high, cd_high),
                _mm512_shuffle_i32x4::<0xdd>(ab_high, cd_high),
            ]
        }
    }

    #[inline(always)]
    unsafe fn xor_into(self, data: &mut [u8]) {
        let pointer = data.as_mut_ptr();
        // SAFETY: the plain access requires 64 bytes, and `mask` selects only the bytes of a shorter `data`.
        unsafe {
            if data.len() >= 64 {
                _mm512_storeu_si512(
                    pointer.cast(),
                    _mm512_xor_si512(self, _mm512_loadu_si512(pointer.cast())),
                );
            } else if !data.is_empty() {
                let mask = (1 << data.len()) - 1;
                let output = _mm512_xor_si512(self, _mm512_maskz_loadu_epi8(mask, pointer.cast()));
                _mm512_mask_storeu_epi8(pointer.cast(), mask, output);
            }
        }
    }
}

// SAFETY (all methods): the caller guarantees AVX2.
impl Rows for __m256i {
    const BLOCK_COUNT: usize = 2;

    #[inline(always)]
    unsafe fn broadcast(row: __m128i) -> Self {
        unsafe { _mm256_broadcastsi128_si256(row) }
    }

    #[inline(always)]
    unsafe fn get_lane_indices() -> Self {
        unsafe { _mm256_setr_epi64x(0, 0, 1, 0) }
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        unsafe { _mm256_add_epi32(self, other) }
    }

    #[inline(always)]
    unsafe fn xor_and_rotate<const BITS: i32>(self, other: Self) -> Self {
        // The compiler turns rotations by whole bytes into one shuffle.
        unsafe {
            let words = _mm256_xor_si256(self, other);
            _mm256_or_si256(
                _mm256_slli_epi32::<BITS>(words),
                _mm256_srl_epi32(words, _mm_cvtsi32_si128(32 - BITS)),
            )
        }
    }

    #[inline(always)]
    unsafe fn shuffle_words<const ORDER: i32>(self) -> Self {
        unsafe { _mm256_shuffle_epi32::<ORDER>(self) }
    }

    #[inline(always)]
    unsafe fn transpose([a, b, c, d]: [Self; 4]) -> [Self; 4] {
        unsafe {
            [
                _mm256_permute2x128_si256::<0x20>(a, b),
                _mm256_permute2x128_si256::<0x20>(c, d),
                _mm256_permute2x128_si256::<0x31>(a, b),
                _mm256_permute2x128_si256::<0x31>(c, d),
            ]
        }
    }

    #[inline(always)]
    unsafe fn xor_into(self, data: &mut [u8]) {
        let pointer = data.as_mut_ptr();
        // SAFETY: the vector access requires 32 bytes, and the transmutation is between 32 plain bytes.
        unsafe {
            if data.len() >= 32 {
                _mm256_storeu_si256(
                    pointer.cast(),
                    _mm256_xor_si256(self, _mm256_loadu_si256(pointer.cast())),
                );
            } else {
                super::xor_bytes(data, &core::mem::transmute::<Self, [u8; 32]>(self));
            }
        }
    }
}
