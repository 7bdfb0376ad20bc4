//! A hint to the CPU, for loops that know which memory they will need next.

/// Starts to bring a value into the cache, without waiting for it.
#[inline(always)]
#[allow(unsafe_code, unused_unsafe, unused_variables)]
pub fn prefetch<T>(value: &T) {
    // SAFETY: every x86-64 CPU has the instruction, and it neither faults nor changes anything.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast());
    }
}
