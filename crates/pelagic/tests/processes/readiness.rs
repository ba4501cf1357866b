//! A validator is ready only while the committee can rely on it.
