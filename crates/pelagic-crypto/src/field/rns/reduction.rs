//! Montgomery reduction by two base extensions.

use super::constants::{QUOTIENT_ROWS, RESULT_ROWS, SUM_ROWS};
use super::{Base, LaneSum, Rns, Vector};
use crate::field::Fp2;

const fn extract_diagonals(rows: &[[u64; 8]]) -> [Vector; 8] {
    let mut diagonals = [Vector::ZERO; 8];
    let mut rotation = 0;
    while rotation < 8 {
        let (mut lanes, mut lane) = ([0; 8], 0);
        while lane < 8 {
            lanes[lane] = rows[(lane + rotation) % 8][lane];
            lane += 1;
        }
        diagonals[rotation] = Vector::from_array(lanes);
        rotation += 1;
    }
    diagonals
}

static QUOTIENT_DIAGONALS: [Vector; 8] = extract_diagonals(&QUOTIENT_ROWS);
static RESULT_DIAGONALS: [Vector; 8] = extract_diagonals(&RESULT_ROWS);

#[inline(always)]
fn extend_base<const N: usize>(sums: &mut [LaneSum; N], inputs: &[Vector; N], diagonals: &[Vector; 8]) {
    let mut second = [LaneSum::ZERO; N];
    macro_rules! step {
        ($target:ident, $($count:literal)*) => {$(
            for index in 0..N {
                $target[index] = $target[index].add_product(inputs[index].rotate::<$count>(), diagonals[$count]);
            }
        )*};
    }
    if N <= 2 {
        step!(sums, 0 2 4 6);
        step!(second, 1 3 5 7);
        for index in 0..N {
            sums[index] = sums[index].add(second[index]);
        }
    } else {
        step!(sums, 0 1 2 3 4 5 6 7);
    }
}

#[inline(always)]
pub(super) fn reduce_sums<const N: usize>(sums: &[[LaneSum; 2]; N]) -> [Rns; N] {
    let mut quotients = [Vector::ZERO; N];
    let mut extended = [LaneSum::ZERO; N];
    for index in 0..N {
        quotients[index] = compute_quotient(sums[index][0]);
        extended[index] = divide_sum(sums[index][1]);
    }
    extend_base(&mut extended, &quotients, &QUOTIENT_DIAGONALS);
    let mut results = [Vector::ZERO; N];
    for index in 0..N {
        results[index] = Base::<1>::fold_sum(extended[index]);
    }
    let mut extended = [LaneSum::ZERO; N];
    extend_base(&mut extended, &results, &RESULT_DIAGONALS);
    let mut elements = [Rns([Vector::ZERO; 2]); N];
    for index in 0..N {
        let total = results[index].add(results[index].rotate::<4>());
        let total = total.add(total.rotate::<2>());
        let overflow_count = total.add(Vector::splat(1 << 49)).add(total.rotate::<1>()).shift_right::<50>();
        extended[index].low =
            extended[index].low.add(overflow_count.multiply(Vector::from_array(RESULT_ROWS[8])));
        elements[index] = Rns([
            Base::<0>::normalize(Base::<0>::fold_sum(extended[index])),
            Base::<1>::normalize(results[index]),
        ]);
    }
    elements
}

#[inline(always)]
fn compute_quotient(sum: LaneSum) -> Vector {
    Base::<0>::fold_sum(sum)
}

#[inline(always)]
fn divide_sum(LaneSum { low, high }: LaneSum) -> LaneSum {
    LaneSum::ZERO
        .add_product(low, Vector::from_array(SUM_ROWS[0]))
        .add_product(high.add(low.shift_right::<52>()), Vector::from_array(SUM_ROWS[1]))
}

#[inline(always)]
fn add_rows(sums: &mut [LaneSum; 2], inputs: [&Vector; 2], rows: &[[u64; 8]]) {
    for lane in 0..8 {
        for part in 0..2 {
            sums[part] = sums[part]
                .add_product(Vector::splat(inputs[part].as_array()[lane]), Vector::from_array(rows[lane]));
        }
    }
}

#[target_feature(enable = "avx512f,avx512dq,avx512vl,avx512ifma,bmi2")]
#[inline(never)]
pub(super) fn reduce_pairs(sums: &[[[LaneSum; 2]; 2]], elements: &mut [Fp2<Rns>]) {
    for (pair, element) in sums.iter().zip(elements.iter_mut()) {
        element.c0.0[0] = compute_quotient(pair[0][0]);
        element.c1.0[0] = compute_quotient(pair[1][0]);
    }
    for (pair, element) in sums.iter().zip(elements.iter_mut()) {
        let mut extended = [divide_sum(pair[0][1]), divide_sum(pair[1][1])];
        add_rows(&mut extended, [&element.c0.0[0], &element.c1.0[0]], &QUOTIENT_ROWS);
        element.c0.0[1] = Base::<1>::normalize(Base::<1>::fold_sum(extended[0]));
        element.c1.0[1] = Base::<1>::normalize(Base::<1>::fold_sum(extended[1]));
    }
    for element in elements.iter_mut() {
        let mut extended = [LaneSum::ZERO; 2];
        let inputs = [&element.c0.0[1], &element.c1.0[1]];
        add_rows(&mut extended, inputs, &RESULT_ROWS);
        for part in 0..2 {
            let mut total = 1u64 << 49;
            for residue in inputs[part].as_array() {
                total += unsafe { core::ptr::read_volatile(residue) };
            }
            extended[part].low = extended[part]
                .low
                .add(Vector::splat(total >> 50).multiply(Vector::from_array(RESULT_ROWS[8])));
        }
        element.c0.0[0] = Base::<0>::normalize(Base::<0>::fold_sum(extended[0]));
        element.c1.0[0] = Base::<0>::normalize(Base::<0>::fold_sum(extended[1]));
    }
}
