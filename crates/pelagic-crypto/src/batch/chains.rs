//! Pippenger's bucket method for thousands of points. Execution time depends on all inputs.
//!
//! A chain is a list of points that one lane adds sequentially. Its partial sum stays in lane form, so an addition
//! gathers one point, whereas a [`Schedule`](super::schedule::Schedule) gathers two and scatters one. Chains need more
//! rounds than trees, each with an inversion, so they pay only for thousands of buckets (journal/design/chained-buckets.md).

use alloc::vec;
use alloc::vec::Vec;
use core::mem::replace;
use core::ops::Range;

use super::multi_scalar::{
    GroupField, add_along_chord, apply_signs, get_vector, join_bit_sums, split_signed_scalar, sum_products,
};
use super::schedule::{Operand, SCALAR_BITS, choose_window_boundaries, extract_signed_digit};
use crate::cpu::prefetch_value;
use crate::curve::{Affine, Projective};
use crate::field::Fp;
use crate::g1::{G1Affine, G1Projective};
use crate::lanes::{BaseLanes, Lanes, dispatch_lanes, fill_lanes, load_affine, map_lanes, pack_projective};
use crate::scalar::Scalar;

/// The fewest points for which chains are faster than schedules.
pub(super) const MIN_CHAINED_POINTS: usize = 2560;
/// The most points per multiplication. It bounds the memory to about 7 MB.
const MAX_CHAINED_POINTS: usize = 16384;
/// The widest window, in bits.
const MAX_WINDOW_WIDTH: usize = 13;
/// The bit length of a result of [`split_magnitude`].
const PART_BITS: usize = MAX_WINDOW_WIDTH / 2 + 2;
/// The most points per chain. Each further chain of a bucket costs one more addition.
const MAX_CHAIN_LENGTH: usize = 16;
/// The most chains that are summed together. Fewer need less memory, but more inversions.
const TILE_SIZE: usize = 2048;
/// The number of vectors by which a prefetch precedes its use. The inputs exceed the L2 cache.
const PREFETCH_DISTANCE: usize = 8;

/// The group that a point is added to, and the point. Group 0 is discarded.
type Member = (u32, Operand);

/// The points that operands refer to.
#[derive(Default)]
struct Slots<P> {
    x: Vec<P>,
    /// Slot `index` has the entry `index >> y_shift`.
    y: Vec<P>,
    y_shift: usize,
}

/// The sum of a group is that of all slots with its entry in `groups`.
#[derive(Default)]
struct PartialSums<P> {
    groups: Vec<u32>,
    slots: Slots<P>,
}

/// Returns the sum of `scalars[i] * points[i]`. `points` must not be empty.
pub(super) fn sum_products_in_chains(points: &[G1Affine], scalars: &[Scalar]) -> G1Projective {
    assert_eq!(points.len(), scalars.len(), "points and scalars must have equal lengths");
    let chunk_length = points.len().div_ceil(points.len().div_ceil(MAX_CHAINED_POINTS));
    let chunks = points.chunks(chunk_length).zip(scalars.chunks(chunk_length));
    let sum_chunk =
        |(points, scalars)| run_chains(points, scalars).unwrap_or_else(|| sum_products(points, scalars));
    chunks.map(sum_chunk).sum()
}

/// Returns `None` if a point is the identity or an addition has equal or opposite operands.
fn run_chains(points: &[G1Affine], scalars: &[Scalar]) -> Option<G1Projective> {
    dispatch_lanes!(L, |points: &[G1Affine], scalars: &[Scalar]| -> Option<G1Projective> {
        let (inputs, halves) = load_terms::<L>(points, scalars)?;
        Some(join_bit_sums::<Fp, L>(&compute_bit_sums::<L>(&inputs, &halves)?))
    })
}

