//! Addition schedules: the point additions of a multi-scalar multiplication, grouped into rounds.
//!
//! A schedule depends on the scalars only, so one schedule serves every column of a matrix of points.
//! Additions within a round are independent: they fill SIMD lanes and share one field inversion.
//!
//! # Invariants
//! - Slot `2 i` holds input point `i` and slot `2 i + 1` holds its negation. Neither is ever overwritten.
//! - Within a round, a slot that one addition writes is accessed by no other addition.

use alloc::vec;
use alloc::vec::Vec;
use core::hint::select_unpredictable;
use core::mem::replace;

/// The bit length of the scalars that a schedule accepts.
const SCALAR_BITS: usize = u128::BITS as usize;

/// `slots[output] = slots[left] + slots[right]`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Addition {
    pub left: u32,
    pub right: u32,
    pub output: u32,
}

/// The additions that reduce a multi-scalar multiplication to one point per bit position.
pub(super) struct Schedule {
    pub rounds: Vec<Vec<Addition>>,
    pub slot_count: usize,
    /// The result is the sum of `2^position * slots[bit_sums[position]]`.
    pub bit_sums: Vec<Option<u32>>,
}

impl Schedule {
    /// Schedules the sum of `scalars[i] * points[i]` with Pippenger's bucket method and signed digits.
    pub fn new(scalars: &[u128]) -> Self {
        let mut schedule = Self { rounds: Vec::new(), slot_count: 2 * scalars.len(), bit_sums: Vec::new() };
        let bit_count =
            SCALAR_BITS - scalars.iter().fold(0, |union, scalar| union | scalar).leading_zeros() as usize;
        let term_count = scalars.iter().filter(|&&scalar| scalar > 1).count();
        // One more bit absorbs the carry of the signed recoding.
        let boundaries = choose_window_boundaries(term_count, bit_count + 1);
        let window_count = boundaries.len() - 1;
        let width = boundaries.windows(2).map(|pair| pair[1] - pair[0]).max().expect("there is a window");

        // Bucket `window << width | magnitude` sums the points whose digit is `magnitude` or its negation.
        let mut members = Vec::with_capacity(term_count * window_count + scalars.len());
        for (window, pair) in boundaries.windows(2).enumerate() {
            for (index, &scalar) in scalars.iter().enumerate() {
                let digit = extract_signed_digit(scalar, pair[0], pair[1] - pair[0]);
                if digit != 0 {
                    let bucket = (window << width) as u32 | digit.unsigned_abs();
                    members.push((bucket, 2 * index as u32 + u32::from(digit < 0)));
                }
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
            let position = boundaries[part as usize >> width];
            let set_bits = (0..width).filter(|bit| part >> bit & 1 == 1);
            members.extend(set_bits.map(|bit| ((position + bit) as u32, slot)));
        }
        schedule.bit_sums = vec![None; bit_count + 1];
        for (position, slot) in schedule.sum_groups(bit_count + 1, &members) {
            schedule.bit_sums[position as usize] = Some(slot);
        }
        schedule
    }

    /// Appends the rounds that sum each group of `(group, slot)` members as a binary tree.
    ///
    /// Returns `(group, slot of its sum)` for each group that has a member.
    fn sum_groups(&mut self, group_count: usize, members: &[(u32, u32)]) -> Vec<(u32, u32)> {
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
        let mut sorted = vec![(0, 0); members.len() + 1];
        for (&(group, slot), rank) in members.iter().zip(ranks) {
            sorted[(starts[group as usize] + rank) as usize] = (slot, rank);
        }

        // A subtree accumulates in a new slot, which the index of its first member determines.
        let first_temporary = self.slot_count;
        self.slot_count += members.len() / 2;
        let get_temporary = |index: usize| (first_temporary + index / 2) as u32;
        let get_subtree = |index: usize, level: usize| {
            let is_leaf = (level == 0) | (sorted[index + 1].1 == 0);
            select_unpredictable(is_leaf, sorted[index].0, get_temporary(index))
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
                Addition { left, right, output: get_temporary(sibling) }
            };
            self.rounds.push(joining[..joining_count].iter().map(join_siblings).collect());
        }
        occupied_groups.into_iter().map(|(group, start)| (group, get_subtree(start, round_count))).collect()
    }
}

/// Splits `bit_count` bits into the nearly equal windows that need the fewest additions.
fn choose_window_boundaries(point_count: usize, bit_count: usize) -> Vec<usize> {
    let count_additions = |window_count: usize| {
        let (width, wider_count) = (bit_count / window_count, bit_count % window_count);
        window_count * point_count + ((window_count + wider_count) << (width - 1)) * 9 / 8
    };
    let window_count = (bit_count.div_ceil(12)..=bit_count)
        .min_by_key(|&window_count| count_additions(window_count))
        .expect("bit_count is positive");
    (0..=window_count).map(|window| window * bit_count / window_count).collect()
}

/// Returns the Booth digit, in `-2^(width - 1)..=2^(width - 1)`, of the `width` bits at `position`.
fn extract_signed_digit(scalar: u128, position: usize, width: usize) -> i32 {
    // The lowest of these bits is the sign bit of the window below, which that window borrowed.
    let shifted = if position == 0 { scalar << 1 } else { scalar >> (position - 1) };
    let bits = shifted as i32 & ((2 << width) - 1);
    ((bits + 1) >> 1) - (bits >> width << width)
}
