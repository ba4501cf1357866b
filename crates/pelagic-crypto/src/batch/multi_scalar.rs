//! Multi-scalar multiplications in G1 and G2. Execution time depends on all inputs.

use alloc::vec;
use alloc::vec::Vec;
use core::iter::once;

use subtle::Choice;

use super::check_subgroup_membership;
use super::schedule::{Addition, Operand, Schedule};
use crate::constants::{G1_CUBE_ROOT, G2_CUBE_ROOT};
use crate::cpu::prefetch_value;
use crate::curve::multiplication::split_scalar;
use crate::curve::{Affine, Projective};
use crate::field::{Field, Fp, Fp2, dispatch_backend};
use crate::g1::{G1Affine, G1Projective};
use crate::lanes::{
    BaseLanes, Lanes, MAX_WIDTH, compute_mask_bits, dispatch_lanes, fill_lanes, load_affine, map_lanes,
    pack_projective, store_projective, unpack_projective,
};
use crate::limbs::subtract_limbs;
use crate::scalar::{GROUP_ORDER, Scalar};

/// The most points per schedule. It bounds the memory of a multiplication to about 3 MB in G1.
pub(super) const MAX_SCHEDULED_POINTS: usize = 1024;
/// The same for a schedule in passes.
pub(super) const MAX_PASS_POINTS: usize = 4096;
/// The number of vectors by which a prefetch precedes its use.
const PREFETCH_DISTANCE: usize = 2;
/// Slots per input point: the point and its image under the endomorphism.
const SLOTS_PER_POINT: usize = 2;

/// The coordinate field of G1 or G2.
pub(crate) trait GroupField: Field<Mask = Choice> + Eq {
    type Vector<L: BaseLanes>: Lanes<Element = Self>;

    /// The degree over the base field.
    const DEGREE: usize = size_of::<Self>() / size_of::<Fp>();

    /// Returns the argument of [`Projective::apply_endomorphism`].
    fn get_cube_root() -> Self;
    /// Returns the sum of `2^(shift * i) * segments[i]`.
    fn join_segments(segments: &[Projective<Self>], shift: usize) -> Projective<Self>;
}

macro_rules! implement_group_field {
    ($field:ty, $vector:ty, $cube_root:expr) => {
        impl GroupField for $field {
            type Vector<L: BaseLanes> = $vector;

            fn get_cube_root() -> Self {
                $cube_root
            }

            fn join_segments(segments: &[Projective<Self>], shift: usize) -> Projective<Self> {
                dispatch_backend!(F, |segments: &[Projective<$field>], shift: usize| -> Projective<$field> {
                    let (top, lower) = segments.split_last().expect("there is a segment per lane");
                    let mut sum = top.lift_to_backend::<F>();
                    for segment in lower.iter().rev() {
                        for _ in 0..shift {
                            sum = sum.double();
                        }
                        sum = sum.add_point(&segment.lift_to_backend::<F>());
                    }
                    Projective::<$field>::from_backend::<F>(&sum)
                })
            }
        }
    };
}

implement_group_field!(Fp, L, G1_CUBE_ROOT.value);
implement_group_field!(Fp2, Fp2<L>, Fp2 { c0: G2_CUBE_ROOT.value, c1: Fp::ZERO });

/// Returns the sum of `scalars[i] * points[i]`.
pub(crate) fn sum_products<F: GroupField>(points: &[Affine<F>], scalars: &[Scalar]) -> Projective<F> {
    assert_eq!(points.len(), scalars.len(), "points and scalars must have equal lengths");
    let chunks = points.chunks(MAX_PASS_POINTS).zip(scalars.chunks(MAX_PASS_POINTS));
    chunks.fold(Projective::IDENTITY, |sum, (points, scalars)| {
        sum.add_point(&run_passes(points, &split_scalars(scalars)))
    })
}