/// Returns two slots per point, and their factors. The odd slot holds the negated image under the endomorphism, which has
/// the same y coordinate. Returns `None` if any of `points` is the identity.
#[inline(always)]
fn load_terms<L: BaseLanes>(
    points: &[G1Affine],
    scalars: &[Scalar],
) -> Option<(Slots<L::Packed>, Vec<u128>)> {
    let (count, cube_root) = (points.len(), L::from_fp(&Fp::get_cube_root()));
    let mut slots = Slots { x: Vec::with_capacity(2 * count), y: Vec::with_capacity(count), y_shift: 1 };
    let mut halves = Vec::with_capacity(2 * count);
    for (points, scalars) in points.chunks(L::WIDTH).zip(scalars.chunks(L::WIDTH)) {
        let Affine { x, y } = load_affine::<L>(fill_lanes(points));
        if L::encode_mask(y.is_zero()) != 0 {
            return None;
        }
        let (x, image_x, mut sign_bits) = (x.to_packed(), x.multiply(&cube_root).to_packed(), 0);
        for (lane, scalar) in scalars.iter().enumerate() {
            let (magnitudes, is_negative) = split_signed_scalar(scalar);
            sign_bits |= u8::from(is_negative) << lane;
            halves.extend(magnitudes);
            slots.x.extend([x[lane], image_x[lane]]);
        }
        slots.y.extend(&L::select(L::decode_mask(sign_bits), &y.negate(), &y).to_packed()[..points.len()]);
    }
    Some((slots, halves))
}

/// Returns one point per bit position. The stages are those of `Schedule::from_windows`.
#[inline(always)]
fn compute_bit_sums<L: Lanes>(
    inputs: &Slots<L::Packed>,
    halves: &[u128],
) -> Option<Vec<Projective<L::Packed>>> {
    let boundaries = choose_window_boundaries(halves.len(), SCALAR_BITS + 1, MAX_WINDOW_WIDTH);
    let mut adder = ChainAdder::<L>::new();
    // Growing the lists would touch more pages.
    let mut buckets = PartialSums::with_capacity(1 << MAX_WINDOW_WIDTH);
    let mut parts = PartialSums::with_capacity(1 << MAX_WINDOW_WIDTH);
    // Part `index` of a window has the group `window << PART_BITS | index`. See `split_magnitude`.
    for (window, pair) in (0..).zip(boundaries.windows(2)) {
        let width = pair[1] - pair[0];
        adder.members.extend(halves.iter().enumerate().map(|(slot, &half)| {
            let digit = extract_signed_digit(half, pair[0], width);
            (digit.unsigned_abs(), Operand::new(slot, (digit < 0) != (slot % 2 == 1)))
        }));
        buckets.clear();
        adder.sum_members(inputs, &mut buckets)?;
        for (magnitude, operand) in buckets.iterate_members() {
            adder.members.extend(split_magnitude(magnitude, width).map(|part| (part, operand)));
        }
        let start = parts.groups.len();
        adder.sum_members(&buckets.slots, &mut parts)?;
        parts.groups[start..].iter_mut().for_each(|group| *group |= window << PART_BITS);
    }
    drop(buckets);
    let parts = adder.merge_groups(parts)?;

    for (group, operand) in parts.iterate_members() {
        let (window, part) = (group as usize >> PART_BITS, group % (1 << PART_BITS));
        let (position, width) = (boundaries[window], boundaries[window + 1] - boundaries[window]);
        let value = get_part_value(part, width);
        let set_bits = (0..width).filter(|bit| value >> bit & 1 == 1);
        adder.members.extend(set_bits.map(|bit| ((position + bit + 1) as u32, operand)));
    }
    let mut bits = PartialSums::default();
    adder.sum_members(&parts.slots, &mut bits)?;
    let PartialSums { groups, slots } = adder.merge_groups(bits)?;

    let (identity, z) = (pack_projective(&Projective::<L>::IDENTITY)[0], L::ONE.to_packed()[0]);
    let mut bit_sums = vec![identity; boundaries[boundaries.len() - 1]];
    for ((group, x), y) in groups.into_iter().zip(slots.x).zip(slots.y) {
        bit_sums[group as usize - 1] = Projective { x, y, z };
    }
    Some(bit_sums)
}

