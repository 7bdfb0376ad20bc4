//! Asks the workers which batches hold the rows that an update rewrites.

use std::sync::Arc;

use futures::{Stream, stream::FuturesUnordered};
use tallyfold_model::{Predicate, Result, Shard, Snapshot, Table};

use super::Gateway;
use crate::messages::{FindHolders, Holders, Probe, RowWatermark};

impl Gateway {
    /// The batches that have rows with some hashes at a snapshot, shard by shard as the replies come. All
    /// those rows match the predicate. A shard with more than so many such batches gives `TooLarge`.
    pub fn holders(
        &self,
        table: &Table,
        at: Snapshot,
        (predicate, hashes): (&Predicate, &Arc<[u128]>),
        most_batches: usize,
    ) -> Result<impl Stream<Item = Result<Holders>> + Send + Unpin + use<>> {
        let (ledger, asked) = (&self.0.ledger, FuturesUnordered::new());
        let layout = ledger.layout();
        // A row that has been erased since is not found, and the update conflicts with its removal.
        let terms = (RowWatermark::of(table), ledger.removals(table.id).erasing());
        for status in ledger.shards(table.id, at)? {
            let Some(partition) = layout.partitions.get(&status.partition) else { continue };
            if status.batches == 0 || !predicate.may_match(&status.zone_map) {
                continue;
            }
            let shard = Shard { table: table.id, partition: status.partition };
            let request = FindHolders {
                shard,
                through: status.changed,
                batches: status.batches,
                terms,
                predicate: predicate.clone(),
                hashes: hashes.clone(),
                most_batches,
            };
            let (hedger, probe) =
                (self.0.tree.hedger.clone(), Probe(Some((shard, status.changed))));
            let replicas = hedger.rank(&layout, &partition.replicas, probe).nodes;
            asked.push(async move { Ok(hedger.call(&replicas, &request, probe).await?.1) });
        }
        Ok(asked)
    }
}
