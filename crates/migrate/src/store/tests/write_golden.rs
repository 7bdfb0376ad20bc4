//! Wrote the folder `golden`. It is not built here: copy it and `history.rs` to `crates/store/tests`
//! of commit 54f7501, and run `GOLDEN=folder cargo test --workspace --test write_golden`.

mod history;

use std::{fs, path::Path, time::Duration};

use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::{Snapshot, Span};
use tallyfold_store::{Store, StoreConfig};

#[tokio::test(start_paused = true)]
async fn write() {
    let mut machine = MemoryMachine::new(0);
    // The second shard's log is never rewritten, so it still has all that its segments have.
    for (history, log_slack_bytes) in history::histories().into_iter().zip([5000, 1 << 20]) {
        let history::History { shard, batches, .. } = history;
        let usual = StoreConfig::default();
        let config = StoreConfig { segment_batches: 8, block_rows: 400, log_slack_bytes, ..usual };
        machine = machine.restart();
        let store = Store::open(Host::new(machine.clone()), config).await.unwrap();
        for (entry, copy) in batches {
            store.put(shard, entry.attempt, entry.digest, copy.clone()).await.unwrap();
            if entry.snapshot.0 <= history::FOLLOWED {
                let span = Span { after: Snapshot(entry.snapshot.0 - 1), through: entry.snapshot };
                store.follow(shard, span, std::slice::from_ref(&entry)).unwrap();
                // As under load, a put takes the entry to the log before its batch is flushed.
                store.put(shard, entry.attempt, entry.digest, copy).await.unwrap();
            }
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    }
    for (path, bytes) in machine.image().files {
        let path = Path::new(&std::env::var("GOLDEN").unwrap()).join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
}
