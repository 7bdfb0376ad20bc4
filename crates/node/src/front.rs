//! What a gateway offers to clients, whatever protocol they speak.

use std::{num::NonZeroU64, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tallyfold_backup::Backups;
use tallyfold_host::{Budget, Host, Portions};
use tallyfold_ingest::{Fetcher, Intake, Original, PlacementController, Receipt};
use tallyfold_ledger::{Advance, IdentitySet, Ledger, Offsets, RemovedBatches};
use tallyfold_model::{
    BatchId, Catalog, Code, Digest, Error, NodeId, PartitionId, Result, Shard, Snapshot, Span,
    Table, TableId,
};
use tallyfold_query::{Gateway, Permits};
use tallyfold_sql::Sandboxed;

use crate::system::Running;

/// Batches that a listing reads from the ledger at once.
const PAGE: usize = 2048;

/// A gateway's services. They wait for as long as the ledger is out of reach, so callers set timeouts.
#[derive(Clone)]
pub struct Front {
    /// Saves batches.
    pub intake: Intake,
    /// Fetches them again.
    pub fetcher: Fetcher,
    /// Describes a snapshot, and has the workers back it up.
    pub backups: Backups,
    /// Answers queries about data, for [`Self::ask`].
    pub gateway: Gateway,
    /// Reports the cluster's health.
    pub controller: PlacementController,
    pub(crate) ledger: Ledger,
    pub(crate) host: Host,
    pub(crate) sandboxed: Arc<Sandboxed>,
    pub(crate) running: Running,
    pub(crate) long_texts: Budget,
    pub(crate) long_texts_of_tokens: Arc<Portions>,
    pub(crate) system_permits: Arc<Permits>,
}

/// One batch of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Listed {
    /// Who sent it.
    pub producer: String,
    /// Its number among that producer's.
    pub seq: u64,
    /// How many rows it was saved with. A `DELETE` may have taken some since.
    pub rows: u32,
    /// The first snapshot that holds it.
    pub snapshot: Snapshot,
    /// Where it lives.
    pub partition: PartitionId,
    /// The hash of its rows.
    #[serde(skip)]
    pub digest: Digest,
    /// Whether it had been retracted or truncated by the snapshot, which leaves its identity taken.
    #[serde(skip)]
    pub is_removed: bool,
}

impl Front {
    /// The tables and views, with every change that was acknowledged before the call.
    pub async fn catalog(&self) -> Result<Arc<Catalog>> {
        self.ledger.newest().await?;
        Ok(self.ledger.catalog())
    }

    /// The newest time in any batch that a table has had, if it is from before the upgrade.
    pub fn newest_time_if_old(&self, table: &Table) -> Option<i64> {
        self.ledger.newest_time_if_old(table)
    }

    /// The tables and views as far as this node has heard, without a wait.
    pub fn last_catalog(&self) -> Arc<Catalog> {
        self.ledger.catalog()
    }

    /// A table's batches in `(after, snapshot]`, in pages, partition by partition; and that
    /// snapshot, which by default is the newest. The list is whole only if no page is an error.
    pub async fn list(
        &self,
        table: &str,
        after: Snapshot,
        snapshot: Option<Snapshot>,
    ) -> Result<(Snapshot, impl Stream<Item = Result<Vec<Listed>>> + Send + use<>)> {
        self.ledger.newest().await?;
        let head = self.ledger.head();
        let (newest, catalog) = (head.snapshot, head.catalog());
        let through = snapshot.unwrap_or(newest);
        let (name, table) = (table, catalog.table(table)?.id);
        let has_passed = |since| catalog.names.has_passed_since(name, since);
        // It would leave out batches that the name did not stand for at `after`.
        let would_skip = has_passed(after) && !self.ledger.shards(table, after)?.is_empty();
        if would_skip || has_passed(through) {
            let since = if would_skip { after } else { through };
            let message =
                format!("the name {name:?} has passed to another table since snapshot {since}");
            return Err(Error::new(Code::UnknownTable, message));
        }
        if newest < through {
            let message = format!("snapshot: the newest is {newest}, not {through}");
            return Err(Error::new(Code::BadRequest, message));
        }
        let (front, shards) = (self.clone(), self.ledger.shards(table, newest)?);
        self.check_retained(table, Span { after, through })?;
        let pages = stream::iter(shards).then(move |status| {
            let front = front.clone();
            let shard = Shard { table, partition: status.partition };
            async move {
                let removals = front.ledger.removals(table);
                let removed =
                    Arc::new(removals.batches(shard.partition, Span { after, through }).await?);
                let page = move |after| {
                    front.clone().page(shard, Span { after, through }, removed.clone())
                };
                Result::<_>::Ok(stream::try_unfold(after, page))
            }
        });
        Ok((through, pages.try_flatten()))
    }

    /// The first batches of a span, if it has any, and the snapshot that they end with.
    async fn page(
        self,
        shard: Shard,
        span: Span,
        removed: Arc<RemovedBatches>,
    ) -> Result<Option<(Vec<Listed>, Snapshot)>> {
        if span.is_empty() {
            return Ok(None);
        }
        let entries = self.ledger.entries(shard, span, PAGE).await?;
        if !self.ledger.catalog().tables.contains_key(&shard.table) {
            return Err(Error::new(Code::UnknownTable, "the table was dropped meanwhile"));
        }
        self.check_retained(shard.table, span)?;
        let end = entries.last().map(|entry| entry.snapshot);
        let listed = entries.into_iter().map(|entry| Listed {
            is_removed: removed.has(&entry),
            digest: entry.digest,
            producer: entry.batch.producer,
            seq: entry.batch.seq,
            rows: entry.rows,
            snapshot: entry.snapshot,
            partition: shard.partition,
        });
        Ok(end.map(|end| (listed.collect(), end)))
    }

    fn check_retained(&self, table: TableId, span: Span) -> Result<()> {
        if self.ledger.lost(table, span)?.is_empty() {
            return Ok(());
        }
        let message = format!(
            "retention, a loss or an erasure has removed batches of snapshot {}",
            span.through
        );
        Err(Error::new(Code::Expired, message))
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
        original: Option<Original>,
        body: Bytes,
    ) -> Result<Receipt> {
        let receipt = self.intake.restore(table, batch, columns, original, body).await?;
        if let Some(replacement) = original.and_then(|it| it.replacement) {
            let table = self.ledger.catalog().table(table)?.id;
            self.ledger
                .removals(table)
                .retract_as_replaced(batch, NonZeroU64::new(replacement))
                .await?;
        } else if original.is_some() {
            let mut trimmed = IdentitySet::default();
            trimmed.insert(batch);
            self.ledger.keep_taken(self.ledger.catalog().table(table)?.id, trimmed).await?;
        }
        Ok(receipt)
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
            None => "the ledger's leader to remove it".into(),
        }))
    }
}
