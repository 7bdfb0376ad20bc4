//! What can happen to the rows of a shard.
//!
//! The ledger and a worker's store each report the [changes](ShardChange) between two states of a
//! shard, and whatever keeps a result of its rows goes by those reports alone.
//!
//! Appends, upserts, retractions and deletions belong to a snapshot, and earlier snapshots stay as they were.
//! An expiry or a loss takes batches from every snapshot at once. So a shard's rows are named by a
//! snapshot together with a [`Generation`].

use serde::{Deserialize, Serialize};

use crate::{RetentionWatermark, Snapshot, TableSpec, ZoneMap};

/// One change to the rows of a shard. A zone map may cover more rows than have changed, never fewer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShardChange {
    /// Batches within this zone map were committed.
    Append(ZoneMap),
    /// Batches were committed to a keyed table. Their rows, and any that those have superseded, lie
    /// within this zone map.
    Upsert(ZoneMap),
    /// Batches within this zone map were retracted or replaced.
    Retraction(ZoneMap),
    /// A `DELETE` took rows within this zone map.
    Deletion(ZoneMap),
    /// Any rows may have been removed, and are not worth reading or cannot be read: the table was
    /// truncated, or the records of its removals have been erased.
    AnyRemoval,
    /// Rows that had been removed earlier are being erased.
    Erasure,
    /// The batches below this watermark have expired.
    Expiry(RetentionWatermark),
    /// Batches were given up, or a replica has served wrong rows.
    Loss,
}

impl ShardChange {
    /// Stands for appends that were not looked at one by one.
    pub const ANY_APPEND: Self = Self::Append(ZoneMap::EVERYTHING);
    /// See [`Self::AnyRemoval`].
    pub const ANY_REMOVAL: Self = Self::AnyRemoval;

    /// What it comes to in a table. Under a primary key, a row that comes may supersede another version
    /// of its key, and one that goes may revive another. Versions agree only in the key's columns, so
    /// the other may lie in another district, or at another time.
    pub fn in_table(self, table: &TableSpec) -> Self {
        let Some(key) = &table.primary_key else { return self };
        let is_in_key = |column: Option<usize>| column.is_some_and(|it| key.columns.contains(&it));
        let all_versions = |ZoneMap { times, keys }| ZoneMap {
            times: if is_in_key(table.time_column) { times } else { ZoneMap::EVERYTHING.times },
            keys: if is_in_key(table.cluster_by) { keys } else { ZoneMap::EVERYTHING.keys },
        };
        match self {
            Self::Append(rows) | Self::Upsert(rows) => Self::Upsert(all_versions(rows)),
            Self::Retraction(rows) => Self::Retraction(all_versions(rows)),
            Self::Deletion(rows) => Self::Deletion(all_versions(rows)),
            Self::AnyRemoval | Self::Erasure | Self::Expiry(_) | Self::Loss => self,
        }
    }
}

/// Which batches have left every snapshot of a shard or a table. Within one generation, a snapshot
/// always has the same rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// The batches below it have expired.
    pub watermark: RetentionWatermark,
    /// The snapshot of the newest [loss](crate::Loss), if there has been any.
    pub last_loss: Option<Snapshot>,
}

impl Generation {
    /// The changes that lie between two generations, in either order.
    pub fn changes_to(self, other: Self) -> impl Iterator<Item = ShardChange> {
        let loss = (self.last_loss != other.last_loss).then_some(ShardChange::Loss);
        self.watermark.change_to(other.watermark).into_iter().chain(loss)
    }
}

impl RetentionWatermark {
    /// The expiry that lies between two watermarks, in either order.
    pub fn change_to(self, other: Self) -> Option<ShardChange> {
        (self != other).then(|| ShardChange::Expiry(self.max(other)))
    }
}
