//! A machine that is short of cores and of disk bandwidth, for the soak that counts elections.

use std::{
    fs::{self, File},
    hint::spin_loop,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    thread::available_parallelism,
};

use anyhow::Result;
use tokio::task::spawn_blocking;

const BUSY_LOOPS_PER_CORE: usize = 4;
/// The writer syncs after each write of this size, and the nodes' own syncs queue behind that.
const WRITE_BYTES: usize = 64 << 20;

/// Keeps busy all cores that this process may use, and the disk under `folder`, until `end` completes.
pub async fn starve(folder: &Path, end: impl Future<Output = ()>) -> Result<()> {
    // The threads run for as long as this lives, so they also stop if the future is dropped.
    let running = Arc::new(());
    for _ in 0..BUSY_LOOPS_PER_CORE * available_parallelism()?.get() {
        let running = Arc::downgrade(&running);
        std::thread::spawn(move || {
            while running.strong_count() > 0 {
                spin_loop();
            }
        });
    }
    let path = folder.join("flood");
    let still_running = Arc::downgrade(&running);
    let flood = spawn_blocking(move || {
        let file = File::create(&path)?;
        let bytes = vec![1; WRITE_BYTES];
        while still_running.strong_count() > 0 {
            file.write_all_at(&bytes, 0)?;
            file.sync_data()?;
        }
        fs::remove_file(path)
    });
    end.await;
    drop(running);
    Ok(flood.await??)
}