/// Returns the indices of the low and the high part of `magnitude`, which is at most `2^(width - 1)`. A zero part has
/// index 0.
fn split_magnitude(magnitude: u32, width: usize) -> [u32; 2] {
    let (low, high) = (magnitude % (1 << (width / 2)), magnitude >> (width / 2));
    [(2 * low).saturating_sub(1), 2 * high]
}

/// Returns the summand of a magnitude that has the index `part`.
fn get_part_value(part: u32, width: usize) -> u32 {
    if part % 2 == 1 { part.div_ceil(2) } else { (part / 2) << (width / 2) }
}

impl<P> Slots<P> {
    #[inline(always)]
    fn get_x(&self, operand: Operand) -> &P {
        &self.x[operand.get_slot()]
    }

    #[inline(always)]
    fn get_y(&self, operand: Operand) -> &P {
        &self.y[operand.get_slot() >> self.y_shift]
    }
}

impl<P> PartialSums<P> {
    fn with_capacity(count: usize) -> Self {
        let slots = Slots { x: Vec::with_capacity(count), y: Vec::with_capacity(count), y_shift: 0 };
        Self { groups: Vec::with_capacity(count), slots }
    }

    fn clear(&mut self) {
        self.groups.clear();
        self.slots.x.clear();
        self.slots.y.clear();
    }

    fn iterate_members(&self) -> impl Iterator<Item = Member> {
        self.groups.iter().enumerate().map(|(slot, &group)| (group, Operand::new(slot, false)))
    }
}

/// Points of one group, as a range of [`Chains::operands`].
#[derive(Clone, Copy, Default)]
struct Chain {
    group: u32,
    start: u32,
    length: u32,
}

#[derive(Default)]
struct Chains {
    /// By ascending group.
    operands: Vec<Operand>,
    /// By descending length, so that those of each round are a prefix.
    chains: Vec<Chain>,
}

impl Chains {
    /// Replaces the chains by those of `members`, with two counting sorts.
    fn sort_members(&mut self, members: &[Member]) {
        let group_count = members.iter().map(|member| member.0).max().unwrap_or(0) as usize + 1;
        let mut offsets = vec![0u32; group_count];
        members.iter().for_each(|&(group, _)| offsets[group as usize] += 1);
        let (mut unsorted, mut end) = (Vec::with_capacity(group_count), replace(&mut offsets[0], 0));
        for (group, offset) in (0..).zip(&mut offsets).skip(1) {
            let mut start = end;
            end += replace(offset, start);
            while start < end {
                let length = (end - start).min(MAX_CHAIN_LENGTH as u32);
                unsorted.push(Chain { group, start, length });
                start += length;
            }
        }
        self.operands.resize(members.len(), Operand::new(0, false));
        for &(group, operand) in members {
            self.operands[offsets[group as usize] as usize] = operand;
            offsets[group as usize] += 1;
        }

        let mut offsets = [0; MAX_CHAIN_LENGTH + 1];
        unsorted.iter().for_each(|chain| offsets[chain.length as usize] += 1);
        offsets.iter_mut().rev().fold(0, |start, offset| start + replace(offset, start));
        self.chains.resize(unsorted.len(), Chain::default());
        for chain in unsorted {
            self.chains[offsets[chain.length as usize]] = chain;
            offsets[chain.length as usize] += 1;
        }
    }

    /// Replaces `operands` by the one at `rank` of each chain of `tile` that is long enough.
    fn collect_operands(&self, tile: Range<usize>, rank: u32, operands: &mut Vec<Operand>) {
        let chains = &self.chains[tile];
        let active = &chains[..chains.partition_point(|chain| chain.length > rank)];
        operands.clear();
        operands.extend(active.iter().map(|chain| self.operands[(chain.start + rank) as usize]));
    }
}

