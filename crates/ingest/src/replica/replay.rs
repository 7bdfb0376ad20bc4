//! Brings a shard up to the point where the feed can take over.
//!
//! The ledger no longer has the entries of sealed epochs. A shard that is behind those takes them from
//! the epochs' manifests instead, and then lacks and fetches their batches like any others.

use std::{sync::Arc, time::Duration};

use tallyfold_model::{Result, Shard, Snapshot};
use tokio::time::sleep;

use super::Replica;

const BACKLOG_PAUSE: Duration = Duration::from_millis(50);

impl Replica {
    /// The feed passes the shard over until it is known through `sealed`, and then goes back for it.
    pub(super) fn start_replay(self: &Arc<Self>, shard: Shard, sealed: Snapshot) {
        if !self.replaying.lock().insert(shard) {
            return;
        }
        let replica = self.clone();
        self.host.spawn(async move {
            if let Err(error) = replica.replay(shard, sealed).await {
                tracing::debug!(%shard, %error, "a replay of sealed epochs has ended early");
            }
            replica.replaying.lock().remove(&shard);
            replica.feed_must_rewind.notify_one();
        });
    }

    async fn replay(self: &Arc<Self>, shard: Shard, sealed: Snapshot) -> Result<()> {
        while self.store.cursor(shard) < sealed {
            if self.is_backlogged(shard) {
                sleep(BACKLOG_PAUSE).await;
                continue;
            }
            let (span, entries) = self.follower.replay(shard, self.store.cursor(shard)).await?;
            // The store must know why the span has no other entries before it takes these.
            let Some(table) = self.follower.catalog().tables.get(&shard.table).cloned() else {
                break;
            };
            self.discard_in(shard, &table);
            self.store.follow(shard, span, &entries)?;
            self.view.send_modify(|_| {});
            self.start_repairs();
        }
        Ok(())
    }
}