pub(super) fn run_passes<F: GroupField>(points: &[Affine<F>], halves: &[(u128, bool)]) -> Projective<F> {
    dispatch_lanes!(L, [F: GroupField], [F], |points: &[Affine<F>], halves: &[(u128, bool)]| -> Projective<F> {
        let (mut bit_sums, mut workspace) = (Vec::new(), Workspace::<F::Vector<L>>::new());
        for schedule in Schedule::iterate_passes(halves) {
            bit_sums.append(&mut compute_bit_sums(&schedule, points, &mut workspace));
        }
        join_bit_sums::<F, F::Vector<L>>(&bit_sums)
    })
}

/// Schedules the products with `scalars`.
pub(super) fn build_schedule(scalars: &[Scalar], shares_pairs: bool) -> Schedule {
    Schedule::new(&split_scalars(scalars), shares_pairs)
}

/// Splits each of `scalars` into halves for a point and its endomorphism image.
pub(super) fn split_scalars(scalars: &[Scalar]) -> Vec<(u128, bool)> {
    let mut halves = Vec::with_capacity(SLOTS_PER_POINT * scalars.len());
    for scalar in scalars {
        let (magnitudes, is_negative) = split_signed_scalar(scalar);
        halves.extend(magnitudes.map(|magnitude| (magnitude, is_negative)));
    }
    halves
}

/// Returns the halves of `scalar` or of its negation, whichever is shorter, and whether it is the negation.
#[inline]
pub(super) fn split_signed_scalar(scalar: &Scalar) -> ([u128; 2], bool) {
    let limbs = scalar.to_canonical_limbs();
    let negated_limbs = subtract_limbs(&GROUP_ORDER, &limbs).0;
    let is_negative = negated_limbs[3] < limbs[3];
    (split_scalar(if is_negative { &negated_limbs } else { &limbs }), is_negative)
}

/// Returns, for each of `columns`, the sum of its points times the scalars of `schedule`.
pub(super) fn run_schedule<F: GroupField>(
    schedule: &Schedule,
    columns: &mut dyn Iterator<Item = Vec<Affine<F>>>,
) -> Vec<Projective<F>> {
    dispatch_lanes!(L, [F: GroupField], [F], |
        schedule: &Schedule, columns: &mut dyn Iterator<Item = Vec<Affine<F>>>
    | -> Vec<Projective<F>> {
        let (mut sums, mut workspace) = (Vec::new(), Workspace::<F::Vector<L>>::new());
        for points in columns {
            workspace.has_inputs = false;
            sums.push(join_bit_sums::<F, F::Vector<L>>(&compute_bit_sums(schedule, &points, &mut workspace)));
        }
        sums
    })
}

/// Buffers that consecutive executions of a schedule reuse without clearing.
struct Workspace<L: Lanes> {
    slots: Vec<Affine<L::Packed>>,
    prefixes: Vec<L>,
    /// Whether the input slots hold the points of the next execution.
    has_inputs: bool,
}

impl<L: Lanes> Workspace<L> {
    fn new() -> Self {
        Self { slots: Vec::new(), prefixes: Vec::new(), has_inputs: false }
    }
}

