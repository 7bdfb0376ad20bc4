//! Brings the store into line with the ledger: which batches count, and what may be deleted.
//!
//! Nothing is ever deleted on a worker's own judgement, nor after some time. A shard goes when the
//! ledger has dropped its table or released this node from its partition, a batch when its table's
//! floor has passed it, and an uncommitted copy when the ledger has fenced its attempt.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_ledger::{Cursor, Progress, Update};
use tallyfold_model::{Catalog, Entry, PartitionId, Shard, Snapshot, Span, TableId};

use super::{Replica, View};

impl Replica {
    pub(super) async fn keep_following(self: Arc<Self>) {
        let mut cursor = Cursor::new();
        for shard in self.store.shards() {
            let known = self.store.cursor(shard);
            cursor.entry(shard.partition).and_modify(|it| *it = known.min(*it)).or_insert(known);
        }
        // The follower fails only if the cluster has turned this node away for good.
        while let Ok(update) = self.follower.next(&cursor).await {
            let Update { through, catalog, layout, partitions, fences } = update;
            cursor = partitions.into_iter().map(|it| self.advance(&catalog, it)).collect();
            for shard in self.store.shards() {
                let partition = layout.partitions.get(&shard.partition);
                let is_ours = partition.is_some_and(|it| it.is_held_by(self.net.me()));
                if !is_ours || !catalog.tables.contains_key(&shard.table) {
                    self.store.remove(shard);
                }
            }
            if let Some(fences) = fences {
                self.store.collect(through, |attempt| fences.covers(attempt));
            }
            self.view.send_replace(View { through, catalog, layout, cursor: cursor.clone() });
            self.start_repairs();
        }
    }

    /// Hands a partition's entries to its shards, and says where the feed must go on.
    fn advance(&self, catalog: &Catalog, progress: Progress) -> (PartitionId, Snapshot) {
        let Progress { partition, span, entries } = progress;
        let mut by_table: BTreeMap<TableId, Vec<Entry>> = BTreeMap::new();
        for (table, entry) in entries {
            by_table.entry(table).or_default().push(entry);
        }
        let mut resume = span.through;
        for table in catalog.tables.values() {
            let shard = Shard { table: table.id, partition };
            // A table has no batches from before it was made.
            let span = if span.after <= table.created { Span::through(span.through) } else { span };
            let entries = by_table.remove(&table.id).unwrap_or_default();
            self.store.expire(shard, table.floor);
            if self.store.follow(shard, span, &entries).is_err() {
                // Damage has cost the shard some entries, or it is missing from the disk altogether.
                resume = resume.min(self.store.cursor(shard).max(table.created));
            }
        }
        (partition, resume)
    }
}
