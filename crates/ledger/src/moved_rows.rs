//! Finds the batches to which updates have moved a batch's rows, so that its retraction takes them too.
//!
//! Their identities [name their origin](RowOrigin). The ledger knows when, and at which times, updates have
//! moved rows, so only the batches of those snapshots are listed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    BatchId, Entry, Result, RowOrigin, Shard, Snapshot, Span, TableId, TimeSpan, Tombstone, Version,
};
use tallyfold_net::{Method, Purpose, Request};

use crate::{node::Node, rules::Retraction};

const COUNT_TIMEOUT: Duration = Duration::from_secs(30);
const PAGE_BATCHES: usize = 2048;

/// A gateway asks itself how many rows of a batch have not been removed. `None` if the batch is gone.
#[derive(Serialize, Deserialize)]
pub struct CountRows(pub TableId, pub BatchId);

impl Request for CountRows {
    type Reply = Option<u32>;
    const METHOD: Method = Method { id: 235, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V11;
}

/// Where the rows of one batch are by some snapshot.
pub(crate) struct MovedRows<'a> {
    node: &'a Arc<Node>,
    table: TableId,
    batch: &'a Entry,
    /// What the rows have spanned at any time. `None` meets all times.
    pub times: Option<TimeSpan>,
    searched: Snapshot,
    /// The other batches that count and have rows of the same origin.
    found: BTreeMap<BatchId, Retraction>,
    has_met_untraced_rows: bool,
}

impl<'a> MovedRows<'a> {
    pub fn new(node: &'a Arc<Node>, table: TableId, batch: &'a Entry) -> Self {
        Self {
            node,
            table,
            batch,
            times: batch.zone_map.times,
            searched: Snapshot::EMPTY,
            found: BTreeMap::new(),
            has_met_untraced_rows: false,
        }
    }

    /// Takes the search on through a snapshot.
    pub async fn search(&mut self, through: Snapshot) -> Result<()> {
        if self.searched == Snapshot::EMPTY {
            self.searched = self.batch.snapshot;
            // It had lost rows before its backup, and a restore keeps neither notes nor any order.
            if self.batch.digest.is_of_remains() {
                self.list(Span::through(through)).await?;
            }
        }
        while let Some(updates) = self
            .node
            .state(|state| state.next_moves(self.table, self.searched, self.times))
            .filter(|updates| updates.after < through)
        {
            self.list(Span { through: updates.through.min(through), ..updates }).await?;
        }
        self.searched = self.searched.max(through);
        Ok(())
    }

    async fn list(&mut self, span: Span) -> Result<()> {
        let (node, table) = (self.node, self.table);
        let origin = self.batch.batch.origin_of_its_rows();
        let partitions = node.state(|state| {
            let changed = state.shards.in_table(table).filter(|it| span.after < it.changed);
            Vec::from_iter(changed.map(|it| it.partition))
        });
        for partition in partitions {
            let (shard, mut unread) = (Shard { table, partition }, span);
            while !unread.is_empty() {
                let page = node.entries(shard, unread, PAGE_BATCHES).await?;
                unread.after = page.iter().map(|it| it.snapshot).max().unwrap_or(unread.through);
                for entry in page.into_iter().filter(|it| it.batch != self.batch.batch) {
                    let theirs = entry.batch.origin();
                    self.has_met_untraced_rows |= theirs == Some(RowOrigin::Untraced);
                    if theirs.as_ref() != Some(&origin) {
                        continue;
                    }
                    self.times = self.times.zip(entry.zone_map.times).map(|(a, b)| a.hull(b));
                    let truncated = node.state(|state| state.removals.last_truncation(table));
                    if truncated <= entry.snapshot
                        && node.find_tombstone(table, &entry.batch).await.is_none()
                    {
                        let (batch, tombstone) = (entry.batch.clone(), Tombstone::of(entry, None));
                        self.found.insert(batch, Retraction { shard, tombstone });
                    }
                }
            }
        }
        self.searched = span.through;
        Ok(())
    }

    /// What retracts the moved rows. It is `None` if some may share a batch with rows that must stay.
    pub async fn retractions(mut self) -> Result<Option<Vec<Retraction>>> {
        // Rows that are moved again name their first batch, and not this one.
        let are_mixed =
            self.batch.batch.origin().is_some() && !std::mem::take(&mut self.found).is_empty();
        if are_mixed || self.has_met_untraced_rows {
            let (net, mut rows) = (&self.node.cluster.net, 0);
            for batch in self.found.keys().chain([&self.batch.batch]) {
                let count = CountRows(self.table, batch.clone());
                rows += net.call(net.me(), &count, COUNT_TIMEOUT).await?.unwrap_or(0);
            }
            if rows < self.batch.rows || self.batch.digest.is_of_remains() {
                return Ok(None);
            }
        }
        Ok(Some(self.found.into_values().collect()))
    }
}
