//! Keeps the manifests of a shard that this worker has been released from, until its replicas have them.
//!
//! A worker that was away hears of its release days later, and may have the last copies by then. No store could give
//! them again as they were.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tallyfold_model::{Shard, Snapshot, Span};
use tokio::time::sleep;

use super::{Archive, Known};
use crate::{TakeInventory, cluster::Cluster, sealing::messages::TIMEOUT};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

impl Known {
    /// Whether the manifests of a shard that is not held must stay. The last of them ends at a snapshot.
    pub(super) fn must_hand_over(&self, cluster: &Cluster, shard: Shard, last: Snapshot) -> bool {
        // A retiring worker is removed as soon as it is released, and could then ask nobody.
        self.layout.members.get(&cluster.me.id).is_some_and(|me| !me.retiring)
            && self.catalog.tables.contains_key(&shard.table)
            && self.layout.partitions.contains_key(&shard.partition)
            && self.handed_over.get(&shard) < Some(&last)
    }
}

impl Archive {
    pub(super) async fn keep_handing_over(self: Arc<Self>) {
        let mut pause = FIRST_PAUSE;
        loop {
            let released = self.known.lock().released.clone();
            if released.is_empty() {
                pause = FIRST_PAUSE;
                self.has_released.notified().await;
                continue;
            }
            for (shard, last) in released {
                if self.is_held_by_quorum(shard, last).await {
                    let mut known = self.known.lock();
                    known.handed_over.insert(shard, last);
                    known.is_untidy = true;
                    self.has_work.notify_one();
                }
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// Whether as many replicas as a confirmation takes have all of a shard's manifests through a snapshot.
    async fn is_held_by_quorum(&self, shard: Shard, through: Snapshot) -> bool {
        let partition = self.known.lock().layout.partitions.get(&shard.partition).cloned();
        let Some(partition) = partition else { return false };
        let (net, request) = (&self.cluster.net, TakeInventory(shard, Span::default(), false));
        let calls = partition.replicas.iter().map(|&it| net.call(it, &request, TIMEOUT));
        let replies = join_all(Vec::from_iter(calls)).await.into_iter().flatten();
        replies.filter(|it| through <= it.manifested).count() >= partition.write_quorum()
    }
}
