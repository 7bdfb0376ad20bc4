//! What a gateway offers to clients, whatever protocol they speak.

use std::{num::NonZeroU64, ops::Range, sync::Arc};

use bytes::Bytes;
use tallyfold_backup::{Backups, Restores};
use tallyfold_host::{Budget, Host, Queue};
use tallyfold_ingest::{
    Fetcher, Intake, KeyedBatch, Original, PlacementController, Receipt, Restored,
};
use tallyfold_ledger::{Advance, AdvisoryLocks, IdentitySet, Ledger, Locker, Offsets};
use tallyfold_model::{BatchId, Catalog, NodeId, Result, Snapshot, Table};
use tallyfold_net::Net;
use tallyfold_query::Gateway;
use tallyfold_sql::Sandboxed;

use crate::Activity;

/// A gateway's services. They wait for as long as the ledger is out of reach, so callers set timeouts.
#[derive(Clone)]
pub struct Front {
    /// Saves batches.
    pub intake: Intake,
    /// Fetches them again.
    pub fetcher: Fetcher,
    /// Describes a snapshot, and has the workers back it up.
    pub backups: Backups,
    /// Has the workers restore keyed tables.
    pub restores: Restores,
    /// Answers queries about data, for [`Self::ask`].
    pub gateway: Gateway,
    /// Reports the cluster's health.
    pub controller: PlacementController,
    /// Lists its sessions and statements.
    pub activity: Activity,
    pub(crate) ledger: Ledger,
    pub(crate) locker: Locker,
    pub(crate) advisory_locks: AdvisoryLocks,
    pub(crate) host: Host,
    pub(crate) sandboxed: Arc<Sandboxed>,
    pub(crate) checks: tallyfold_ingest::CheckEvaluator,
    pub(crate) fills: tallyfold_ingest::FillEvaluator,
    pub(crate) most_origins_apart: usize,
    pub(crate) net: Net,
    pub(crate) long_texts: Budget,
    pub(crate) system_permits: Queue,
    pub(crate) serial_turns: Queue,
}

impl Front {
    /// Its node's pool.
    pub fn memory(&self) -> &Budget {
        self.host.memory()
    }

    /// The tables and views, with every change that was acknowledged before the call.
    pub async fn catalog(&self) -> Result<Arc<Catalog>> {
        self.ledger.newest().await?;
        Ok(self.ledger.catalog())
    }

    /// The newest time in any batch that a table has had, if it is from before the upgrade.
    pub fn newest_time_if_old(&self, table: &Table) -> Option<i64> {
        self.ledger.newest_time_if_old(table)
    }

    /// False only if a table is known to have no batch.
    pub fn may_have_batches(&self, table: &Table) -> bool {
        !self.ledger.shards(table.id, self.ledger.applied()).is_ok_and(|shards| shards.is_empty())
    }

    /// The name of the schema for the temporary tables of one of its sessions.
    pub fn temporary_schema(&self, pid: i32) -> String {
        tallyfold_model::TemporarySchema { gateway: self.net.me(), pid }.name()
    }

    /// The tables and views as far as this node has heard, without a wait.
    pub fn last_catalog(&self) -> Arc<Catalog> {
        self.ledger.catalog()
    }

    /// The offsets of a table's producers, with every move that was acknowledged before the call.
    pub async fn offsets(&self, table: &str) -> Result<Offsets> {
        let table = self.catalog().await?.table(table)?.id;
        Ok(self.ledger.offsets(table))
    }

    /// Moves a producer's offset from the start of a range to its end, without a batch.
    pub async fn advance(
        &self,
        table: &str,
        producer: String,
        range: Range<u64>,
    ) -> Result<Snapshot> {
        let table = self.catalog().await?.table(table)?.id;
        self.ledger.advance(Advance { table, producer, from: range.start, to: range.end }).await
    }

    /// Saves what a backup has of a batch, and retracts it if it had lost its place. `body` is an Arrow
    /// stream with so many of the table's columns. It is safe to repeat.
    pub async fn restore(
        &self,
        table: &str,
        batch: &BatchId,
        columns: usize,
        (original, has_all_rows): (Option<Original>, bool),
        region: Option<&str>,
        body: Bytes,
    ) -> Result<Receipt> {
        let receipt = self.intake.restore(table, batch, columns, original, region, body).await?;
        if let Some(replacement) = original.and_then(|it| it.replacement) {
            let table = self.ledger.catalog().table(table)?.id;
            self.ledger
                .removals(table)
                .retract_as_replaced(batch, NonZeroU64::new(replacement))
                .await?;
        } else if original.is_some() && !has_all_rows {
            let mut trimmed = IdentitySet::default();
            trimmed.insert(batch);
            self.ledger.keep_taken(self.ledger.catalog().table(table)?.id, trimmed).await?;
        }
        Ok(receipt)
    }

    /// The same for some batches of a keyed table, which count in this order.
    pub async fn restore_in_order(
        &self,
        table: &str,
        batches: &[KeyedBatch],
    ) -> Result<Vec<Restored>> {
        self.intake.restore_in_order(&self.ledger, table, batches).await
    }

    /// Has a node hand over its partitions and leave. Says what that waits for, until it has left.
    pub async fn retire(&self, node: NodeId) -> Result<Option<String>> {
        self.ledger.newest().await?;
        let layout = self.ledger.layout();
        if self.ledger.has_retired(node) {
            return Ok(None);
        }
        // The ledger refuses a node that was never a member.
        if layout.members.get(&node).is_none_or(|member| !member.retiring) {
            self.ledger.retire_if_spare(node).await?;
        }
        Ok(Some(match layout.partitions.iter().find(|(_, it)| it.is_held_by(node)) {
            Some((id, partition)) if partition.replicas.contains(&node) => {
                format!("another worker that is up, and has room for partition {id}")
            }
            Some((id, _)) => format!("every replica of partition {id} to hold all its batches"),
            None if self.ledger.may_vote(node) => {
                "another replica of the ledger to take its vote, with most voters up".into()
            }
            None if self.ledger.catalog().has_accepted_loss() => {
                "every partition to be whole, since it may have set rows aside".into()
            }
            None if layout.members.get(&node).is_some_and(|it| it.roles.gateway) => {
                "the ledger's leader to remove it, which takes another gateway that is up".into()
            }
            None => "the ledger's leader to remove it".into(),
        }))
    }
}
