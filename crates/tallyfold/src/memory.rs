//! The allocator, and how it comes to give memory back.
//!
//! jemalloc keeps freed pages for ten seconds, in case they are wanted again. But it looks at the
//! clock only while it is being used, so a node that falls idle after large batches would keep
//! their memory for ever. Its own remedy is one more thread for each process; a timer does as well.
//! Nor does it always use those pages again, so a busy node returns them early when it is nearly full.

use std::{
    ffi::CStr,
    ptr::null_mut,
    sync::{
        LazyLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tallyfold_host::{REST_STEP, rest};
use tallyfold_sandbox::{Metered, own_resident_bytes};
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Metered<Jemalloc> = Metered(Jemalloc);

/// Pages freed in one arena are of no use to another, and the steps of a query hop among threads.
/// With the usual four arenas a core, a node held five times the memory that it was using.
///
/// A block above the threshold goes back to the system at once. At the usual 8 MiB that was every column of
/// a large `GROUP BY`, and faulting those pages in again took a sixth of its time.
///
/// A thread's cache is trimmed after each MiB, and not by the clock. Most threads sleep between two batches,
/// and would find theirs empty at each.
#[allow(unsafe_code)]
// SAFETY: jemalloc declares this symbol for programs to define, as a pointer to text with a NUL.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 96] = b"narenas:2,oversize_threshold:33554432,\
    experimental_tcache_gc:false,tcache_gc_incr_bytes:1048576\0";

const EVERY: Duration = Duration::from_secs(4);
/// About the fastest that a node's memory grows.
const GROWTH_BYTES_PER_MS: usize = 2 << 20;
const SHORTEST_PAUSE: Duration = Duration::from_millis(25);

/// Returns the pages that have been free for long enough to the system, for as long as it runs.
pub async fn give_back() {
    loop {
        rest(EVERY).await;
        control(c"arena.4096.decay");
    }
}

/// Returns all free pages whenever the node holds over three quarters of its memory. It looks again
/// before the node can have grown to that, and so seldom while there is plenty.
pub async fn keep_within(memory_bytes: usize) {
    while let Some(resident_bytes) = own_resident_bytes() {
        let space_bytes = (memory_bytes / 4 * 3).saturating_sub(resident_bytes);
        if space_bytes == 0 {
            tokio::task::spawn_blocking(trim).await.ok();
        }
        let pause = Duration::from_millis((space_bytes / GROWTH_BYTES_PER_MS) as u64);
        // A longer rest may end half a step late.
        rest(if pause >= 2 * REST_STEP {
            pause - REST_STEP / 2
        } else {
            pause.clamp(SHORTEST_PAUSE, REST_STEP / 2)
        })
        .await;
    }
}

/// Returns all free pages to the system now.
pub fn trim() {
    control(c"arena.4096.purge");
}

/// Has the calling thread allocate apart from those of the usual priority. It may lose its core for a tenth of a
/// second with its arena's lock, and that lock [lends no priority](tallyfold_host::lock).
#[allow(unsafe_code)]
pub fn use_background_arena() {
    use tikv_jemalloc_sys::mallctl;
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    static ARENAS: LazyLock<[u32; 2]> = LazyLock::new(|| {
        [0; 2].map(|mut arena: u32| {
            let (name, mut bytes) = (c"arenas.create".as_ptr(), size_of::<u32>());
            // SAFETY: the control writes one `u32`. If it fails, the first arena stands in.
            unsafe { mallctl(name, (&raw mut arena).cast(), &raw mut bytes, null_mut(), 0) };
            arena
        })
    });
    let mut arena = ARENAS[THREADS.fetch_add(1, Relaxed) % ARENAS.len()];
    let name = c"thread.arena".as_ptr();
    // SAFETY: the control reads one `u32`.
    unsafe { mallctl(name, null_mut(), null_mut(), (&raw mut arena).cast(), size_of::<u32>()) };
}

/// Runs one of jemalloc's controls that have no value. In its name, arena 4096 stands for all arenas.
#[allow(unsafe_code)]
fn control(name: &CStr) {
    // SAFETY: the name ends with a NUL, and no value is read or written.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}
