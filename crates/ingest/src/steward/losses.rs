//! Lists the batches of a table whose every copy is destroyed, and gives them up if an operator says so.
//!
//! Nothing counts as lost until every holder of its partition has said that it has no copy. A node that
//! is merely down may have one, so a node that is gone for good must first be started on an empty disk.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tallyfold_ledger::{Inventory, Lost};
use tallyfold_model::{Amount, Code, Error, PartitionId, Result, Shard, Snapshot, Span, Table};
use tallyfold_net::{Method, Purpose, Request};

use super::Steward;

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(5);
const PARTITIONS_AT_ONCE: usize = 8;

/// Asks a worker what it has of a shard in a span.
#[derive(Serialize, Deserialize)]
pub struct TakeInventory(pub Shard, pub Span);

impl Request for TakeInventory {
    type Reply = Inventory;
    const METHOD: Method = Method { id: 44, purpose: Purpose::Upkeep, cancellable: true };
}

impl Steward {
    /// The table, and what is lost of it in each partition that has lost anything.
    pub async fn lost(&self, table: &str) -> Result<(Arc<Table>, Vec<Lost>)> {
        self.ledger.newest().await?;
        let table = self.ledger.catalog().table(table)?.clone();
        let partitions = Vec::from_iter(self.ledger.layout().partitions.keys().copied());
        let searches = Vec::from_iter(partitions.into_iter().map(|it| self.lost_in(&table, it)));
        let mut lost: Vec<Lost> =
            stream::iter(searches).buffered(PARTITIONS_AT_ONCE).try_collect().await?;
        lost.retain(|lost| !lost.loss.cohorts.is_empty());
        Ok((table, lost))
    }

    async fn lost_in(&self, table: &Table, partition: PartitionId) -> Result<Lost> {
        let shard = Shard { table: table.id, partition };
        let ask =
            |holder, span| self.net.call(holder, &TakeInventory(shard, span), INVENTORY_TIMEOUT);
        self.ledger.find_lost(table, partition, ask).await
    }

    /// Gives up what is [lost](Self::lost), provided that it is as many batches as the operator has seen
    /// listed. Returns the first snapshot that does without them.
    pub async fn give_up(&self, table: &str, batches: u64) -> Result<Snapshot> {
        let (table, lost) = self.lost(table).await?;
        let losses = Vec::from_iter(lost.into_iter().map(|lost| lost.loss));
        let amount: Amount = losses.iter().map(|loss| loss.amount(table.floor)).sum();
        if amount.batches != batches || losses.is_empty() {
            let message = format!("{} batches are lost now, so none was given up", amount.batches);
            return Err(Error::new(Code::Conflict, message));
        }
        let snapshot = self.ledger.give_up(&table, losses).await?;
        tracing::warn!(table = table.spec.name, batches, %snapshot, "batches have been given up");
        Ok(snapshot)
    }
}
