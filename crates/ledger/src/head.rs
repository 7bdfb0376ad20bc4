//! The ledger at one snapshot, for a reader that needs several of its parts to agree.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_model::{Amount, Catalog, Loss, RetentionWatermark, Shard, Snapshot, TableId};

use crate::{Offsets, rules::State};

/// The newest state that a replica had at some moment. It does not move on.
pub struct LedgerHead {
    /// Its snapshot.
    pub snapshot: Snapshot,
    pub(crate) state: State,
}

impl LedgerHead {
    /// The tables and views.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.state.catalog
    }

    /// The offsets of a table's producers.
    pub fn offsets(&self, table: TableId) -> Offsets {
        self.state.offsets.get(&table).cloned().unwrap_or_default()
    }

    /// What answers lack for a loss, by the highest watermark that any of it may have outlasted.
    /// Where no watermark waits for the loss's TTL buckets, it is then never named too briefly.
    pub fn lost_until(&self, table: TableId, loss: &Loss) -> BTreeMap<RetentionWatermark, Amount> {
        if loss.partition == Loss::BEFORE_RESTORE {
            return loss.ttl_buckets.clone();
        }
        let status = self.state.status(Shard { table, partition: loss.partition });
        let last = loss
            .zone_map
            .times
            .map_or(RetentionWatermark::NONE, |times| RetentionWatermark(times.last));
        let mut lost = BTreeMap::<_, Amount>::new();
        for (ttl_bucket, amount) in loss.counted_ttl_buckets() {
            let end = status.and_then(|it| it.end_of_ttl_bucket(ttl_bucket)).unwrap_or(ttl_bucket);
            *lost.entry(Loss::restored_key(end.min(last).max(ttl_bucket))).or_default() += amount;
        }
        lost
    }

    /// The last removal from a table that workers have been told to erase.
    pub fn erasing(&self, table: TableId) -> Snapshot {
        self.state.removals(table).map_or(Snapshot::EMPTY, |removals| removals.erasing)
    }

    /// The snapshot of a table's last removal, or the empty one.
    pub fn last_removal(&self, table: TableId) -> Snapshot {
        self.state.last_removal(table)
    }
}