/// Returns the sum of `weights[i] * points[i]`, or `None` if any of the curve points is outside G1.
///
/// `weights` must be uniform and independent of `points`. Checking only the sum would miss a component of
/// order 3 one time in three, so this checks each of the 129 bit sums. A point enters them with coefficients
/// -1, 0 or 1 that determine its weight, and the curve has no point of order 2. Whatever the other points
/// are, at most one of the 2^128 weights therefore cancels its component in all of them.
pub(crate) fn sum_subgroup_products(points: &[G1Affine], weights: &[u128]) -> Option<G1Projective> {
    assert_eq!(points.len(), weights.len(), "points and weights must have equal lengths");
    let mut sum = G1Projective::IDENTITY;
    for (points, weights) in points.chunks(MAX_SCHEDULED_POINTS).zip(weights.chunks(MAX_SCHEDULED_POINTS)) {
        let schedule = Schedule::new(
            &weights.iter().flat_map(|&weight| [(weight, false), (0, false)]).collect::<Vec<_>>(),
            false,
        );
        if points.len() <= schedule.bit_sums.len() {
            if check_subgroup_membership(points).contains(&false) {
                return None;
            }
            sum += run_schedule(&schedule, &mut once(points.to_vec()))[0];
            continue;
        }
        let schedule = &schedule;
        sum += dispatch_lanes!(L, |schedule: &Schedule, points: &[G1Affine]| -> Option<G1Projective> {
            let bit_sums = compute_bit_sums::<Fp, L>(schedule, points, &mut Workspace::new());
            for chunk in bit_sums.chunks(L::WIDTH) {
                if L::encode_mask(!unpack_projective::<L>(fill_lanes(chunk)).check_subgroup()) != 0 {
                    return None;
                }
            }
            Some(join_bit_sums::<Fp, L>(&bit_sums))
        })?;
    }
    Some(sum)
}

/// Runs `schedule` and returns one point per bit position.
#[inline(always)]
fn compute_bit_sums<F: GroupField, L: Lanes<Element = F>>(
    schedule: &Schedule,
    points: &[Affine<F>],
    workspace: &mut Workspace<L>,
) -> Vec<Projective<L::Packed>> {
    L::run_outlined(
        #[inline(always)]
        || match run_affine_rounds::<F, L>(schedule, points, workspace) {
            Some(bit_sums) => bit_sums,
            None => run_projective_rounds::<F, L>(schedule, points),
        },
    )
}

/// Returns the sum of `2^position * bit_sums[position]`. Each lane handles one segment of the positions.
#[inline(always)]
pub(super) fn join_bit_sums<F: GroupField, L: Lanes<Element = F>>(
    bit_sums: &[Projective<L::Packed>],
) -> Projective<F> {
    let shift = bit_sums.len().div_ceil(L::WIDTH);
    let mut segments = Projective::<L>::IDENTITY;
    let identity = pack_projective(&segments)[0];
    for offset in (0..shift).rev() {
        let terms = map_lanes(|lane| bit_sums.get(lane * shift + offset).unwrap_or(&identity));
        segments = segments.double().add_point(&unpack_projective(terms));
    }
    F::join_segments(&store_projective(&segments)[..L::WIDTH], shift)
}

/// Returns the contents of the input slots for each lane of `point`.
#[inline(always)]
fn expand_input<L: Lanes>(point: &Affine<L>, cube_root: &L) -> [Affine<L>; SLOTS_PER_POINT] {
    [*point, Affine { x: point.x.multiply(cube_root), y: point.y.negate() }]
}

/// Negates `y` in the lanes whose operand is negated.
#[inline(always)]
pub(super) fn apply_signs<L: Lanes>(y: &L, operands: [Operand; MAX_WIDTH]) -> L {
    let bits = compute_mask_bits(&operands[..L::WIDTH], |operand| operand.is_negated());
    match bits {
        0 => *y,
        _ if L::WIDTH == 1 => y.negate(),
        _ => L::select(L::decode_mask(bits), &y.negate(), y),
    }
}

/// Returns the bit sums of `schedule`, given the point in each slot.
#[inline(always)]
fn collect_bit_sums<L: Lanes>(
    schedule: &Schedule,
    get_point: impl Fn(usize) -> Projective<L::Packed>,
) -> Vec<Projective<L::Packed>> {
    let mut bit_sums = vec![pack_projective(&Projective::<L>::IDENTITY)[0]; schedule.bit_sums.len()];
    for (sum, operand) in bit_sums.iter_mut().zip(&schedule.bit_sums) {
        let Some(operand) = operand else { continue };
        *sum = get_point(operand.get_slot());
        if operand.is_negated() {
            sum.y = L::from_packed([&sum.y; _]).negate().to_packed()[0];
        }
    }
    bit_sums
}