/// Sums groups of points. Consecutive calls reuse its buffers.
struct ChainAdder<L: Lanes> {
    /// The input of [`Self::sum_members`], which clears it.
    members: Vec<Member>,
    chains: Chains,
    /// The operand of each active chain in the current round.
    operands: Vec<Operand>,
    /// The partial sums of `L::WIDTH` chains each.
    sums: Vec<Affine<L>>,
    /// For each of `sums`: the product of all earlier denominators, and the x coordinate of its operand.
    scratch: Vec<(L, L)>,
}

impl<L: Lanes> ChainAdder<L> {
    fn new() -> Self {
        Self {
            members: Vec::new(),
            chains: Chains::default(),
            operands: Vec::new(),
            sums: Vec::with_capacity(TILE_SIZE / L::WIDTH),
            scratch: Vec::with_capacity(TILE_SIZE / L::WIDTH),
        }
    }

    /// Returns `sums` with one point per group.
    #[inline(always)]
    fn merge_groups(&mut self, mut sums: PartialSums<L::Packed>) -> Option<PartialSums<L::Packed>> {
        loop {
            let mut merged = PartialSums::default();
            self.members.extend(sums.iterate_members());
            self.sum_members(&sums.slots, &mut merged)?;
            if merged.groups.len() == sums.groups.len() {
                return Some(merged);
            }
            sums = merged;
        }
    }

    /// Appends to `output` the sum of each chain of the members, whose slots index `inputs`.
    #[inline(always)]
    fn sum_members(&mut self, inputs: &Slots<L::Packed>, output: &mut PartialSums<L::Packed>) -> Option<()> {
        self.chains.sort_members(&self.members);
        self.members.clear();
        L::run_outlined(
            #[inline(always)]
            || {
                for start in (0..self.chains.chains.len()).step_by(TILE_SIZE) {
                    let tile = start..self.chains.chains.len().min(start + TILE_SIZE);
                    // The shortest chains end first.
                    output
                        .groups
                        .extend(self.chains.chains[tile.clone()].iter().rev().map(|chain| chain.group));
                    self.chains.collect_operands(tile.clone(), 0, &mut self.operands);
                    self.load_operands(inputs);
                    for rank in 1.. {
                        let previous_count = self.operands.len();
                        self.chains.collect_operands(tile.clone(), rank, &mut self.operands);
                        self.store_sums(self.operands.len()..previous_count, &mut output.slots);
                        if self.operands.is_empty() {
                            break;
                        }
                        self.add_operands(inputs)?;
                    }
                }
                Some(())
            },
        )
    }

    /// Sets the sum of each chain to its operand.
    #[inline(always)]
    fn load_operands(&mut self, inputs: &Slots<L::Packed>) {
        self.sums.clear();
        for (index, chunk) in self.operands.chunks(L::WIDTH).enumerate() {
            for operand in get_vector::<L, _>(&self.operands, index + PREFETCH_DISTANCE) {
                prefetch_value(inputs.get_x(*operand));
                prefetch_value(inputs.get_y(*operand));
            }
            self.sums.push(Affine { x: gather_x(inputs, chunk), y: gather_y(inputs, chunk) });
        }
    }

