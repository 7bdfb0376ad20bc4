//! A hint to the CPU, for loops that know which memory they will need next.

/// A loop over rows asks for what the row that is this far ahead will need.
pub const PREFETCH_ROWS: usize = 16;

/// Starts to bring a value into the cache, without waiting for it. The value may straddle two lines.
#[inline(always)]
#[allow(unsafe_code, unused_unsafe, unused_variables)]
pub fn prefetch<T>(value: &T) {
    // SAFETY: every x86-64 CPU has the instruction, and it neither faults nor changes anything.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let first = std::ptr::from_ref(value).cast::<i8>();
        _mm_prefetch::<_MM_HINT_T0>(first);
        if !size_of::<T>().is_power_of_two() {
            _mm_prefetch::<_MM_HINT_T0>(first.wrapping_add(size_of::<T>() - 1));
        }
    }
}
