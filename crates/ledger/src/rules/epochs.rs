//! Epochs: the ranges of a shard's batches whose records move from the ledger to the workers.
//!
//! ```text
//! snapshots  0 ─────────────────────────────────────────────────────────▶
//!            [ epoch ][ epoch ][ epoch ] │ [ epoch ] │ open records
//!                                     sealed      closed
//! ```
//!
//! An epoch is first *closed*: the ledger notes the digest of its records, and from then on every
//! holder of the partition must keep their list, the epoch's *manifest*. Once the holders have shown
//! that they do, it is *sealed*, and the ledger forgets those records.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Digest, Entry, LostBatches, PartitionId, RetentionWatermark, Shard, Snapshot, Span, Table,
    TableId, TimeSpan,
};

use super::catalog::Definitions;

/// What the ledger keeps of a closed epoch. Its size does not depend on the number of batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// The snapshots whose batches it has. The epochs of a shard leave no gaps.
    pub span: Span,
    /// Its batches' watermark when it was closed. Those below that are not part of it. They all have
    /// the same, since an epoch ends where a [floor](tallyfold_model::Floor) does.
    pub watermark: RetentionWatermark,
    /// How many batches it has.
    pub batches: u64,
    /// How many rows they have.
    pub rows: u64,
    /// The sum of the hashes of their entries, which does not depend on their order.
    pub digest: Digest,
    /// The times that they span.
    pub times: Option<TimeSpan>,
    /// Under a watermark above this one some of its batches have expired.
    pub first_expiry: RetentionWatermark,
    /// Under a watermark above this one all of them have.
    pub last_expiry: RetentionWatermark,
    /// The shard's running totals at its last batch. They count expired batches too.
    pub total_batches: u64,
    /// The same of its rows.
    pub total_rows: u64,
}

impl Epoch {
    /// Whether all its batches have expired.
    pub fn is_below(&self, watermark: RetentionWatermark) -> bool {
        // Format 3 rounded the expiry of a tombstone by another retention than that of its batch.
        self.last_expiry < watermark && watermark.is_above(self.times)
    }

    /// Whether a batch of its span is one of its own. The span may begin with the last, expired batches under a
    /// floor that it has passed.
    pub fn takes(&self, table: &Table, entry: &Entry) -> bool {
        !self.watermark.is_above(entry.zone_map.times)
            && !table.has_floor_between(entry.snapshot, self.span.through)
    }

    /// Whether it has neither expired nor been given up together with its manifest.
    pub fn needs_manifest(&self, table: &Table, shard: Shard) -> bool {
        let is_kept =
            |loss: &LostBatches| loss.manifested.binary_search(&self.span.through).is_ok();
        !self.is_below(table.watermark_of(self.span.through))
            && self.loss(table, shard).is_none_or(is_kept)
    }

    /// The loss that has taken it as a whole.
    pub(crate) fn loss<'a>(&self, table: &'a Table, shard: Shard) -> Option<&'a LostBatches> {
        let mut losses = table.losses_in(shard.partition).map(|loss| &**loss);
        losses.find(|loss| loss.span_with(self.span.through) == Some(self.span))
    }
}

/// A request to close the next epoch of a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Closing {
    pub shard: Shard,
    pub epoch: Epoch,
    /// See [`crate::storage::EpochTimeline`].
    pub timeline: Bytes,
}

/// A request to give a sealed epoch a new manifest, since no holder has the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resealing {
    pub shard: Shard,
    /// As it was, but for its digest. The manifest lacks the batches that no longer counted.
    pub epoch: Epoch,
    /// The ledger keeps this one, for the holders to fetch.
    pub manifest: Bytes,
}

/// How far one shard has been closed and sealed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seals {
    /// The end of its last closed epoch.
    pub closed: Snapshot,
    /// The shard's running total of batches there.
    pub closed_batches: u64,
    /// The snapshot of the command that closed it.
    pub closed_at: Snapshot,
    /// The end of its last sealed epoch.
    pub sealed: Snapshot,
}

/// The seals of one table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableSeals {
    pub shards: BTreeMap<PartitionId, Seals>,
    /// The newest snapshot that is sealed in any shard. Every later batch still has its record.
    horizon: Snapshot,
    /// The newest that is closed in any, which is as far as the horizon can go without another closing.
    next_horizon: Snapshot,
}

/// How far each shard of each table has been closed and sealed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sealing(pub BTreeMap<TableId, Arc<TableSeals>>);

impl Sealing {
    pub fn of(&self, shard: Shard) -> Seals {
        let table = self.0.get(&shard.table);
        table.and_then(|table| table.shards.get(&shard.partition)).copied().unwrap_or_default()
    }

    /// The shards of one partition that have a closed epoch.
    pub fn in_partition(&self, partition: PartitionId) -> impl Iterator<Item = (Shard, Seals)> {
        self.0.iter().filter_map(move |(&table, seals)| {
            Some((Shard { table, partition }, *seals.shards.get(&partition)?))
        })
    }

    /// The snapshot after which every batch of a table still has its record.
    pub fn horizon(&self, table: TableId) -> Snapshot {
        self.0.get(&table).map_or(Snapshot::EMPTY, |seals| seals.horizon)
    }

    /// See [`TableSeals::next_horizon`].
    pub fn next_horizon(&self, table: TableId) -> Snapshot {
        self.0.get(&table).map_or(Snapshot::EMPTY, |seals| seals.next_horizon)
    }

    /// Closes an epoch if it is the shard's next and was listed under the present watermark, and says
    /// whether it was. Under an older one it might have records that some replica has swept away.
    pub(super) fn close(
        &mut self,
        at: Snapshot,
        closing: &Closing,
        definitions: &Definitions,
    ) -> bool {
        let Closing { shard, epoch, .. } = *closing;
        let table = definitions.table(shard.table);
        let is_next = epoch.span.after == self.of(shard).closed && !epoch.span.is_empty();
        if !is_next
            || table.is_none_or(|table| table.watermark_of(epoch.span.through) != epoch.watermark)
        {
            return false;
        }
        let table = Arc::make_mut(self.0.entry(shard.table).or_default());
        table.next_horizon = table.next_horizon.max(epoch.span.through);
        let seals = table.shards.entry(shard.partition).or_default();
        seals.closed = epoch.span.through;
        seals.closed_batches = epoch.total_batches;
        seals.closed_at = at;
        true
    }

    pub(super) fn may_reseal(&self, resealing: &Resealing, definitions: &Definitions) -> bool {
        let Resealing { shard, epoch, .. } = *resealing;
        let is_live = definitions
            .table(shard.table)
            .is_some_and(|table| !epoch.is_below(table.watermark_of(epoch.span.through)));
        is_live && epoch.span.through <= self.of(shard).sealed
    }

    /// Seals the closed epochs that end by a snapshot, and says whether there were any.
    pub(super) fn seal(&mut self, shard: Shard, through: Snapshot) -> bool {
        let seals = self.of(shard);
        if through <= seals.sealed || seals.closed < through {
            return false;
        }
        let table = Arc::make_mut(self.0.entry(shard.table).or_default());
        table.shards.insert(shard.partition, Seals { sealed: through, ..seals });
        table.horizon = table.horizon.max(through);
        true
    }
}
