//! A multi-scalar multiplication on two cores, for a caller that waits for it. This crate starts no thread itself.

use alloc::boxed::Box;

use once_cell::race::OnceBox;

use super::multi_scalar::{MAX_PASS_POINTS, run_passes, split_scalars, sum_products};
use crate::cpu::{InstructionSet, get_instruction_set};
use crate::g1::{G1Affine, G1Projective};
use crate::scalar::Scalar;

/// One half of a multiplication.
pub type PartialSumTask = Box<dyn FnOnce() -> G1Projective + Send>;
/// Runs both tasks, concurrently if it can, and returns their results in the same order.
pub type JoinFunction = fn([PartialSumTask; 2]) -> [G1Projective; 2];

static JOIN_FUNCTION: OnceBox<JoinFunction> = OnceBox::new();

/// Lets the large combinations of this process use `join_tasks`. Results do not change. Only the first call has an effect.
pub fn set_join_function(join_tasks: JoinFunction) {
    _ = JOIN_FUNCTION.set(Box::new(join_tasks));
}

/// Returns the same point as [`sum_products`].
pub(crate) fn sum_products_concurrently(points: &[G1Affine], scalars: &[Scalar]) -> G1Projective {
    // These take about 2 ms. A shorter half would gain little more than the start of a thread costs.
    let min_point_count = if get_instruction_set() == InstructionSet::Ifma { 512 } else { 128 };
    match JOIN_FUNCTION.get().filter(|_| (min_point_count..=MAX_PASS_POINTS).contains(&points.len())) {
        Some(join_tasks) => sum_halves(points, scalars, *join_tasks),
        None => sum_products(points, scalars),
    }
}

/// Splits the scalars by bits. Splitting the points would halve the size of each bucket, and so add work.
fn sum_halves(points: &[G1Affine], scalars: &[Scalar], join_tasks: JoinFunction) -> G1Projective {
    let create_task = |shift: u32| -> PartialSumTask {
        let (points, mut parts) = (points.to_vec(), split_scalars(scalars));
        parts.iter_mut().for_each(|(magnitude, _)| *magnitude = ((*magnitude >> shift) as u64).into());
        Box::new(move || run_passes(&points, &parts))
    };
    let [low, high] = join_tasks([0, u64::BITS].map(create_task));
    low + high.double_repeatedly(u64::BITS)
}

#[cfg(test)]
mod tests {
    use alloc::vec::Vec;

    use super::*;
    use crate::field::Fp;
    use crate::hash_to_curve::hash_to_g1;
    use crate::random::RandomGenerator;

    #[test]
    fn halves_add_up_to_the_whole_sum() {
        let mut rng = RandomGenerator::from_seed([1; 32]);
        let order_three_point = G1Affine { x: Fp::from_u64(0), y: Fp::from_u64(2) };
        let mut points = Vec::from_iter((0..130u8).map(|index| hash_to_g1(&[index], b"TEST").to_affine()));
        let random_scalars = Vec::from_iter(points.iter().map(|_| Scalar::generate(&mut rng)));
        let small_scalars = Vec::from_iter((0..130).map(Scalar::from_u128));
        for first_point in [points[0], points[1], order_three_point, G1Affine::IDENTITY] {
            points[0] = first_point;
            for scalars in [&random_scalars, &small_scalars] {
                let sum = sum_halves(&points, scalars, |tasks| tasks.map(|task| task()));
                assert_eq!(sum, sum_products(&points, scalars));
            }
        }
    }
}
