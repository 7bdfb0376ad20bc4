//! Large allocations come straight from the system, in huge pages where it has them.
//!
//! A table of many groups is read at random, and with pages of 4 KiB nearly every row misses the TLB.
//! To ask for huge pages for the whole heap would make each idle node several times larger. A mapping
//! of its own also grows without a copy, and goes back to the system as soon as it is freed.

#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout},
    ptr::null_mut,
};

use libc::{
    MAP_ANONYMOUS, MAP_FAILED, MAP_PRIVATE, MREMAP_FIXED, MREMAP_MAYMOVE, PROT_READ, PROT_WRITE,
};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A multiple of the size of an ordinary page on every system.
const GRAIN_BYTES: usize = 64 << 10;

/// Wraps the allocator that serves all smaller requests.
pub struct HugePages<A>(pub A);

/// The length of the mapping for an allocation, unless that is too small to get one.
#[inline(always)]
fn mapped_bytes(size: usize, align: usize) -> Option<usize> {
    (size >= HUGE_PAGE_BYTES && align <= HUGE_PAGE_BYTES)
        .then(|| size.next_multiple_of(GRAIN_BYTES))
}

/// So many zeros that begin at a huge page, or else null.
#[cold]
fn map(bytes: usize) -> *mut u8 {
    let protection = PROT_READ | PROT_WRITE;
    // SAFETY: the mapping is new, and only its own two ends are unmapped.
    unsafe {
        let roomy = libc::mmap(
            null_mut(),
            bytes + HUGE_PAGE_BYTES,
            protection,
            MAP_PRIVATE | MAP_ANONYMOUS,
            -1,
            0,
        );
        if roomy == MAP_FAILED {
            return null_mut();
        }
        let before = roomy.addr().next_multiple_of(HUGE_PAGE_BYTES) - roomy.addr();
        let start = roomy.byte_add(before);
        if before > 0 {
            libc::munmap(roomy, before);
        }
        libc::munmap(start.byte_add(bytes), HUGE_PAGE_BYTES - before);
        // A system without huge pages refuses, and the memory is as good.
        libc::madvise(start, bytes, libc::MADV_HUGEPAGE);
        start.cast()
    }
}

// SAFETY: a layout alone decides which of the two owns a block, and a mapping is aligned for its layout.
unsafe impl<A: GlobalAlloc> GlobalAlloc for HugePages<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        mapped_bytes(layout.size(), layout.align())
            .map_or_else(|| unsafe { self.0.alloc(layout) }, map)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        mapped_bytes(layout.size(), layout.align())
            .map_or_else(|| unsafe { self.0.alloc_zeroed(layout) }, map)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match mapped_bytes(layout.size(), layout.align()) {
            Some(bytes) => _ = unsafe { libc::munmap(block.cast(), bytes) },
            None => unsafe { self.0.dealloc(block, layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let lengths = [layout.size(), new_size].map(|size| mapped_bytes(size, layout.align()));
        unsafe {
            if lengths == [None, None] {
                return self.0.realloc(block, layout, new_size);
            }
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            let moved = self.alloc(new_layout);
            if moved.is_null() {
                return moved;
            }
            if let [Some(old), Some(new)] = lengths {
                // After a failure the new mapping may be gone, so it can be neither used nor unmapped.
                let remapped =
                    libc::mremap(block.cast(), old, new, MREMAP_MAYMOVE | MREMAP_FIXED, moved);
                return if remapped == MAP_FAILED { null_mut() } else { moved };
            }
            moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
            self.dealloc(block, layout);
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::HUGE_PAGE_BYTES;

    /// The tests of this program run on its allocator.
    #[test]
    fn a_vector_keeps_its_values_as_it_grows_and_shrinks_across_the_threshold() {
        let value = |at: usize| (at % 251) as u8;
        let mut values = Vec::new();
        for length in [1000, HUGE_PAGE_BYTES, 3 * HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES + 1, 1000] {
            values.truncate(length);
            values.reserve_exact(length - values.len());
            values.extend((values.len()..length).map(value));
            values.shrink_to_fit();
            assert!(values.iter().copied().eq((0..length).map(value)));
            assert!(
                length < HUGE_PAGE_BYTES || values.as_ptr().addr().is_multiple_of(HUGE_PAGE_BYTES)
            );
        }
        assert!(!vec![0u8; HUGE_PAGE_BYTES].contains(&1));
    }
}
