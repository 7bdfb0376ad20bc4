//! What can happen to the rows of a shard.
//!
//! The ledger and a worker's store each report the [changes](ShardChange) between two states of a
//! shard, and whatever keeps a result of its rows goes by those reports alone.
//!
//! Appends, retractions and deletions belong to a snapshot, and earlier snapshots stay as they were.
//! An expiry or a loss takes batches from every snapshot at once. So a shard's rows are named by a
//! snapshot together with a [`Generation`].

use serde::{Deserialize, Serialize};

use crate::{RetentionWatermark, Snapshot, ZoneMap};

/// One change to the rows of a shard. A zone map may cover more rows than have changed, never fewer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShardChange {
    /// Batches within this zone map were committed.
    Append(ZoneMap),
    /// Batches within this zone map were retracted or replaced.
    Retraction(ZoneMap),
    /// A `DELETE` or a `TRUNCATE` took rows within this zone map.
    Deletion(ZoneMap),
    /// The batches below this watermark have expired.
    Expiry(RetentionWatermark),
    /// Batches were given up, or a replica has served wrong rows.
    Loss,
}

impl ShardChange {
    /// Stands for appends that were not looked at one by one.
    pub const ANY_APPEND: Self = Self::Append(ZoneMap::EVERYTHING);
    /// Stands for removals that are too many to list, or whose records have been erased.
    pub const ANY_REMOVAL: Self = Self::Deletion(ZoneMap::EVERYTHING);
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