    /// Appends the sums of the last chains, which are `finished`, to `output` in reverse order, and removes them.
    #[inline(always)]
    fn store_sums(&mut self, finished: Range<usize>, output: &mut Slots<L::Packed>) {
        for index in (finished.start / L::WIDTH..finished.end.div_ceil(L::WIDTH)).rev() {
            let (x, y) = (self.sums[index].x.to_packed(), self.sums[index].y.to_packed());
            for lane in (0..L::WIDTH).rev().filter(|lane| finished.contains(&(index * L::WIDTH + lane))) {
                output.x.push(x[lane]);
                output.y.push(y[lane]);
            }
        }
        self.sums.truncate(finished.start.div_ceil(L::WIDTH));
        if let Some(last) = self.sums.last_mut() {
            // Padding lanes repeat the last addition, so they cause no zero denominator of their own.
            let indices = map_lanes(|lane| lane.min((finished.start - 1) % L::WIDTH) as u64);
            *last = Affine { x: last.x.permute_lanes(indices), y: last.y.permute_lanes(indices) };
        }
    }

    /// Adds its operand to the sum of each chain, with one inversion (Montgomery's trick).
    #[inline(always)]
    fn add_operands(&mut self, inputs: &Slots<L::Packed>) -> Option<()> {
        let Self { operands, sums, scratch, .. } = self;
        scratch.clear();
        let mut product = L::ONE;
        for (index, (chunk, sum)) in operands.chunks(L::WIDTH).zip(sums.iter()).enumerate() {
            for operand in get_vector::<L, _>(operands, index + PREFETCH_DISTANCE) {
                prefetch_value(inputs.get_x(*operand));
            }
            let x = gather_x::<L>(inputs, chunk);
            scratch.push((product, x));
            product = product.multiply(&x.subtract(&sum.x));
        }
        if L::encode_mask(product.is_zero()) != 0 {
            return None;
        }
        let mut inverse = product.invert();
        let vectors = operands.chunks(L::WIDTH).zip(sums.iter_mut()).zip(scratch.iter());
        for (index, ((chunk, sum), (prefix, x))) in vectors.enumerate().rev() {
            for operand in get_vector::<L, _>(operands, index.saturating_sub(PREFETCH_DISTANCE)) {
                prefetch_value(inputs.get_y(*operand));
            }
            let scaled_rise = prefix.multiply(&gather_y::<L>(inputs, chunk).subtract(&sum.y));
            let slope = scaled_rise.multiply(&inverse);
            inverse = inverse.multiply(&x.subtract(&sum.x));
            *sum = add_along_chord(&sum.x, &sum.y, x, &slope);
        }
        Some(())
    }
}

#[inline(always)]
fn gather_x<L: Lanes>(inputs: &Slots<L::Packed>, operands: &[Operand]) -> L {
    let lanes = fill_lanes(operands);
    L::from_packed(map_lanes(|lane| inputs.get_x(*lanes[lane])))
}

#[inline(always)]
fn gather_y<L: Lanes>(inputs: &Slots<L::Packed>, operands: &[Operand]) -> L {
    let lanes = fill_lanes(operands).map(|operand| *operand);
    apply_signs(&L::from_packed(map_lanes(|lane| inputs.get_y(lanes[lane]))), lanes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::multiply_generator_secrets;
    use crate::random::RandomGenerator;
    use crate::scalar::SecretScalar;

    /// The fallback would hide a needless `None`, as from a padding lane.
    #[test]
    fn independent_points_need_no_fallback() {
        let rng = &mut RandomGenerator::from_seed([1; 32]);
        let points =
            multiply_generator_secrets(&Vec::from_iter((0..600).map(|_| SecretScalar::generate(rng))));
        let random_scalars = Vec::from_iter(points.iter().map(|_| Scalar::generate(rng)));
        let small_scalars = Vec::from_iter((0..600).map(|index| -Scalar::from_u64(index % 5)));
        let equal_scalars = [Scalar::ZERO, Scalar::ONE, random_scalars[0]].map(|scalar| vec![scalar; 600]);
        for scalars in [random_scalars, small_scalars].into_iter().chain(equal_scalars) {
            for count in (1..=20).chain([129, 600]) {
                let (points, scalars) = (&points[..count], &scalars[..count]);
                assert_eq!(run_chains(points, scalars), Some(sum_products(points, scalars)));
            }
        }
    }
}
