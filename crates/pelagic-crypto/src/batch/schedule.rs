//! Addition schedules: the point additions of a multi-scalar multiplication, grouped into rounds.
//!
//! A schedule depends on the scalars only, so one schedule serves every column of a matrix of points.
//! Additions within a round are independent: they fill SIMD lanes and share one field inversion.
//!
//! # Invariants
//! - Slot `i` holds input point `i`, and is never overwritten.
//! - Within a round, a slot that one addition writes is accessed by no other addition.

use alloc::vec;
use alloc::vec::Vec;
use core::hint::select_unpredictable;
use core::mem::replace;

/// The bit length of the scalars that a schedule accepts.
pub(super) const SCALAR_BITS: usize = u128::BITS as usize;
/// The widest window, in bits.
const MAX_WINDOW_WIDTH: usize = 12;
/// A pass ends with the window that reaches this many digits. Shorter passes need more inversions.
const MAX_PASS_DIGIT_COUNT: usize = 12_000;

/// The point in a slot, or its negation.
#[derive(Clone, Copy, Debug)]
pub(super) struct Operand(u32);

impl Operand {
    pub fn new(slot: usize, is_negated: bool) -> Self {
        Self(2 * slot as u32 + u32::from(is_negated))
    }

    #[inline(always)]
    pub fn get_slot(self) -> usize {
        self.0 as usize / 2
    }

    #[inline(always)]
    pub fn is_negated(self) -> bool {
        self.0 % 2 == 1
    }
}

/// `slots[output] = left + right`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Addition {
    pub left: Operand,
    pub right: Operand,
    pub output: u32,
}

/// The additions that reduce a multi-scalar multiplication to one point per bit position.
pub(super) struct Schedule {
    pub rounds: Vec<Vec<Addition>>,
    pub slot_count: usize,
    /// The result is the sum of `2^position * bit_sums[position]`.
    pub bit_sums: Vec<Option<Operand>>,
}

impl Schedule {
    /// Schedules the sum of `scalars[i] * points[i]` with Pippenger's bucket method and signed digits.
    ///
    /// A scalar is a magnitude and whether it is negative. `shares_pairs` spends about five executions' time on
    /// saving 7% of each, or much more if magnitudes repeat.
    pub fn new(scalars: &[(u128, bool)], shares_pairs: bool) -> Self {
        Self::from_windows(scalars, &choose_windows(scalars, shares_pairs), shares_pairs)
    }

    /// Like [`Self::new`], in passes over a few windows each, which need fewer slots. The `bit_sums` of the
    /// passes are consecutive.
    pub fn iterate_passes(scalars: &[(u128, bool)]) -> impl Iterator<Item = Self> {
        let boundaries = choose_windows(scalars, false);
        let window_count = boundaries.len() - 1;
        let step = MAX_PASS_DIGIT_COUNT.div_ceil(scalars.len().max(1));
        (0..window_count).step_by(step).map(move |first| {
            Self::from_windows(scalars, &boundaries[first..=window_count.min(first + step)], false)
        })
    }

    /// Schedules the bits from the first of `boundaries` up to the last.
    fn from_windows(scalars: &[(u128, bool)], boundaries: &[usize], shares_pairs: bool) -> Self {
        let mut schedule = Self { rounds: Vec::new(), slot_count: scalars.len(), bit_sums: Vec::new() };
        let window_count = boundaries.len() - 1;
        let width = boundaries.windows(2).map(|pair| pair[1] - pair[0]).max().expect("there is a window");

        let mut digits = Vec::with_capacity(scalars.len() * window_count);
        for &(magnitude, is_negative) in scalars {
            let sign = if is_negative { -1 } else { 1 };
            digits.extend(
                boundaries
                    .windows(2)
                    .map(|pair| sign * extract_signed_digit(magnitude, pair[0], pair[1] - pair[0]) as i16),
            );
        }
        if shares_pairs {
            schedule.share_pairs(&mut digits, window_count);
        }

        // Bucket `window << width | magnitude` sums the points whose digit is `magnitude` or its negation.
        let mut members = Vec::with_capacity(digits.len());
        for (slot, row) in digits.chunks(window_count).enumerate() {
            for (window, &digit) in row.iter().enumerate().filter(|entry| *entry.1 != 0) {
                let bucket = (window << width) as u32 | u32::from(digit.unsigned_abs());
                members.push((bucket, Operand::new(slot, digit < 0)));
            }
        }
        let buckets = schedule.sum_groups(window_count << width, &members);

        // The usual running sum over the buckets is sequential. Instead, split each magnitude into a low
        // and a high part, sum the buckets that share a part, and then the parts that share a bit.
        let low_width = width / 2;
        let low_mask = (1 << low_width) - 1;
        let magnitude_mask = (1 << width) - 1;
        members.clear();
        for (bucket, slot) in buckets {
            let parts = [bucket & low_mask, bucket & magnitude_mask & !low_mask];
            let nonzero_parts = parts.into_iter().filter(|&part| part != 0);
            members.extend(nonzero_parts.map(|part| (bucket & !magnitude_mask | part, slot)));
        }
        let parts = schedule.sum_groups(window_count << width, &members);

        members.clear();
        for (part, slot) in parts {
            let position = boundaries[part as usize >> width] - boundaries[0];
            let set_bits = (0..width).filter(|bit| part >> bit & 1 == 1);
            members.extend(set_bits.map(|bit| ((position + bit) as u32, slot)));
        }
        let bit_count = boundaries[window_count] - boundaries[0];
        schedule.bit_sums = vec![None; bit_count];
        for (position, slot) in schedule.sum_groups(bit_count, &members) {
            schedule.bit_sums[position as usize] = Some(slot);
        }
        schedule
    }

