//! Lists the batches of a table whose every copy is destroyed, and gives them up if an operator says so.
//!
//! Nothing counts as lost until every holder of its partition has said that it has no copy. A node
//! that is merely down may have one, so a node that is gone for good must first be started on an
//! empty disk. If the ledger has gone back since the table was made, every worker must also say
//! what it has quarantined.
//!
//! What costs no answer a row needs no operator: the leader makes lost manifests again, and lets go of
//! lost batches that had all been removed or rewritten.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_ledger::{Inventory, Lost, TakeInventory};
use tallyfold_model::{
    Amount, Code, Error, Loss, NodeId, PartitionId, Result, Shard, Snapshot, Table,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::PlacementController;

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(5);
const PARTITIONS_AT_ONCE: usize = 8;
/// What cannot be mended is tried again and again, so that may take only one part in so many of the time.
const MENDING_ONE_PART_IN: u32 = 10;

impl PlacementController {
    /// The table, and what is lost of it in each partition that has lost anything. If the table with
    /// this name has lost nothing, it is a dropped one that has.
    pub async fn lost(&self, name: &str) -> Result<(Arc<Table>, Vec<Lost>)> {
        self.ledger.newest().await?;
        let catalog = self.ledger.catalog();
        let hidden = catalog.states_named(name).or(catalog.dropped_table(name));
        let namesake = || {
            catalog.tables.values().find(|it| it.spec.name == name && it.state_source().is_some())
        };
        let first = catalog.table(name).or_else(|error| hidden.or_else(namesake).ok_or(error))?;
        let is_namesake = |it: &&Arc<Table>| it.spec.name == name && it.id != first.id;
        let dropped = catalog
            .tables
            .values()
            .filter(|table| table.dropped_views().is_some() || table.state_source().is_some());
        for table in [first].into_iter().chain(Vec::from_iter(dropped.filter(is_namesake))) {
            let lost = self.lost_of(table).await?;
            if !lost.is_empty() {
                return Ok((table.clone(), lost));
            }
        }
        Ok((first.clone(), Vec::new()))
    }

    async fn lost_of(&self, table: &Table) -> Result<Vec<Lost>> {
        let partitions = Vec::from_iter(self.ledger.layout().partitions.keys().copied());
        let searches = Vec::from_iter(partitions.into_iter().map(|it| self.lost_in(table, it)));
        let mut lost: Vec<Lost> =
            stream::iter(searches).buffered(PARTITIONS_AT_ONCE).try_collect().await?;
        lost.retain(|lost| !lost.loss.ttl_buckets.is_empty());
        Lost::settle_look_back(&mut lost);
        Ok(lost)
    }

    async fn lost_in(&self, table: &Table, partition: PartitionId) -> Result<Lost> {
        let shard = Shard { table: table.id, partition };
        let ask =
            |holder, span, entries| self.inventory(holder, TakeInventory(shard, span, entries));
        self.ledger.find_lost(table, partition, ask).await
    }

    async fn inventory(&self, holder: NodeId, request: TakeInventory) -> Result<Inventory> {
        self.net.call(holder, &request, INVENTORY_TIMEOUT).await
    }

    /// Looks after the shards that no replica has in full, whenever a survey has found some.
    pub(super) async fn keep_mending(self, mut incomplete: watch::Receiver<BTreeSet<Shard>>) {
        while incomplete.changed().await.is_ok() {
            let began = Instant::now();
            let shards = incomplete.borrow_and_update().clone();
            for shard in shards {
                if let Err(error) = self.mend(shard).await {
                    tracing::debug!(%shard, %error, "a shard that is whole nowhere stays so for now");
                }
            }
            sleep((began.elapsed() * MENDING_ONE_PART_IN).min(Duration::from_secs(60))).await;
        }
    }

    async fn mend(&self, shard: Shard) -> Result<()> {
        let ask =
            |holder, span, entries| self.inventory(holder, TakeInventory(shard, span, entries));
        self.ledger.reseal(shard, ask).await?;
        let Some(table) = self.ledger.catalog().tables.get(&shard.table).cloned() else {
            return Ok(());
        };
        if self.ledger.removals(table.id).state().is_none() && table.last_rewrite().is_none() {
            return Ok(());
        }
        let Lost { loss, files_quarantined, .. } = self.lost_in(&table, shard.partition).await?;
        // A file that is quarantined may yet be read again, and a look back needs its batches.
        if files_quarantined == 0
            && loss.amount(table.watermark).batches > 0
            && loss.counted_amount(table.watermark).batches == 0
        {
            let snapshot = self.ledger.give_up(&table, vec![Loss::Batches(loss.into())]).await?;
            tracing::warn!(%shard, %snapshot, "batches that had been removed have no copy left");
        }
        Ok(())
    }

    /// Gives up what is [lost](Self::lost), provided that it is as many batches as the operator has seen
    /// listed. Returns the first snapshot that does without them. It refuses a loss with predecessors.
    pub async fn give_up(&self, table: &str, batches: u64) -> Result<Snapshot> {
        self.give_up_with_predecessors(table, batches, 0).await
    }

    /// The same, if the operator also lets go of just so many [predecessors](Lost::predecessors).
    pub async fn give_up_with_predecessors(
        &self,
        table: &str,
        batches: u64,
        predecessors: u64,
    ) -> Result<Snapshot> {
        let (table, lost) = self.lost(table).await?;
        let listed = || lost.iter().filter_map(|lost| lost.predecessors.as_ref());
        let count: u64 = listed().map(|it| it.batches.len() as u64).sum();
        if let Some(as_of) = listed().map(|it| it.as_of).next().filter(|_| count != predecessors) {
            let others = match listed().map(|it| it.later().len()).sum() {
                0 => String::new(),
                later => format!(
                    " That snapshot lacks {later} of them: fetch each of those at the snapshot that the \
                     list of lost batches gives for it."
                ),
            };
            let message = format!(
                "none was given up: an ALTER TABLE wrote some of the lost batches, and the {count} batches \
                 from before it would count again without its values. Copy the rows that you need with \
                 as_of {as_of}, or list and fetch the batches of that snapshot.{others} Then give them up \
                 too, with --predecessors {count}, which deletes their last copies"
            );
            return Err(Error::new(Code::Conflict, message));
        }
        let losses = Vec::from_iter(lost.into_iter().map(|lost| lost.loss));
        let amount: Amount = losses.iter().map(|loss| loss.counted_amount(table.watermark)).sum();
        if amount.batches != batches || losses.is_empty() {
            let message = format!("{} batches are lost now, so none was given up", amount.batches);
            return Err(Error::new(Code::Conflict, message));
        }
        let losses = losses.into_iter().map(|loss| Loss::Batches(loss.into())).collect();
        let snapshot = self.ledger.give_up(&table, losses).await?;
        tracing::warn!(table = table.spec.name, batches, %snapshot, "batches have been given up");
        Ok(snapshot)
    }
}
