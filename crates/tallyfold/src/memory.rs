//! The allocator, and how it comes to give memory back.
//!
//! jemalloc keeps freed pages for ten seconds, in case they are wanted again. But it looks at the
//! clock only while it is being used, so a node that falls idle after large batches would keep
//! their memory for ever. Its own remedy is one more thread for each process; a timer does as well.

use std::{ptr::null_mut, time::Duration};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Pages freed in one arena are of no use to another, and the steps of a query hop among threads.
/// With the usual four arenas a core, a node held five times the memory that it was using.
#[allow(unsafe_code)]
// SAFETY: jemalloc declares this symbol for programs to define, as a pointer to text with a NUL.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 10] = b"narenas:2\0";

const EVERY: Duration = Duration::from_secs(4);

/// Returns the pages that have been free for long enough to the system, for as long as it runs.
#[allow(unsafe_code)]
pub async fn give_back() {
    loop {
        tokio::time::sleep(EVERY).await;
        // Arena 4096 stands for all of them.
        let name = c"arena.4096.decay".as_ptr();
        // SAFETY: the name ends with a NUL, and this control neither reads nor writes a value.
        unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), null_mut(), 0) };
    }
}