    /// Appends a round that adds pairs of points whose digits are equal, or opposite, in several windows, and
    /// moves those digits to new rows of `digits` for the sums. Pairs with more such windows come first.
    fn share_pairs(&mut self, digits: &mut Vec<i16>, window_count: usize) {
        let is_match = |left: i16, right: i16, sign: i16| (left == sign * right) & (left != 0);
        let count_matches = |digits: &[i16], (first, second, sign): (u16, u16, i16)| {
            let get_row = |slot: u16| &digits[usize::from(slot) * window_count..][..window_count];
            let pairs = get_row(first).iter().zip(get_row(second));
            usize::from(pairs.map(|(&left, &right)| u16::from(is_match(left, right, sign))).sum::<u16>())
        };
        // Candidates by an upper bound of their match count.
        let mut queues = vec![Vec::new(); window_count + 1];
        for first in 0..self.slot_count as u16 {
            for candidate in (0..first).flat_map(|second| [(first, second, 1), (first, second, -1)]) {
                if let match_count @ 2.. = count_matches(digits, candidate) {
                    queues[match_count].push(candidate);
                }
            }
        }
        let mut round = Vec::new();
        for bound in (2..=window_count).rev() {
            while let Some(candidate) = queues[bound].pop() {
                let match_count = count_matches(digits, candidate);
                if match_count < bound {
                    queues[match_count].push(candidate);
                    continue;
                }
                let (first, second, sign) = (usize::from(candidate.0), usize::from(candidate.1), candidate.2);
                for window in 0..window_count {
                    let (left, right) = (first * window_count + window, second * window_count + window);
                    let digit = if is_match(digits[left], digits[right], sign) { digits[left] } else { 0 };
                    digits[left] -= digit;
                    digits[right] -= sign * digit;
                    digits.push(digit);
                }
                let (left, right) = (Operand::new(first, false), Operand::new(second, sign < 0));
                round.push(Addition { left, right, output: self.slot_count as u32 });
                self.slot_count += 1;
            }
        }
        self.rounds.push(round);
    }

