//! Old files that a migration could not read or use in full.
//!
//! Such a file may have what is left of a batch's last copy, so it is kept. No erasure reaches it, so it
//! is deleted as soon as the running store holds every batch that it can have had.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyfold_host::Host;
use tallyfold_model::{Result, Shard, Snapshot};
use tokio::time::sleep;

use crate::{Migration, folder, format4::store::folders};

/// It has a folder `TABLE-PARTITION-SNAPSHOT` for each shard, with the ledger's newest snapshot at the time.
const ROOT: &str = "shards-unreadable";
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Blocks.
pub fn keep(host: &Host, shard: Shard, newest: Snapshot, paths: &[String]) -> Result<()> {
    for path in paths {
        let name = path.split_once('/').unwrap_or_default().1.replace('/', "-");
        let kept = format!("{ROOT}/{}-{}-{newest}/{name}", shard.table, shard.partition);
        tracing::warn!(
            kept,
            "an old file could not be used in full, and is kept until its batches are held"
        );
        folder::move_aside(host, path, &kept)?;
    }
    Ok(())
}

impl Migration {
    /// Returns once there are none.
    pub(crate) async fn delete_leftovers(self: &Arc<Self>) -> Result<()> {
        let mut were_held = BTreeSet::new();
        loop {
            let kept = self.on_disk(|it| folders(&it.host, ROOT)).await?;
            if kept.is_empty() {
                return self.on_disk(|it| folder::remove(&it.host, ROOT)).await;
            }
            sleep(LOOK_EVERY).await;
            let Some(store) = self.running_store() else { continue };
            were_held.extend(store.shards());
            for (shard, names) in kept {
                let is_gone = were_held.contains(&shard) && store.status(shard).is_none();
                for name in names {
                    let newest =
                        name.rsplit('-').next().and_then(|it| it.parse().ok()).map(Snapshot);
                    if is_gone || newest.is_some_and(|newest| newest <= store.followed(shard)) {
                        self.on_disk(move |it| folder::remove(&it.host, &format!("{ROOT}/{name}")))
                            .await?;
                    }
                }
            }
        }
    }
}
