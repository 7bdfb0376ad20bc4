//! Deletes the shards of the partitions that this worker has been released from.
//!
//! The ledger releases a holder once its successors have every batch. But a worker that was away hears of
//! that days later, and may have the last copies by then. So it asks the replicas first. Until they
//! have all that it may have, its shard counts among the [quarantined](super::quarantine) ones.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tallyfold_ledger::TakeInventory;
use tallyfold_model::{Layout, Partition, Shard, Span};
use tokio::time::sleep;

use super::{Replica, audit::AskWhole};

const TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

impl Replica {
    /// Deletes the shards of dropped tables, and sees to those that this node no longer holds.
    pub(super) fn delete_unheld_shards(self: &Arc<Self>) {
        let (catalog, layout) = (self.follower.catalog(), self.follower.layout());
        // A retiring worker is removed as soon as it is released, and could then ask nobody.
        let stays = layout.members.get(&self.net.me()).is_some_and(|me| !me.retiring);
        for shard in self.store.shards() {
            let is_released = self.released_from(&layout, shard).is_some();
            if !catalog.tables.contains_key(&shard.table)
                || !layout.partitions.contains_key(&shard.partition)
                || is_released && !stays
            {
                self.delete_shard(shard);
            } else if is_released && self.releasing.lock().insert(shard) {
                self.host.spawn(self.clone().delete_once_needless(shard));
            }
        }
    }

    /// The partition of a shard, unless this node holds it.
    pub(super) fn released_from(&self, layout: &Layout, shard: Shard) -> Option<Partition> {
        layout.partitions.get(&shard.partition).filter(|it| !it.is_held_by(self.net.me())).cloned()
    }

    async fn delete_once_needless(self: Arc<Self>, shard: Shard) {
        let released = || self.released_from(&self.follower.layout(), shard);
        let mut pause = FIRST_PAUSE;
        while let Some(partition) = released().filter(|_| self.store.status(shard).is_some()) {
            if self.is_held_by_quorum(shard, &partition).await && released() == Some(partition) {
                self.delete_shard(shard);
                break;
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
        self.releasing.lock().remove(&shard);
    }

    /// Whether every batch that this node may have has as many other copies as a confirmation takes.
    async fn is_held_by_quorum(&self, shard: Shard, partition: &Partition) -> bool {
        let through = partition.epoch.max(self.store.cursor(shard));
        let is_whole = |replica| async move {
            if self.has_audits() {
                return self.net.call(replica, &AskWhole(shard, through), TIMEOUT).await;
            }
            let request = TakeInventory(shard, Span::default(), false);
            Ok(through <= self.net.call(replica, &request, TIMEOUT).await?.followed)
        };
        let calls = Vec::from_iter(partition.replicas.iter().copied().map(is_whole));
        let replies = join_all(calls).await.into_iter().flatten();
        replies.filter(|&is_whole| is_whole).count() >= partition.write_quorum()
    }

    fn delete_shard(&self, shard: Shard) {
        self.store.remove(shard);
        self.dictionaries.remove(shard);
        self.backpressure.forget(shard);
        self.paces.forget(shard);
        self.audits.forget(shard);
    }
}
