//! A set of members, log positions or keys that fits in two bytes.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

/// A set of integers below 16.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct BitSet(u16);

impl BitSet {
    pub const EMPTY: Self = Self(0);

    pub fn contains(self, element: u8) -> bool {
        self.0 >> element & 1 == 1
    }

    pub fn insert(&mut self, element: u8) {
        self.0 |= 1 << element;
    }

    pub fn remove(&mut self, element: u8) {
        self.0 &= !(1 << element);
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    pub fn iter(mut self) -> impl Iterator<Item = u8> {
        std::iter::from_fn(move || {
            let element = (!self.is_empty()).then(|| self.0.trailing_zeros() as u8)?;
            self.remove(element);
            Some(element)
        })
    }

    pub fn filter(self, predicate: impl Fn(u8) -> bool) -> Self {
        self.iter().filter(|element| predicate(*element)).collect()
    }

    pub fn iterate_subsets(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), move |subset| Some(Self(subset.0.checked_sub(1)? & self.0)))
    }

    pub fn iterate_combinations(self, size: u32) -> impl Iterator<Item = Self> {
        self.iterate_subsets().filter(move |subset| subset.len() == size)
    }
}

impl FromIterator<u8> for BitSet {
    fn from_iter<I: IntoIterator<Item = u8>>(elements: I) -> Self {
        Self(elements.into_iter().fold(0, |bits, element| bits | 1 << element))
    }
}

impl BitAnd for BitSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for BitSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for BitSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for BitSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn enumerates_every_combination_once() {
        let set = BitSet::from_iter([1, 4, 15]);
        let pairs: Vec<Vec<u8>> = set.iterate_combinations(2).map(|pair| pair.iter().collect()).collect();
        assert_eq!(pairs, [[4, 15], [1, 15], [1, 4]]);
        assert_eq!(set.iterate_subsets().count(), 8);
    }
}
