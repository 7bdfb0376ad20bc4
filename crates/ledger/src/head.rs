//! The ledger at one snapshot, for a reader that needs several of its parts to agree.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_model::{Catalog, InheritedLoss, Loss, RetentionWatermark, Shard, Snapshot, TableId};

use crate::{Offsets, UsedIdentities, rules::State};

/// The newest state that a replica had at some moment. It does not move on.
pub struct LedgerHead {
    /// Its snapshot.
    pub snapshot: Snapshot,
    pub(crate) state: State,
}

impl LedgerHead {
    /// The tables and views.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.state.definitions.catalog
    }

    /// How far each timeline of its history has come. A ledger that goes back gives snapshots out again,
    /// but not timelines.
    pub fn timelines(&self) -> BTreeMap<u32, Snapshot> {
        let history = &self.state.timeline_ids;
        history.leading_to(history.newest().snapshot)
    }

    /// How often an operator has accepted that the ledger had forgotten entries.
    pub fn accepted_losses(&self) -> u32 {
        self.state.timeline_ids.newest().losses
    }

    /// The snapshot of a table's last [`crate::Step::BarRetractions`].
    pub fn retractions_barred(&self, table: TableId) -> Option<Snapshot> {
        self.state.retractions_barred(table)
    }

    /// The offsets of a table's producers.
    pub fn offsets(&self, table: TableId) -> Offsets {
        self.state.offsets.0.get(&table).cloned().unwrap_or_default()
    }

    /// The time below which batches have expired from a table, if its watermark is lower.
    pub fn floor(&self, table: TableId) -> Option<RetentionWatermark> {
        self.state.floor(table)
    }

    /// What tells a table's late batches from those that have expired, unless none can expire.
    pub fn used_identities(&self, table: TableId) -> Option<&UsedIdentities> {
        self.state.identities_to_inherit(table)
    }

    /// What a table that is restored from this snapshot inherits of a loss, if its size is known. No
    /// watermark will wait for its TTL buckets there, so each goes by its end.
    pub fn inherited(&self, table: TableId, loss: &Loss) -> Option<InheritedLoss> {
        let loss = match loss {
            Loss::Batches(lost) => lost,
            Loss::Inherited { rows, .. } => return rows.clone(),
            Loss::Forgotten { .. } | Loss::Correction { .. } | Loss::Floor(_) => return None,
        };
        let status = self.state.shards.of(Shard { table, partition: loss.partition });
        let last = loss
            .zone_map
            .times
            .map_or(RetentionWatermark::NONE, |times| RetentionWatermark(times.last));
        let amounts = loss.counted_ttl_buckets().into_iter().map(|(ttl_bucket, amount)| {
            let end = status.and_then(|it| it.end_of_ttl_bucket(ttl_bucket)).unwrap_or(ttl_bucket);
            (end.min(last).max(ttl_bucket), amount)
        });
        Some(InheritedLoss::new(amounts, loss.zone_map.clone()))
    }

    /// The last removal from a table that workers have been told to erase.
    pub fn erasing(&self, table: TableId) -> Snapshot {
        self.state.removals.of(table).map_or(Snapshot::EMPTY, |removals| removals.erasing)
    }

    /// The snapshot of a table's last removal, or the empty one.
    pub fn last_removal(&self, table: TableId) -> Snapshot {
        self.state.last_removal(table)
    }
}
