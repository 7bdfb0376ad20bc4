//! The allocator's side of the memory limit.
//!
//! In a sandbox, an allocation that would take the heap past what the node has granted blocks until
//! the node grants more. The node never refuses: it kills the process instead. So no caller sees an
//! allocation fail, and even a request for a terabyte is judged before a page of it is touched.
//! In every other process the grant is unlimited.
//!
//! Nothing in this file may allocate.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    io::{Read, Write},
    os::unix::net::UnixStream,
    sync::{
        Condvar, Mutex, OnceLock, PoisonError,
        atomic::{AtomicIsize, Ordering::Relaxed},
    },
};

/// The heap that a sandbox may use without asking.
pub(crate) const FIRST_GRANT_BYTES: usize = 3 << 20;
/// Each thread adds up this much by itself, so that most allocations touch no shared counter.
const BATCH_BYTES: isize = 64 << 10;
/// A block up to this size is resized by way of a new one. That stays in the thread's cache, and takes half the
/// time of jemalloc's own way.
const SMALL_BYTES: usize = 4096;

thread_local! {
    static UNCOUNTED_BYTES: Cell<isize> = const { Cell::new(0) };
}
static HEAP_BYTES: AtomicIsize = AtomicIsize::new(0);
static GRANTED_BYTES: AtomicIsize = AtomicIsize::new(isize::MAX);
static NODE: OnceLock<UnixStream> = OnceLock::new();
static ASKING: Mutex<()> = Mutex::new(());
static GRANTED: Condvar = Condvar::new();

/// Wraps the global allocator of a program that calls [`crate::serve`].
pub struct Metered<A>(pub A);

// SAFETY: every call is passed on unchanged or done as `GlobalAlloc::realloc` is by default, and `grow` and
// `shrink` neither allocate nor unwind.
#[allow(unsafe_code)]
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        grow(layout.size());
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        grow(layout.size());
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if layout.size().max(new_size) <= SMALL_BYTES {
            let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
            let moved = unsafe { self.alloc(new_layout) };
            if !moved.is_null() {
                unsafe { moved.copy_from_nonoverlapping(block, layout.size().min(new_size)) };
                unsafe { self.dealloc(block, layout) };
            }
            return moved;
        }
        // Both blocks exist while one is copied to the other.
        grow(new_size);
        let moved = unsafe { self.0.realloc(block, layout, new_size) };
        shrink(layout.size());
        moved
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { self.0.dealloc(block, layout) };
        shrink(layout.size());
    }
}

#[inline]
fn grow(bytes: usize) {
    let uncounted = UNCOUNTED_BYTES.get().saturating_add_unsigned(bytes);
    UNCOUNTED_BYTES.set(uncounted);
    if uncounted > BATCH_BYTES {
        count();
    }
}

#[inline]
fn shrink(bytes: usize) {
    let uncounted = UNCOUNTED_BYTES.get().saturating_sub_unsigned(bytes);
    UNCOUNTED_BYTES.set(uncounted);
    if uncounted < -BATCH_BYTES {
        count();
    }
}

#[cold]
fn count() {
    let bytes = UNCOUNTED_BYTES.take();
    let heap_bytes = HEAP_BYTES.fetch_add(bytes, Relaxed).saturating_add(bytes);
    if bytes > 0 && heap_bytes > GRANTED_BYTES.load(Relaxed) {
        ask_for(heap_bytes);
    }
}

fn ask_for(heap_bytes: isize) {
    let Some(mut node) = NODE.get() else { return };
    let asking = ASKING.lock().unwrap_or_else(PoisonError::into_inner);
    // The margin makes a growing heap ask some dozens of times, and not for every batch.
    let wanted_bytes = heap_bytes.saturating_add(heap_bytes / 8);
    if node.write_all(&(wanted_bytes as u64).to_be_bytes()).is_err() {
        std::process::abort();
    }
    drop(GRANTED.wait_while(asking, |()| GRANTED_BYTES.load(Relaxed) < heap_bytes));
}

/// Puts this process under the limit of the node at the other end of the socket.
pub(crate) fn start_metering(node: UnixStream) {
    NODE.get_or_init(|| node);
    GRANTED_BYTES.store(FIRST_GRANT_BYTES as isize, Relaxed);
}

/// Passes the node's grants to the threads that wait for them. Returns when the node is gone.
pub(crate) fn follow_grants() {
    let Some(mut node) = NODE.get() else { return };
    let mut grant = [0; 8];
    while node.read_exact(&mut grant).is_ok() {
        let _asking = ASKING.lock();
        GRANTED_BYTES.fetch_max(u64::from_be_bytes(grant) as isize, Relaxed);
        GRANTED.notify_all();
    }
}
