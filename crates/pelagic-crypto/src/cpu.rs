//! Run-time selection of the instruction set, so that one binary runs on every processor.

use core::sync::atomic::{AtomicI8, Ordering};

/// The extensions that backends may use. Each level includes the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum InstructionSet {
    /// No extension.
    Portable,
    /// AVX2, BMI2 and ADX, and the SHA extensions if the processor has them.
    Avx2,
    /// AVX-512 F, BW, DQ, VL, VBMI and IFMA.
    Ifma,
}

impl InstructionSet {
    /// Every level, in ascending order.
    pub const ALL: [Self; 3] = [Self::Portable, Self::Avx2, Self::Ifma];
}

/// The [`InstructionSet`] that operations use, or -1 before the detection. Assembly code reads it too.
pub(crate) static SELECTED_LEVEL: AtomicI8 = AtomicI8::new(-1);

#[cfg(target_arch = "x86_64")]
mod x86 {
    cpufeatures::new!(avx2, "avx2", "bmi2", "adx");
    cpufeatures::new!(ifma, "avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vbmi", "avx512ifma");
    cpufeatures::new!(sha, "sha", "sse4.1");

    pub(super) use self::{avx2::get as has_avx2, ifma::get as has_ifma, sha::get as has_sha};
}

/// Returns the highest level that the processor supports, ignoring [`limit_instruction_set`].
#[inline]
pub fn detect_instruction_set() -> InstructionSet {
    #[cfg(target_arch = "x86_64")]
    if x86::has_avx2() {
        return if x86::has_ifma() { InstructionSet::Ifma } else { InstructionSet::Avx2 };
    }
    InstructionSet::Portable
}

/// Returns the level that operations use. The processor always supports it.
#[inline]
pub fn get_instruction_set() -> InstructionSet {
    let level = SELECTED_LEVEL.load(Ordering::Relaxed);
    InstructionSet::ALL.get(level as usize).copied().unwrap_or_else(|| {
        let detected = detect_instruction_set();
        // A concurrent `limit_instruction_set` takes precedence.
        _ = SELECTED_LEVEL.compare_exchange(level, detected as i8, Ordering::Relaxed, Ordering::Relaxed);
        detected
    })
}

/// Caps the level for the whole process, to test or measure a slower backend. Results do not change.
pub fn limit_instruction_set(limit: InstructionSet) {
    SELECTED_LEVEL.store(detect_instruction_set().min(limit) as i8, Ordering::Relaxed);
}

/// Proof that the processor supports [`InstructionSet::Ifma`]. The AVX-512 field types are private to their
/// modules, which disclose them only in exchange for this token.
#[derive(Clone, Copy)]
pub(crate) struct IfmaToken(());

impl IfmaToken {
    /// Returns a token if operations use [`InstructionSet::Ifma`].
    #[inline]
    pub fn acquire() -> Option<Self> {
        (get_instruction_set() == InstructionSet::Ifma).then_some(Self(()))
    }
}

/// Returns whether operations may use the SHA extensions and SSE4.1.
#[cfg(target_arch = "x86_64")]
#[inline]
pub(crate) fn has_sha_extensions() -> bool {
    get_instruction_set() != InstructionSet::Portable && x86::has_sha()
}

/// Starts loading `value` into the cache.
#[allow(unsafe_code)]
#[inline(always)]
pub(crate) fn prefetch_value<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<T>() + 64 - align_of::<T>().min(64)).step_by(64) {
        use core::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has SSE, and a prefetch never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(core::ptr::from_ref(value).cast::<i8>().wrapping_add(offset)) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
