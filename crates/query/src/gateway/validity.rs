//! The one rule that says whether a result from one snapshot holds at another.
//!
//! It holds if the ledger shows that no batch between the two snapshots can have a row in the
//! result's footprint. No timer and no message from a worker takes part in that decision. Anything
//! else that can change a result, such as a removal, has to be detected here.

use std::sync::Arc;

use tallyfold_model::{PartitionId, Result, Shard, Snapshot, Span, Table};
use tallyfold_sql::Fragment;

use super::Shared;
use crate::region::Region;

/// With more new batches than this, a partition is taken to have changed without a look at each.
const MOST_BATCHES_LOOKED_AT: usize = 64;

/// The rows that a result can depend on.
#[derive(Clone, Debug, PartialEq)]
pub struct Footprint {
    /// The table, with the retention watermark that the result was computed under.
    pub table: Arc<Table>,
    pub region: Region,
}

impl Footprint {
    pub fn of(table: &Arc<Table>, fragment: &Fragment) -> Self {
        Self { table: table.clone(), region: Region::of(&fragment.filter, &table.spec) }
    }
}

impl Shared {
    /// Whether two snapshots, in either order, have the same rows within a footprint. Fails with
    /// `Expired` if the table's retention watermark has risen.
    pub fn is_unchanged(
        &self,
        Footprint { table, region }: &Footprint,
        one: Snapshot,
        other: Snapshot,
    ) -> Result<bool> {
        for shard in self.shards(table, one.max(other))? {
            let span = Span { after: one.min(other), through: shard.changed };
            if span.after < span.through
                && region.meets(&shard.extent)
                && self.may_have_rows(table, region, shard.partition, span)?
            {
                return Ok(false);
            }
        }
        self.check_floor(table).map(|()| true)
    }

    /// Whether some batches of a partition may have a row in a region. The caller must check the
    /// retention watermark afterwards.
    pub fn may_have_rows(
        &self,
        table: &Table,
        region: &Region,
        partition: PartitionId,
        span: Span,
    ) -> Result<bool> {
        let shard = Shard { table: table.id, partition };
        let batches = self.ledger.entries(shard, span, MOST_BATCHES_LOOKED_AT)?;
        Ok(batches.len() >= MOST_BATCHES_LOOKED_AT
            || batches.iter().any(|batch| region.meets(&batch.extent)))
    }
}
