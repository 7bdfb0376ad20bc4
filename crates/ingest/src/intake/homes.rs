//! Finds the home of a batch, and that of its producer.

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use tallyfold_ledger::HomeRequest;
use tallyfold_model::{
    BatchId, ClusterKey, KeySet, PartitionId, Placement, Result, Table, TableId,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{Shared, write::Parcel};
use crate::cache::Cache;

/// A home is needed only until its batch has been answered, so a few thousand are enough.
const BUDGET_BYTES: usize = 4 << 20;
/// So many rows of a batch vote on its main value. A prime falls in step with no pattern of rows.
const VOTERS: usize = 31;

/// Where the latest producers should go next, if the ledger cannot tell that by their names.
pub struct PooledHomes(Mutex<Cache<(TableId, u64), PartitionId>>);

impl PooledHomes {
    pub fn new() -> Self {
        Self(Cache::new(BUDGET_BYTES).into())
    }
}

/// Whether the ledger gives each producer of a table a home.
pub fn has_homes(table: &Table) -> bool {
    let is_hashed = table.is_keyed() && table.spec.key_time_column().is_none();
    table.spec.placement == Placement::Packed && !is_hashed
}

/// The `cluster_by` value of most of a batch's rows, if it has several `keys` and one prevails.
pub fn main_key(table: &Table, rows: &RecordBatch, keys: &KeySet) -> Option<ClusterKey> {
    let keys = keys.values().filter(|keys| keys.len() > 1)?;
    let column = rows.column(table.spec.cluster_by?);
    let vote = |voter| ClusterKey::at(column, voter * column.len() / VOTERS);
    let votes = Vec::from_iter((0..VOTERS).filter_map(vote));
    keys.iter().find(|&key| votes.iter().filter(|&vote| vote == key).count() > VOTERS / 2).cloned()
}

impl Shared {
    pub(super) async fn home(&self, table: &Table, parcel: &Parcel) -> Result<Option<PartitionId>> {
        if !has_homes(table) {
            return Ok(None);
        }
        let Parcel { batch, rows, zone_map, main_key, .. } = parcel;
        // The many names under which a gateway saves rewritten rows share its home.
        let batch = &BatchId { producer: batch.writer().into(), seq: batch.seq };
        let request = HomeRequest::new(batch, &zone_map.keys, *rows, self.net.me());
        let request = main_key.as_ref().map_or(request, |key| request.mostly(key));
        let placed = self.ledger.home(table.id, &batch.producer, &zone_map.keys, request).await?;
        let name = (table.id, xxh3_64(batch.producer.as_bytes()));
        // A keyed batch goes to the owners of its keys, whichever lane's turn it is.
        let next = placed.and_then(|it| {
            if it.is_pooled { Some(it.partition) } else { it.next.filter(|_| !table.is_keyed()) }
        });
        match next {
            Some(next) => self.pooled_homes.0.lock().put(name, next, 0),
            None => drop(self.pooled_homes.0.lock().take(&name)),
        }
        Ok(placed.map(|placed| placed.partition))
    }

    /// The partition that a producer's next batch should go to, if that is known. It has just sent one here.
    pub(super) fn home_of_producer(&self, table: TableId, producer: &str) -> Option<PartitionId> {
        let name = (table, xxh3_64(producer.as_bytes()));
        let of_last_batch = || self.pooled_homes.0.lock().get(&name).copied();
        self.ledger.home_of_producer(table, producer).or_else(of_last_batch)
    }
}