/// Runs `schedule` in affine coordinates, at six products per addition, and returns its bit sums.
///
/// Returns `None` if an input is the identity or an addition has equal or opposite operands.
#[inline(always)]
fn run_affine_rounds<F: GroupField, L: Lanes<Element = F>>(
    schedule: &Schedule,
    points: &[Affine<F>],
    Workspace { slots, prefixes, has_inputs }: &mut Workspace<L>,
) -> Option<Vec<Projective<L::Packed>>> {
    if slots.len() < schedule.slot_count {
        slots.reserve_exact(schedule.slot_count - slots.len());
        slots.resize(schedule.slot_count, Affine { x: Default::default(), y: Default::default() });
    }
    if !*has_inputs {
        load_inputs::<F, L>(slots, points)?;
        *has_inputs = true;
    }
    for round in &schedule.rounds {
        add_affine_pairs::<L>(slots, round, prefixes)?;
    }
    let z = L::ONE.to_packed()[0];
    Some(collect_bit_sums::<L>(schedule, |slot| Projective { x: slots[slot].x, y: slots[slot].y, z }))
}

/// Fills the input slots. Returns `None` if any of `points` is the identity.
#[inline(always)]
fn load_inputs<F: GroupField, L: Lanes<Element = F>>(
    slots: &mut [Affine<L::Packed>],
    points: &[Affine<F>],
) -> Option<()> {
    let cube_root = L::from_elements([&F::get_cube_root(); _]);
    for (chunk, inputs) in points.chunks(L::WIDTH).zip(slots.chunks_mut(SLOTS_PER_POINT * L::WIDTH)) {
        let point = load_affine::<L>(fill_lanes(chunk));
        if L::encode_mask(point.y.is_zero()) != 0 {
            return None;
        }
        for (offset, input) in expand_input(&point, &cube_root).iter().enumerate() {
            let (x, y) = (input.x.to_packed(), input.y.to_packed());
            for lane in 0..chunk.len() {
                inputs[SLOTS_PER_POINT * lane + offset] = Affine { x: x[lane], y: y[lane] };
            }
        }
    }
    Some(())
}

/// Executes independent `additions` with one inversion (Montgomery's trick). `prefixes` is scratch space.
#[inline(always)]
fn add_affine_pairs<L: Lanes>(
    slots: &mut [Affine<L::Packed>],
    additions: &[Addition],
    prefixes: &mut Vec<L>,
) -> Option<()> {
    L::run_outlined(
        #[inline(always)]
        || {
            prefixes.clear();
            prefixes.reserve(additions.len().div_ceil(L::WIDTH));
            let mut product = L::ONE;
            for (index, chunk) in additions.chunks(L::WIDTH).enumerate() {
                for addition in get_vector::<L, _>(additions, index + PREFETCH_DISTANCE) {
                    prefetch_value(&slots[addition.left.get_slot()].x);
                    prefetch_value(&slots[addition.right.get_slot()].x);
                }
                let lanes = fill_lanes(chunk);
                let left_x = L::from_packed(map_lanes(|lane| &slots[lanes[lane].left.get_slot()].x));
                let right_x = L::from_packed(map_lanes(|lane| &slots[lanes[lane].right.get_slot()].x));
                prefixes.push(product);
                product = product.multiply(&right_x.subtract(&left_x));
            }
            if L::encode_mask(product.is_zero()) != 0 {
                return None;
            }
            let mut inverse = product.invert();
            for (index, (chunk, prefix)) in additions.chunks(L::WIDTH).zip(prefixes.iter()).enumerate().rev()
            {
                for addition in get_vector::<L, _>(additions, index.saturating_sub(PREFETCH_DISTANCE)) {
                    prefetch_value(&slots[addition.left.get_slot()]);
                    prefetch_value(&slots[addition.right.get_slot()]);
                    prefetch_value(&slots[addition.output as usize]);
                }
                let lanes = fill_lanes(chunk);
                let left = map_lanes(|lane| &slots[lanes[lane].left.get_slot()]);
                let right = map_lanes(|lane| &slots[lanes[lane].right.get_slot()]);
                let left_x = L::from_packed(map_lanes(|lane| &left[lane].x));
                let right_x = L::from_packed(map_lanes(|lane| &right[lane].x));
                let left_y = apply_signs(
                    &L::from_packed(map_lanes(|lane| &left[lane].y)),
                    map_lanes(|lane| lanes[lane].left),
                );
                let right_y = apply_signs(
                    &L::from_packed(map_lanes(|lane| &right[lane].y)),
                    map_lanes(|lane| lanes[lane].right),
                );

                let scaled_rise = prefix.multiply(&right_y.subtract(&left_y));
                let slope = scaled_rise.multiply(&inverse);
                inverse = inverse.multiply(&right_x.subtract(&left_x));
                let Affine { x, y } = add_along_chord(&left_x, &left_y, &right_x, &slope);

                // Padding lanes repeat the last addition, so they store the same sum again.
                let (x, y) = (x.to_packed(), y.to_packed());
                for lane in 0..L::WIDTH {
                    slots[lanes[lane].output as usize] = Affine { x: x[lane], y: y[lane] };
                }
            }
            Some(())
        },
    )
}

