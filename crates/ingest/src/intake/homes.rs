//! Finds the home of a batch, and that of its producer.

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use tallyfold_ledger::{HomeRequest, Parts};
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

/// What the latest producers' batches have shown, and the ledger cannot tell by their names.
pub struct LastBatches(Mutex<Cache<(TableId, u64), Next>>);

/// Where a producer's next batch should go.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Next {
    Partition(PartitionId),
    /// Its keys have owners all over the cluster, as an editor's do.
    Everywhere,
}

impl LastBatches {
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
    let too_few_votes = match keys.values() {
        Some(listed) if listed.len() <= 1 => return None,
        Some(_) => VOTERS / 2,
        // A topic's batch has all values, and its largest must not prevail now and then by luck.
        None => VOTERS * 3 / 4,
    };
    let column = rows.column(table.spec.cluster_by?);
    let voters = (0..VOTERS).map(|voter| voter * column.len() / VOTERS);
    let voters = voters.filter(|&row| row < column.len());
    let votes = Vec::from_iter(voters.filter_map(|row| ClusterKey::at(column, row)));
    let count = |key| votes.iter().filter(|&vote| vote == key).count();
    votes.iter().find(|&key| count(key) > too_few_votes).cloned()
}

/// The `cluster_by` values of a batch.
#[derive(Clone, Copy)]
pub struct Values<'a> {
    all: &'a KeySet,
    /// See [`main_key`].
    main: Option<&'a ClusterKey>,
}

impl Values<'_> {
    /// Whether the batch has the same home as its producer's last, which had these values.
    pub fn go_on_from(self, last: &KeySet) -> bool {
        let only = self.all.values().filter(|all| all.len() == 1).and_then(|all| all.first());
        // The last batch's commit may have [listed](super::value_lists) values that were too many for this one.
        let are_both_many =
            *self.all == KeySet::Any && last.values().is_some_and(|it| it.len() > 1);
        let is_alike = self.all == last || are_both_many && self.main.is_none();
        is_alike || self.main.or(only).is_some_and(|main| last.may_have(main))
    }
}

impl Shared {
    pub(super) async fn home(&self, table: &Table, parcel: &Parcel) -> Result<Option<PartitionId>> {
        if !has_homes(table) {
            return Ok(None);
        }
        let Parcel { batch, rows, zone_map, main_key, .. } = parcel;
        // The many names under which a gateway saves rewritten rows share its home.
        let batch = &BatchId { producer: batch.writer().into(), seq: batch.seq };
        let request = HomeRequest::new(
            batch,
            &zone_map.keys,
            *rows,
            parcel.restored_at.unwrap_or(self.net.me()),
        );
        let request = main_key.as_ref().map_or(request, |key| request.mostly(key));
        let values = Values { all: &zone_map.keys, main: main_key.as_ref() };
        let placed = self.ledger.home(table.id, &batch.producer, values, request).await?;
        let name = (table.id, xxh3_64(batch.producer.as_bytes()));
        // A keyed batch goes to the owners of its keys, whichever lane's turn it is.
        let next = placed.and_then(|it| {
            if it.is_pooled { Some(it.partition) } else { it.next.filter(|_| !table.is_keyed()) }
        });
        match next {
            Some(next) => self.last_batches.0.lock().put(name, Next::Partition(next), 0),
            None => drop(self.last_batches.0.lock().take(&name)),
        }
        Ok(placed.map(|placed| placed.partition))
    }

    /// The partition that a producer's next batch should go to, if that is known. It has just sent one here.
    pub(super) fn home_of_producer(&self, table: TableId, producer: &str) -> Option<PartitionId> {
        let of_last_batch = || match self.next_of(table, producer)? {
            Next::Partition(partition) => Some(partition),
            Next::Everywhere => None,
        };
        self.ledger.home_of_producer(table, producer).or_else(of_last_batch)
    }

    /// Notes how a producer's batch, which has been saved, was divided among the owners of its keys.
    pub(super) fn note_parts(&self, parts: &Parts) {
        let rows = parts.rows();
        if parts.iter().all(|part| part.rows < rows.div_ceil(2)) {
            let name = (parts.table(), xxh3_64(parts.batch().producer.as_bytes()));
            self.last_batches.0.lock().put(name, Next::Everywhere, 0);
        }
    }

    /// Whether no partition got most of the rows of the batch that a producer has just sent here.
    pub(super) fn sends_everywhere(&self, table: TableId, producer: &str) -> bool {
        self.next_of(table, producer) == Some(Next::Everywhere)
    }

    fn next_of(&self, table: TableId, producer: &str) -> Option<Next> {
        self.last_batches.0.lock().get(&(table, xxh3_64(producer.as_bytes()))).copied()
    }
}