    /// Appends the rounds that sum each group of `(group, slot)` members as a binary tree.
    ///
    /// Returns `(group, slot of its sum)` for each group that has a member.
    fn sum_groups(&mut self, group_count: usize, members: &[(u32, Operand)]) -> Vec<(u32, Operand)> {
        // `starts` holds the length of each group until the second loop.
        let mut starts = vec![0u32; group_count];
        let mut ranks = vec![0; members.len()];
        for (&(group, _), rank) in members.iter().zip(&mut ranks) {
            *rank = starts[group as usize];
            starts[group as usize] += 1;
        }
        let mut occupied_groups = Vec::with_capacity(group_count.min(members.len()));
        let (mut end, mut max_length) = (0, 0u32);
        for (group, start) in (0..).zip(&mut starts) {
            let length = replace(start, end);
            if length > 0 {
                occupied_groups.push((group, end as usize));
            }
            (end, max_length) = (end + length, max_length.max(length));
        }
        // `(slot, rank within the group)`, by group. The extra entry ends the last group.
        let mut sorted = vec![(Operand(0), 0); members.len() + 1];
        for (&(group, slot), rank) in members.iter().zip(ranks) {
            sorted[(starts[group as usize] + rank) as usize] = (slot, rank);
        }

        // A subtree accumulates in a new slot, which the index of its first member determines.
        let first_temporary = self.slot_count;
        self.slot_count += members.len() / 2;
        let get_temporary = |index: usize| first_temporary + index / 2;
        let get_subtree = |index: usize, level: usize| {
            let is_leaf = (level == 0) | (sorted[index + 1].1 == 0);
            select_unpredictable(is_leaf, sorted[index].0, Operand::new(get_temporary(index), false))
        };
        // The subtree at a rank with `level` trailing zeros joins its left sibling in round `level`.
        let round_count = max_length.next_power_of_two().ilog2() as usize;
        let mut pending: Vec<u32> = (0..end).collect();
        let mut joining = vec![0; pending.len()];
        for level in 0..round_count {
            // This partition has no branch, because the group lengths are random.
            let (mut joining_count, mut pending_count) = (0, 0);
            for position in 0..pending.len() {
                let index = pending[position];
                let rank = sorted[index as usize].1 as usize >> level;
                (joining[joining_count], pending[pending_count]) = (index, index);
                joining_count += rank % 2;
                pending_count += rank.min(1) - rank % 2;
            }
            pending.truncate(pending_count);
            let join_siblings = |&index: &u32| {
                let sibling = index as usize - (1 << level);
                let (left, right) = (get_subtree(sibling, level), get_subtree(index as usize, level));
                Addition { left, right, output: get_temporary(sibling) as u32 }
            };
            self.rounds.push(joining[..joining_count].iter().map(join_siblings).collect());
        }
        occupied_groups.into_iter().map(|(group, start)| (group, get_subtree(start, round_count))).collect()
    }
}

/// Returns the boundaries of the windows that cover `scalars`.
fn choose_windows(scalars: &[(u128, bool)], shares_pairs: bool) -> Vec<usize> {
    let bit_count =
        SCALAR_BITS - scalars.iter().fold(0, |union, scalar| union | scalar.0).leading_zeros() as usize;
    let term_count = scalars.iter().filter(|scalar| scalar.0 > 1).count();
    // Narrower windows have more shared pairs, which roughly halve the marginal cost of a term.
    let effective_count = if shares_pairs { term_count / 2 } else { term_count };
    // One more bit absorbs the carry of the signed recoding.
    choose_window_boundaries(effective_count, bit_count + 1, MAX_WINDOW_WIDTH)
}

/// Splits `bit_count` bits into the nearly equal windows of at most `max_width` bits that need the fewest additions.
pub(super) fn choose_window_boundaries(point_count: usize, bit_count: usize, max_width: usize) -> Vec<usize> {
    let count_additions = |window_count: usize| {
        let (width, wider_count) = (bit_count / window_count, bit_count % window_count);
        window_count * point_count + ((window_count + wider_count) << (width - 1)) * 9 / 8
    };
    let window_count = (bit_count.div_ceil(max_width)..=bit_count)
        .min_by_key(|&window_count| count_additions(window_count))
        .expect("bit_count is positive");
    (0..=window_count).map(|window| window * bit_count / window_count).collect()
}

/// Returns the Booth digit, in `-2^(width - 1)..=2^(width - 1)`, of the `width` bits at `position`.
pub(super) fn extract_signed_digit(scalar: u128, position: usize, width: usize) -> i32 {
    // The lowest of these bits is the sign bit of the window below, which that window borrowed.
    let shifted = if position == 0 { scalar << 1 } else { scalar >> (position - 1) };
    let bits = shifted as i32 & ((2 << width) - 1);
    ((bits + 1) >> 1) - (bits >> width << width)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::RandomGenerator;

    #[test]
    fn shared_pairs_save_additions() {
        let mut rng = RandomGenerator::from_seed([1; 32]);
        let distinct: Vec<_> = (0..534).map(|_| (u128::from_le_bytes(rng.generate_array()), false)).collect();
        let opposite: Vec<_> =
            distinct[..267].iter().flat_map(|&scalar| [scalar, (scalar.0, true)]).collect();
        for (scalars, max_percent) in [(distinct, 95), (opposite, 60)] {
            let [plain_count, shared_count] =
                [false, true].map(|shares_pairs| Schedule::new(&scalars, shares_pairs).rounds.concat().len());
            assert!(
                shared_count < plain_count * max_percent / 100,
                "{shared_count} of {plain_count} additions remain"
            );
        }
    }
}