/// Returns the items of full vector `index`, or none.
#[inline(always)]
pub(super) fn get_vector<L: Lanes, T>(items: &[T], index: usize) -> &[T] {
    items.get(index * L::WIDTH..(index + 1) * L::WIDTH).unwrap_or(&[])
}

/// Returns the sum of two points, given the `slope` of the line through them.
#[inline(always)]
pub(crate) fn add_along_chord<F: Field>(left_x: &F, left_y: &F, right_x: &F, slope: &F) -> Affine<F> {
    // Subtracting before the reduction keeps the magnitudes at 1 over any number of rounds.
    let x = slope.square_and_subtract(&left_x.add(right_x));
    Affine { x, y: slope.multiply_and_subtract(&left_x.subtract(&x), left_y) }
}

/// Runs `schedule` with the complete formulas, at twice the cost, and returns its bit sums.
#[inline(always)]
fn run_projective_rounds<F: GroupField, L: Lanes<Element = F>>(
    schedule: &Schedule,
    points: &[Affine<F>],
) -> Vec<Projective<L::Packed>> {
    let cube_root = L::from_elements([&F::get_cube_root(); _]);
    let identity = pack_projective(&Projective::<L>::IDENTITY)[0];
    let mut slots = vec![identity; schedule.slot_count];
    for (chunk, inputs) in points.chunks(L::WIDTH).zip(slots.chunks_mut(SLOTS_PER_POINT * L::WIDTH)) {
        for (offset, input) in
            expand_input(&load_affine::<L>(fill_lanes(chunk)), &cube_root).iter().enumerate()
        {
            for (lane, point) in pack_projective(&input.to_projective())[..chunk.len()].iter().enumerate() {
                inputs[SLOTS_PER_POINT * lane + offset] = *point;
            }
        }
    }
    for chunk in schedule.rounds.iter().flat_map(|round| round.chunks(L::WIDTH)) {
        let lanes = fill_lanes(chunk);
        let mut left = unpack_projective::<L>(map_lanes(|lane| &slots[lanes[lane].left.get_slot()]));
        let mut right = unpack_projective::<L>(map_lanes(|lane| &slots[lanes[lane].right.get_slot()]));
        left.y = apply_signs(&left.y, map_lanes(|lane| lanes[lane].left));
        right.y = apply_signs(&right.y, map_lanes(|lane| lanes[lane].right));
        for (addition, sum) in chunk.iter().zip(&pack_projective(&left.add_point(&right))) {
            slots[addition.output as usize] = *sum;
        }
    }
    collect_bit_sums::<L>(schedule, |slot| slots[slot])
}
