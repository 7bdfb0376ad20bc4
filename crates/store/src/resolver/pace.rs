//! When a resolver wakes.
//!
//! Queries ask one replica of a shard, and that one resolves at once. A step has a fixed cost, so the others let
//! a steady stream of batches gather. Removals do not wait like that, and neither do many rows. A replica that
//! takes over has at most those few seconds to make up.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tallyfold_host::rest;
use tokio::time::{Instant, sleep};

use crate::folder::Folder;

/// Unless a reader waits, news gathers for this long.
pub const REST: Duration = Duration::from_millis(400);
/// While batches keep coming, it gathers for at most this long, or until there are so many rows.
const LONGEST_REST: Duration = Duration::from_secs(8);
const MOST_GATHERED_ROWS: u64 = 1 << 16;
/// They have stopped coming if none has come for this long.
const LULL: Duration = Duration::from_secs(1);

/// Hears that so many rows have been committed.
pub fn note_committed(folder: &Folder, rows: u64) {
    if folder.superseded.gathered_rows.fetch_add(rows, Relaxed) + rows >= MOST_GATHERED_ROWS {
        folder.superseded.wanted.notify_one();
    }
}

/// For a resolver that has nothing left to do. It ends once news has `advanced` the shard and has gathered.
pub async fn gather_news(folder: &Folder, advanced: impl Future<Output = ()>) {
    let generation = folder.shard_state.lock().generation();
    // The newest batch, unless there is other news than batches.
    let newest_batch = || {
        let state = folder.shard_state.lock();
        let (followed, progress) = (state.followed(), folder.resolved(&state)?);
        let has_only_batches = state.generation() == generation
            && state.removals.last_through(followed) <= progress.through
            && state.removals.erasing() <= progress.erased;
        has_only_batches.then(|| state.changed(followed))
    };
    folder.superseded.gathered_rows.store(0, Relaxed);
    advanced.await;
    let (began, mut last_batch) = (Instant::now(), newest_batch());
    sleep(REST).await;
    while let newest = newest_batch()
        && std::mem::replace(&mut last_batch, newest) < newest
        && began.elapsed() < LONGEST_REST - LULL
    {
        rest(folder.context.host.erasure_pause(LULL)).await;
    }
}
