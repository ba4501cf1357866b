//! Montgomery reduction of a sum T to R = (T + q p) / M, by two base extensions.
//!
//! 1. The first base of T holds the coefficients of q = -T / p modulo M. Skipping the correction of this
//!    extension leaves q below 8.1 M, which only adds a multiple of p to R.
//! 2. One matrix product gives R in the second base.
//! 3. A second one gives R + k N in the first base. Because |R| is far below N and the moduli are close to
//!    2^50, k is the sum of the residues divided by 2^50 and rounded.
//!
//! There are two schedules, because a few sums are bound by latency and many by the multiplier's throughput.

use super::constants::{QUOTIENT_ROWS, RESULT_ROWS, SUM_ROWS};
use super::{Base, LaneSum, Rns, Vector, Wide};
use crate::field::Fp2;

const QUOTIENT_DIAGONALS: [Vector; 8] = extract_diagonals(&QUOTIENT_ROWS);
const RESULT_DIAGONALS: [Vector; 8] = extract_diagonals(&RESULT_ROWS);

/// Reduces a few `sums` in lockstep, rotating the residues in registers.
#[inline(always)]
pub(super) fn reduce_in_registers<const N: usize>(sums: &[Wide; N]) -> [Rns; N] {
    let mut residues = [Vector::ZERO; N];
    let mut extended = [LaneSum::ZERO; N];
    for index in 0..N {
        residues[index] = Base::<0>::fold_sum(sums[index][0]);
        extended[index] = divide_by_radix(sums[index][1]);
    }
    add_diagonal_products(&mut extended, &residues, &QUOTIENT_DIAGONALS);
    for index in 0..N {
        residues[index] = Base::<1>::fold_sum(extended[index]);
        extended[index] = LaneSum::ZERO;
    }
    add_diagonal_products(&mut extended, &residues, &RESULT_DIAGONALS);
    let mut elements = [Rns([Vector::ZERO; 2]); N];
    for index in 0..N {
        let total = residues[index].add(residues[index].rotate::<4>());
        let total = total.add(total.rotate::<2>());
        let overflow_count = total.add(Vector::splat(1 << 49)).add(total.rotate::<1>()).shift_right::<50>();
        elements[index] =
            Rns([remove_overflow(extended[index], overflow_count), Base::<1>::normalize(residues[index])]);
    }
    elements
}

/// Reduces many `sums` in three short loops, broadcasting the residues from `elements`.
/// Unlike a rotation, a broadcast from memory does not compete with IFMA for an execution port.
#[target_feature(enable = "avx512f,avx512dq,avx512vl,avx512ifma,bmi2")]
#[inline(never)]
pub(super) fn reduce_in_memory(sums: &[[Wide; 2]], elements: &mut [Fp2<Rns>]) {
    for ([real_sum, imaginary_sum], Fp2 { c0, c1 }) in sums.iter().zip(elements.iter_mut()) {
        c0.0[0] = Base::<0>::fold_sum(real_sum[0]);
        c1.0[0] = Base::<0>::fold_sum(imaginary_sum[0]);
    }
    for ([real_sum, imaginary_sum], Fp2 { c0, c1 }) in sums.iter().zip(elements.iter_mut()) {
        let mut extended = [divide_by_radix(real_sum[1]), divide_by_radix(imaginary_sum[1])];
        add_row_products(&mut extended, [&c0.0[0], &c1.0[0]], &QUOTIENT_ROWS);
        c0.0[1] = Base::<1>::normalize(Base::<1>::fold_sum(extended[0]));
        c1.0[1] = Base::<1>::normalize(Base::<1>::fold_sum(extended[1]));
    }
    for Fp2 { c0, c1 } in elements {
        let mut extended = [LaneSum::ZERO; 2];
        add_row_products(&mut extended, [&c0.0[1], &c1.0[1]], &RESULT_ROWS);
        c0.0[0] = remove_overflow(extended[0], Vector::splat(count_overflows(&c0.0[1])));
        c1.0[0] = remove_overflow(extended[1], Vector::splat(count_overflows(&c1.0[1])));
    }
}

/// Returns k for the second-base `residues`, on the otherwise idle scalar units.
#[inline(always)]
pub(super) fn count_overflows(residues: &Vector) -> u64 {
    let mut total = 1 << 49;
    for residue in residues.as_array() {
        // SAFETY: `residue` is a reference. The volatile read prevents vectorization of the sum.
        total += unsafe { core::ptr::read_volatile(residue) };
    }
    total >> 50
}

/// Returns T / M in the second base.
#[inline(always)]
fn divide_by_radix(LaneSum { low, high }: LaneSum) -> LaneSum {
    LaneSum::ZERO
        .add_product(low, Vector::from_array(SUM_ROWS[0]))
        .add_product(high.add(low.shift_right::<52>()), Vector::from_array(SUM_ROWS[1]))
}

/// Returns R in the first base, given R + k N and k.
#[inline(always)]
fn remove_overflow(LaneSum { low, high }: LaneSum, overflow_count: Vector) -> Vector {
    let low = low.add(overflow_count.multiply(Vector::from_array(RESULT_ROWS[8])));
    Base::<0>::normalize(Base::<0>::fold_sum(LaneSum { low, high }))
}

#[inline(always)]
fn add_row_products(sums: &mut [LaneSum; 2], inputs: [&Vector; 2], rows: &[[u64; 8]]) {
    for (lane, row) in rows[..8].iter().enumerate() {
        for part in 0..2 {
            sums[part] = sums[part]
                .add_product(Vector::splat(inputs[part].as_array()[lane]), Vector::from_array(*row));
        }
    }
}

#[inline(always)]
fn add_diagonal_products<const N: usize>(
    sums: &mut [LaneSum; N],
    inputs: &[Vector; N],
    diagonals: &[Vector; 8],
) {
    macro_rules! add_rotations {
        ($target:ident, $($count:literal)*) => {$(
            for index in 0..N {
                $target[index] = $target[index].add_product(inputs[index].rotate::<$count>(), diagonals[$count]);
            }
        )*};
    }
    if N > 2 {
        add_rotations!(sums, 0 1 2 3 4 5 6 7);
        return;
    }
    // A second accumulator halves the dependency chain.
    let mut odd_sums = [LaneSum::ZERO; N];
    add_rotations!(sums, 0 2 4 6);
    add_rotations!(odd_sums, 1 3 5 7);
    for index in 0..N {
        sums[index] = sums[index].add(odd_sums[index]);
    }
}

/// Rearranges the first eight `rows` so that entry `count` multiplies the input rotated by `count`.
const fn extract_diagonals(rows: &[[u64; 8]]) -> [Vector; 8] {
    let mut diagonals = [Vector::ZERO; 8];
    let mut count = 0;
    while count < 8 {
        let (mut lanes, mut lane) = ([0; 8], 0);
        while lane < 8 {
            lanes[lane] = rows[(lane + count) % 8][lane];
            lane += 1;
        }
        diagonals[count] = Vector::from_array(lanes);
        count += 1;
    }
    diagonals
}
