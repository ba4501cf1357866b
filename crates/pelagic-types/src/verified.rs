//! The type of values whose signatures have been checked.

use std::ops::Deref;

/// A value whose signatures are valid. Only [`super::hasher`] and [`super::combiner`] create one, and the
/// replay of what this validator stored.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    /// Wraps a `value` that the caller has verified, or that this validator verified before storing it.
    pub(super) fn new_unchecked(value: T) -> Self {
        Self(value)
    }

    #[cfg(any(test, feature = "test-support"))]
    pub fn from_fixture(value: T) -> Self {
        Self(value)
    }

    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
